#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "layout/group_state.h"
#include "replication/data_path.h"

namespace pagepool {

// A time on the clock of one replicator process.
struct Timestamp {
  std::uint64_t process_id = 0;  // Random.
  BootTime time;
};

// What a member tells all others, periodically and at each change.
struct MemberReport {
  bool operator==(const MemberReport&) const = default;

  GroupConfiguration configuration;
  std::uint64_t durable_number = 0;  // That of the configuration on its disk.
  bool has_outdated_store = false;   // Its last reply from etcd had no key, or an older one.
  bool has_current_store = false;
  bool is_restarting = false;
  bool is_following = false;  // It grants the primary a lease from Heartbeat::echo on.
  bool requests_promotion = false;
  bool is_primary = false;
  bool is_serving = false;
  bool is_blocked = false;    // A primary that lacks a lease and cannot remove its grantor.
  bool has_resigned = false;  // It holds no lease of this term, and waits for a claim.
  MemberAddress successor;    // For whom it has resigned; empty for any member.
};

struct Heartbeat {
  // Whether its disk is empty or an older copy. An incomplete copy is neither.
  [[nodiscard]] bool has_lost_disk() const {
    return is_outdated || (log_rank > LogRank{} && log_rank->term == 0);
  }

  MemberReport report;
  std::optional<LogRank> log_rank;
  Timestamp timestamp;
  Timestamp echo;               // That of the last heartbeat from the receiver.
  Term served_term = 0;         // See DataPath::get_served_term().
  bool is_unconfirmed = false;  // Its state is not DiskState::kConfirmed.
  std::uint32_t min_copy_count = UINT32_MAX;
  bool is_trusted = false;             // See MembershipRecord.
  bool has_unverified_server = false;  // See StoreHistory.
  bool has_log_space = true;           // See DataPath.
  bool is_witnessed = false;           // See StoredIdentity.
  bool is_outdated = false;            // Its state is DiskState::kOutdated.
  std::uint64_t start_id = 0;          // See GroupState.
  // From a primary: the start that may follow it at the receiver's address, or 0 if it knows none.
  std::uint64_t admitted_start_id = 0;
};

[[nodiscard]] std::string encode_heartbeat(const Heartbeat& heartbeat);
Result<Heartbeat> decode_heartbeat(std::string_view text);

}  // namespace pagepool
