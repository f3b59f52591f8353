#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "layout/connection.h"
#include "server/commands/passwords.h"

// What a supervisor passes to the binary that it executes. docs/restart.md has the rules for
// changing it. Times are nanoseconds of the monotonic clock, and descriptors are numbers in the
// supervisor's table, or -1.
namespace pagepool {

inline constexpr std::uint32_t kHandoverVersion = 1;
// The output of a preflight check ends with this line if the check has passed.
inline constexpr std::string_view kPreflightSuccessLine = "the preflight check has passed\n";

// Bytes in the file of Handover::buffer_descriptor.
struct SavedBytes {
  std::uint64_t offset_bytes = 0;
  std::uint32_t size_bytes = 0;
};

// A page that a connection watches, or that its EXEC has read.
struct SavedCondition {
  VolumeId volume_id = 0;  // If 0, the transaction reads its own page with the index `version`.
  std::uint32_t page_number = 0;
  Lsn version = 0;
  bool may_have_recurred = false;
};

// The fields that TransactionState has too keep their meaning.
struct SavedTransaction {
  TransactionPhase phase = TransactionPhase::kNone;
  Lsn first_version = 0;
  std::uint32_t queued_bytes = 0;  // At the start of SavedConnection::input.
  std::uint16_t watched_page_count = 0;
  std::uint16_t command_count = 0;
  std::uint16_t read_page_count = 0;
  std::uint16_t written_page_count = 0;
  bool has_seen_rename = false;
  bool has_failed_watch = false;
  std::vector<SavedCondition> conditions;
  SavedBytes snapshot;
};

// A completed write that has no reply yet.
struct SavedWrite {
  std::uint32_t request_index = 0;  // Among the unanswered requests.
  std::uint32_t page_count = 0;
  ErrorCode code = ErrorCode::kOk;
  Lsn version = 0;
  std::uint16_t failed_page_index = 0;
  VolumeId failed_volume_id = 0;
  std::uint32_t failed_page_number = 0;
  int checkpoint_errno = 0;
  int log_errno = 0;
};

// A service's answer to the first unanswered request.
struct SavedControlReply {
  bool exists = false;
  ErrorCode code = ErrorCode::kOk;
  std::uint64_t value = 0;
  std::string text;
};

struct SavedConnection {
  int descriptor = -1;
  std::uint64_t accept_sequence = 0;
  std::int64_t accept_time_ns = 0;
  std::string peer;
  std::string name;
  AccessLevel initial_access_level = AccessLevel::kNone;
  AccessLevel access_level = AccessLevel::kNone;
  bool uses_resp3 = false;
  bool is_background = false;
  bool expects_primary = false;
  bool is_closing = false;
  std::uint8_t sent_reply_type = 0;  // Unless it is 0, it overrides `is_closing`.
  Lsn idle_lsn = kAnyVersion;
  std::uint64_t fence_epoch = 0;
  SavedBytes input;
  SavedBytes output;
  std::uint64_t step_index = 0;  // These two are those of RequestState.
  std::uint64_t operand = 0;
  SavedTransaction transaction;
  std::vector<SavedWrite> writes;
  SavedControlReply control_reply;
};

// A resize that the next instance begins again.
struct SavedResize {
  std::uint64_t size_bytes = 0;  // 0 if there is none.
  std::int64_t deadline_ns = 0;
  std::uint64_t generation = 0;
  std::string request_id;
  bool is_asynchronous = false;
  std::uint64_t accept_sequence = 0;  // Of the connection that waits for its outcome, or 0.
};

struct SavedListener {
  std::string address;  // As configured; for a Unix socket, its canonical path.
  int descriptor = -1;
};

// The preflight check gets the fields up to `listeners`, and none of the descriptors.
struct Handover {
  [[nodiscard]] std::vector<int> list_descriptors() const;

  std::uint32_t version = kHandoverVersion;
  std::string release;
  std::uint32_t start_token = 0;
  std::string witness_path;
  bool uses_hugetlb = false;
  std::uint32_t layout_fingerprint = 0;
  bool has_attached_processes = false;
  // The largest --workers that fits the descriptor limit beside the clients, or the current one.
  std::uint32_t max_worker_count = UINT32_MAX;
  std::vector<SavedListener> listeners;

  int tls_supervisor_descriptor = -1;
  int tls_proxy_descriptor = -1;
  int log_descriptor = -1;
  int restart_lock_descriptor = -1;  // From lock_directory_for_restart().
  int memory_holder_pid = 0;

  std::uint64_t restart_number = 0;
  std::uint64_t requested_restart_number = 0;
  std::int64_t start_time_ns = 0;
  std::int64_t pause_time_ns = 0;
  std::uint32_t configured_worker_count = 0;
  std::uint32_t worker_count = 0;
  std::uint64_t client_id_epoch = 0;
  std::uint64_t accepted_connection_count = 0;
  int buffer_descriptor = -1;
  std::uint64_t buffer_file_size_bytes = 0;
  std::vector<SavedConnection> connections;
  std::vector<int> silent_descriptors;  // Unix connections that have sent nothing yet.
  Passwords passwords;                  // With which the connections have authenticated.
  std::vector<std::string> previous_peer_passwords;  // As in GroupOptions.
  SavedResize resize;
  bool was_primary = false;
};

[[nodiscard]] std::vector<std::uint8_t> encode_handover(const Handover& handover);

// Ignores unknown fields, and gives missing ones their defaults. Refuses another version, and a
// record of a release before 0.5.0.
Result<Handover> decode_handover(std::span<const std::uint8_t> bytes);

}  // namespace pagepool
