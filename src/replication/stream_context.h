#pragma once

#include <algorithm>
#include <functional>

#include "access/page_reader.h"
#include "base/checksum.h"
#include "replication/member_log.h"
#include "replication/peer_connection.h"
#include "replication/replicator.h"

namespace pagepool {

inline constexpr Duration kStreamPollInterval = std::chrono::milliseconds(1);

// What the parts of the replicator share.
struct StreamContext {
  // Makes the next step start within `delay`.
  void limit_sleep(Duration delay) { sleep_limit = std::min(sleep_limit, delay); }

  // For a BackgroundTask, which may outlive whatever started it.
  [[nodiscard]] std::function<void()> make_wake_function() const {
    return [&waker = waker] { waker.wake_service(ServiceId::kReplicator); };
  }

  // Returns TermStart::primary_id, whose lower half is the same in each start. Members whose
  // directories are copies of each other have the same instance id, and a restored directory
  // repeats its start epochs.
  [[nodiscard]] std::uint64_t compute_primary_id() const {
    const InstanceConfig& config = shared.get_config();
    return std::uint64_t{config.start_token} << 32 |
           compute_crc32c(std::as_bytes(std::span(identity.address)),
                          compute_crc32c(get_record_bytes(config.instance_id)));
  }

  // `term` is as in PeerHello.
  [[nodiscard]] PeerHello make_hello(Term term) const {
    return {.protocol_version =
                log.has_majority_commits() ? kMajorityProtocolVersion : kPeerProtocolVersion,
            .page_size_bytes = shared.get_config().page_size_bytes,
            .log_block_count = shared.get_config().log_block_count,
            .term = term,
            .group_name = decltype(PeerHello::group_name)(identity.group_name),
            .sender = decltype(PeerHello::sender)(identity.address)};
  }

  [[nodiscard]] PeerConnection connect_to_member(const MemberAddress& address, Term term) const {
    PeerConnection connection(network.connect_stream(address));
    connection.queue_message(PeerMessageType::kHello, make_hello(term));
    return connection;
  }

  // Calls `handle` for a bounded amount of input. It returns false to get the same message again
  // in a later step.
  template <typename Handler>
  Status dispatch_messages(PeerConnection& connection, Handler handle) {
    constexpr std::size_t kMaxBytesPerStep = 2 * kMiB;
    for (std::size_t size_bytes = 0; size_bytes < kMaxBytesPerStep; connection.pop_message()) {
      PAGEPOOL_ASSIGN(const std::optional<PeerMessage> message, connection.peek_message());
      if (!message) return {};
      PAGEPOOL_ASSIGN(const bool is_handled, handle(*message));
      if (!is_handled) return {};
      size_bytes += message->payload.size() + kKiB;
    }
    limit_sleep(Duration::zero());
    return {};
  }

  Participant& participant;
  const SharedState& shared;
  Waker& waker;
  const DataPaths& paths;
  const PageFiles& files;
  MemberIdentity identity;
  PeerNetwork& network;
  PageReader& reader;
  MemberLog& log;
  TimePoint now{};  // When the step began.
  Duration sleep_limit{};
  std::string copy_obstacle{};  // See DataPath::get_copy_obstacle().
  std::vector<MemberAddress>
      silent_members{};  // Whose control connection has timed out in this step.
};

}  // namespace pagepool
