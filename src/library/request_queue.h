#pragma once

#include <pagepool/pagepool.h>

#include <list>
#include <optional>
#include <span>
#include <vector>

#include "library/session.h"

namespace pagepool::library {

struct Request {
  [[nodiscard]] bool is_write() const {
    return operation == PAGEPOOL_WRITE || operation == PAGEPOOL_WRITE_IF_UNCHANGED;
  }

  pagepool_operation operation;
  std::span<pagepool_page> pages;  // Empty if the caller no longer waits for the request.
  std::uint64_t tag = 0;
  bool is_synchronous = false;
  std::size_t read_page_count = 0;
  std::size_t prefetched_page_count = 0;
  std::optional<Status> result;
};

// The unfinished batches of one handle. It never waits. A request keeps its address as it moves
// between the lists.
class RequestQueue {
 public:
  // Adds `request` and takes it as far as it can go.
  Request& start_request(Session& session, const Request& request);

  // Processes finished disk reads and writes, and continues every request that they permit.
  void advance_requests(Session& session);

  // For a session that has ended. The other requests can continue in the next one.
  void fail_submitted_writes();
  void fail_unsubmitted_requests(const Error& error);

  // Makes a synchronous request, finished or not, forget its caller's memory.
  void release_request(Request& request) noexcept;

  // Removes and returns the oldest finished asynchronous request.
  [[nodiscard]] std::optional<Request> take_completion();

  [[nodiscard]] bool has_completions() const { return !completions_.empty(); }
  [[nodiscard]] bool has_reads() const { return !reads_.empty(); }
  [[nodiscard]] bool has_submitted_writes() const { return !submitted_writes_.empty(); }
  [[nodiscard]] bool is_waiting_for_frames() const {
    return !queued_writes_.empty() && last_submit_status_ == SubmitStatus::kNoFrames;
  }
  // Counts the completions that were not taken too.
  [[nodiscard]] std::size_t get_request_count() const {
    return reads_.size() + queued_writes_.size() + submitted_writes_.size() + completions_.size();
  }

 private:
  using RequestList = std::list<Request>;

  void advance_read(Session& session, RequestList::iterator request);
  void collect_write_results(Session& session);
  void submit_queued_writes(Session& session);
  void finish_request(RequestList& source, RequestList::iterator request, Status result);

  RequestList reads_;
  RequestList queued_writes_;
  RequestList submitted_writes_;
  RequestList completions_;
  RequestList synchronous_results_;
  SubmitStatus last_submit_status_ = SubmitStatus::kSubmitted;
  bool has_new_session_ = false;  // Its reader has not started the disk reads of `reads_`.
  std::vector<PageWrite> page_writes_;
};

}  // namespace pagepool::library
