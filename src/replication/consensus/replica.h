#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/group_record.h"
#include "replication/data_path.h"

// The interface between Consensus, which decides, and the member's disk and log stream.
namespace pagepool::consensus {

// What a member syncs before it sends a message that depends on it.
struct Ballot {
  bool operator==(const Ballot&) const = default;

  DirectoryId id{};
  Term term = 0;
  DirectoryId vote{};  // Zeros without one.
};

// Only `requested_ballot` and `committed_lsn` can be ahead of the disk.
struct ReplicaState {
  std::uint64_t group_id = 0;
  // The directory had volumes before it was started in a group, and a copy would overwrite them.
  bool has_own_volumes = false;
  Ballot ballot;
  Ballot requested_ballot;

  MemberRank rank;      // The higher of the log's and the witness's.
  MemberRank log_rank;  // Zeros during a copy.
  // The newest one of whichever of the two ranks higher. `record_term` is 0 without one.
  GroupRecord record{};
  Term record_term = 0;
  Lsn record_lsn = 0;

  Lsn confirmed_lsn = 0;  // The end of the log.
  Lsn committed_lsn = 0;
  Lsn published_lsn = 0;

  bool has_own_last_term = false;  // This directory was its primary, whatever its id was then.
  bool is_copying = false;
  bool is_complete = false;  // It is not being copied, and the witness is not ahead of the log.
  bool is_settled = false;   // Nothing is pending that would change the log.
  bool has_failed = false;   // The log cannot be written. A primary has lost its term by that.
  bool is_stuck = false;     // See DataPath::is_log_stuck().
  bool has_log_space = true;
  bool has_unapplied_commits = false;  // For a while, as after a volume that does not fit.
};

// The state that the log stream is to have. A primary's unacknowledged writes end with
// kOutcomeUnknown once `role` or `term` changes.
struct ReplicaOrders {
  bool operator==(const ReplicaOrders&) const = default;

  StreamRole role = StreamRole::kDetached;
  Term term = 0;
  MemberAddress primary;  // For a standby.

  // The rest is for a primary.
  // It is appended unless the log's newest record is of `term` and has the same list id. Only its
  // voters are sent uncommitted batches.
  GroupRecord record{};
  std::vector<MemberAddress> members;  // It streams to these, after a copy where necessary.
  bool accepts_writes = false;         // Otherwise new writes fail with kReadOnly.
  bool needs_new_versions = false;     // A forced term whose log may lack acknowledged writes.
};

// The batches with which the primary's term begins.
struct TermOpening {
  Lsn record_end_lsn = 0;  // Of its first group record.
  Lsn end_lsn = 0;         // Of that record and the gap.
};

// What a primary knows of a member, or of itself.
struct ReplicaProgress {
  DirectoryId id{};
  bool is_streaming = false;  // Its log is a prefix of the primary's, and it is not being copied.
  Lsn confirmed_lsn = 0;      // 0 unless `is_streaming`.
  Duration lag = Duration::max();  // The age of the oldest batch that it has not confirmed.
  std::uint64_t copied_page_count = 0;
};

// No call blocks.
class Replica {
 public:
  virtual ~Replica() = default;

  [[nodiscard]] virtual ReplicaState load_state() = 0;
  // Both take effect in a later ReplicaState.
  virtual void store_ballot(const Ballot& ballot) = 0;
  virtual void store_group_id(std::uint64_t group_id) = 0;
  // Takes effect before it returns, and is cheap if nothing changes. Until the first call, a
  // replacement process leaves its predecessor's writes pending, so repeating that one's orders
  // continues its term.
  virtual void set_orders(const ReplicaOrders& orders) = 0;
  // The followed primary has committed its log below `lsn`. The stream says so too, but behind
  // batches that may need the commit.
  virtual void learn_commit(Lsn lsn) = 0;
  // Returns why this standby refuses to copy the pages of its primary, or "".
  [[nodiscard]] virtual std::string get_copy_obstacle() const = 0;
  [[nodiscard]] virtual bool has_attached_processes() const = 0;
  // Each voter has the log below `lsn`, so none will need older changes in a copy.
  virtual void record_common_lsn(Lsn lsn) = 0;

  // The rest is for a primary.
  [[nodiscard]] virtual std::optional<TermOpening> get_term_opening() const = 0;
  [[nodiscard]] virtual ReplicaProgress get_progress(const MemberAddress& address) const = 0;
  // Neither LSN falls within a term. Clients get their answers below `acknowledged_lsn`.
  virtual void commit_log(Lsn committed_lsn, Lsn acknowledged_lsn) = 0;
  // Without `accepts_writes`: whether every write has been acknowledged.
  [[nodiscard]] virtual bool is_log_acknowledged() const = 0;
};

}  // namespace pagepool::consensus
