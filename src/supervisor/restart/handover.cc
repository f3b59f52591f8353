#include "supervisor/restart/handover.h"

#include <nlohmann/json.hpp>

namespace pagepool {

// An unknown name gives the first value.
NLOHMANN_JSON_SERIALIZE_ENUM(AccessLevel, {{AccessLevel::kNone, "none"},
                                           {AccessLevel::kControl, "control"},
                                           {AccessLevel::kFull, "full"}})
NLOHMANN_JSON_SERIALIZE_ENUM(TransactionPhase, {{TransactionPhase::kAborted, "aborted"},
                                                {TransactionPhase::kNone, "none"},
                                                {TransactionPhase::kQueuing, "queuing"},
                                                {TransactionPhase::kReplying, "replying"}})

// The member names are the keys of the format.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedBytes, offset_bytes, size_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedCondition, volume_id, page_number, version,
                                                may_have_recurred)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedTransaction, phase, first_version,
                                                queued_bytes, watched_page_count, command_count,
                                                read_page_count, written_page_count,
                                                has_seen_rename, conditions, snapshot,
                                                has_failed_watch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedWrite, request_index, page_count, code,
                                                version, failed_page_index, failed_volume_id,
                                                failed_page_number, checkpoint_errno, log_errno)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedControlReply, exists, code, value, text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedConnection, descriptor, accept_sequence,
                                                accept_time_ns, peer, name, initial_access_level,
                                                access_level, uses_resp3, expects_primary,
                                                is_closing, input, output, step_index, operand,
                                                transaction, writes, control_reply, sent_reply_type,
                                                idle_lsn, fence_epoch, is_background)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedResize, size_bytes, deadline_ns, generation,
                                                request_id, is_asynchronous, accept_sequence)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SavedListener, address, descriptor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Passwords, full, control)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    Handover, version, release, start_token, witness_path, uses_hugetlb, layout_fingerprint,
    has_attached_processes, max_worker_count, listeners, tls_supervisor_descriptor,
    tls_proxy_descriptor, log_descriptor, memory_holder_pid, restart_number,
    requested_restart_number, start_time_ns, pause_time_ns, configured_worker_count, worker_count,
    client_id_epoch, accepted_connection_count, buffer_descriptor, buffer_file_size_bytes,
    connections, silent_descriptors, resize, was_primary, passwords, restart_lock_descriptor,
    previous_peer_passwords)

std::vector<int> Handover::list_descriptors() const {
  std::vector<int> descriptors = silent_descriptors;
  descriptors.insert(descriptors.end(),
                     {tls_supervisor_descriptor, tls_proxy_descriptor, log_descriptor,
                      buffer_descriptor, restart_lock_descriptor});
  for (const SavedListener& listener : listeners) descriptors.push_back(listener.descriptor);
  for (const SavedConnection& connection : connections)
    descriptors.push_back(connection.descriptor);
  std::erase(descriptors, -1);
  return descriptors;
}

std::vector<std::uint8_t> encode_handover(const Handover& handover) {
  return nlohmann::json::to_cbor(handover);
}

Result<Handover> decode_handover(std::span<const std::uint8_t> bytes) {
  try {
    const auto document = nlohmann::json::from_cbor(bytes.data(), bytes.data() + bytes.size());
    if (const auto version = document.at("version").get<std::uint64_t>();
        version != kHandoverVersion) {
      return make_error(
          ErrorCode::kUnsupportedVersion,
          "the server writes hand-over version {}, but this binary reads only version "
          "{}; stop and start the server instead",
          version, kHandoverVersion);
    }
    auto handover = document.get<Handover>();
    // Earlier releases have no restart.
    if (handover.release.starts_with("0.4.")) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "the server runs release {}, but a live upgrade starts from 0.5.0; install "
                        "0.5.0 and run 'pagepool restart' first, or stop and start the server",
                        handover.release);
    }
    return handover;
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::kCorruption, "invalid hand-over record: {}", error.what());
  }
}

}  // namespace pagepool
