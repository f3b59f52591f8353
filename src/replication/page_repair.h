#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "replication/damage_scanner.h"
#include "replication/stream_context.h"

// A member asks the others for a page that fails its checksum. The primary writes a good copy
// again, on the condition that the page has not changed, which replaces it on every member.
namespace pagepool {

class DamageReports {
 public:
  explicit DamageReports(StreamContext& context) : context_(context) {}

  // Returns the pages that local reads have found damaged, except those that it returned recently,
  // and some of those whose version is lost.
  [[nodiscard]] std::vector<PageKey> take_keys();

 private:
  StreamContext& context_;
  DamageScanner scanner_{context_};
  TimePoint poll_time_;
  std::map<PageKey, TimePoint> retry_times_;
};

// For the primary. `page` is from itself or from a member that has every committed batch.
// Returns whether it is an intact copy of the current version. The write can still fail.
bool rewrite_page(StreamContext& context, const StreamedPage& page);

// The pages that the primary cannot read. It requests them from its in-sync members in rounds, and
// keeps each one until it is written again or no member has sent an intact copy.
class RepairQueue {
 public:
  explicit RepairQueue(StreamContext& context) : context_(context) {}

  void add_key(PageKey key);
  // False also while repairs make no progress, as without an in-sync member or without writes.
  [[nodiscard]] bool is_repair_expected(PageKey key) const;

  // Returns the keys of a new round, if one begins, to request from each of `member_count` members.
  [[nodiscard]] std::vector<PageKey> take_requests(std::size_t member_count);
  void handle_reply(const StreamedPage& page);

 private:
  void finish_round();

  StreamContext& context_;
  std::set<PageKey> keys_;  // Those of `backlog_` and `round_`.
  std::deque<PageKey> backlog_;
  // The local version that a repair is to replace, once an intact copy has arrived.
  std::map<PageKey, std::optional<Lsn>> round_;
  std::size_t pending_reply_count_ = 0;
  TimePoint round_start_time_;
  TimePoint progress_time_;
};

}  // namespace pagepool
