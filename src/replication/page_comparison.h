#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "pacing/delay_budget.h"
#include "replication/page_loader.h"
#include "replication/page_repair.h"
#include "storage/changed_pages.h"

// A copy transfers only the pages whose version or checksum differs. The member sends its versions,
// range by range, while the stream brings it every later change.
namespace pagepool {

// The member's side.
class VersionSender {
 public:
  // `end_lsn` is where the member's stream began.
  VersionSender(StreamContext& context, Lsn end_lsn) : context_(context), end_lsn_(end_lsn) {}

  void queue_requests(PeerConnection& connection);
  Status handle_reply(PeerMessage message);
  // Whether every difference has been received as a page or logged as a batch.
  [[nodiscard]] bool is_complete() const;

 private:
  StreamContext& context_;
  Lsn end_lsn_;
  std::uint32_t volume_count_ = context_.shared.get_used_volumes().size();
  std::uint32_t volume_index_ = 0;
  std::uint64_t page_number_ = 0;
  std::uint32_t pending_count_ = 0;
  Lsn required_lsn_ = 0;
};

// What a member's log had in common with the primary's before a copy began to change its disk.
struct SharedHistory {
  InstanceId instance_id{};  // The member's.
  Lsn member_end_lsn = 0;
  Lsn common_lsn = 0;
};

// The primary's side. It sends a page as damaged only after the in-sync members could not repair
// it.
class DifferenceSender {
 public:
  DifferenceSender(StreamContext& context, RepairQueue& repairs);

  void set_shared_history(const SharedHistory& history) { history_ = history; }
  Status handle_request(PeerMessage message);
  Status queue_pages(PeerConnection& connection, Lsn head_lsn);
  [[nodiscard]] std::uint64_t get_sent_page_count() const { return sent_page_count_; }

 private:
  struct Request {
    PageRange range;
    std::vector<WireVersion> versions;
    std::uint32_t compared_count = 0;
    std::vector<PageKey> damaged_keys;  // They are read again after their repair.
    bool is_reading_again = false;
  };

  void find_differences(Request& request);
  [[nodiscard]] bool load_changed_pages();
  [[nodiscard]] bool is_member_version_current(PageKey key, Lsn version) const;

  StreamContext& context_;
  RepairQueue& repairs_;
  DelayBudget budget_;
  PageLoader loader_;
  std::deque<Request> requests_;
  std::optional<TimePoint> read_time_;  // Of the last step, if it left disk reads in flight.
  std::uint64_t sent_page_count_ = 0;
  SharedHistory history_;
  std::shared_ptr<ChangedPages>
      changed_pages_;  // It belongs to `load_task_` while that is pending.
  BackgroundTask load_task_;
};

}  // namespace pagepool
