#pragma once

#include <pagepool/pagepool.h>

#include <list>
#include <optional>
#include <span>
#include <vector>

#include "library/implementation.h"
#include "library/session.h"

namespace pagepool::library {

inline constexpr const char* kLostWriteText =
    "nothing was written, because an earlier write of this handle may be lost; get its result from "
    "pagepool_poll_completions first";

struct Request {
  [[nodiscard]] bool is_write() const {
    return operation == PAGEPOOL_WRITE || operation == PAGEPOOL_WRITE_IF_UNCHANGED;
  }
  [[nodiscard]] bool is_lost_write() const {
    return is_write() && result && !*result && is_write_loss(result->error().code);
  }

  pagepool_operation operation;
  std::span<pagepool_page> pages;  // Empty in a submitted write whose call has ended.
  std::uint64_t tag = 0;
  bool is_synchronous = false;
  std::uint64_t term = 0;  // In which a write was submitted.
  // Then a fence may have covered the write, so it must not take effect in a later start.
  bool has_call_returned = false;
  std::size_t read_page_count = 0;
  std::size_t prefetched_page_count = 0;
  Lsn deferred_end_lsn = 0;  // For PageReader::read_page().
  Lsn newest_version = 0;    // Of the pages that it has read or written.
  std::optional<Status> result;
  RequestTimer timer = RequestTimer();
};

// The unfinished batches of one handle. It never waits. A request keeps its address as it moves
// between the lists. Only start_request() throws, and then without effect.
//
// Fences, and the end of the process, see only the writes in the channel. So the caller waits while
// has_unsubmitted_write(), before it returns to the application.
class RequestQueue {
 public:
  // Adds `request` and takes it as far as it can go.
  void start_request(Session& session, const Request& request);

  // Processes finished disk reads and writes, and continues every request that they permit.
  void advance_requests(Session& session);

  // Call it before a session ends. The other requests can continue in the next one.
  void fail_submitted_writes();
  // Call it first, if the server has stopped. It gives the writes their outcomes, as far as those
  // are known. One without an effect becomes unsubmitted again, or fails if its call has returned.
  void resolve_submitted_writes(Session& session);
  void fail_unsubmitted_requests(ErrorCode code, std::string_view message);
  // For the requests that have used a version from `first_lost_lsn` on, and whose completions were
  // not taken: a write fails with `code`, and a read starts again.
  void revoke_results(Lsn first_lost_lsn, ErrorCode code);
  // Tells the timers of those requests that getting a new session took from `start_time` until now.
  void add_attach_wait(TimePoint start_time);

  // Whether the newest write is in the channel, and its call has not returned.
  [[nodiscard]] bool has_submitting_write() const {
    return has_submitted_writes() && !submitted_writes_.back().has_call_returned;
  }
  void finish_submission() {
    if (has_submitted_writes()) submitted_writes_.back().has_call_returned = true;
  }

  // Both require that there is no session. The result is valid until the queue changes.
  [[nodiscard]] std::vector<TransferredRequest> export_requests() const;
  void import_requests(std::span<const TransferredRequest> requests);

  // Ends the unfinished request of the current call. Returns false if it may still take effect.
  bool cancel_newest_request();

  // Removes the finished synchronous request and returns its result.
  Status take_synchronous_result();

  // Removes and returns the oldest finished asynchronous request.
  [[nodiscard]] std::optional<Request> take_completion();

  [[nodiscard]] bool has_completions() const { return !completions_.empty(); }
  [[nodiscard]] bool has_reads() const { return !reads_.empty(); }
  [[nodiscard]] bool has_submitted_writes() const { return !submitted_writes_.empty(); }
  [[nodiscard]] bool has_unsubmitted_write() const { return !unsubmitted_write_.empty(); }
  // Whether the application has yet to take the completion of a lost write. Until then no write,
  // volume operation or flush may succeed.
  [[nodiscard]] bool has_lost_write() const {
    return lost_write_count_ != 0 || (has_channel_loss_ && has_submitted_writes());
  }
  // Whether it has taken some of those, but not all.
  [[nodiscard]] bool is_reporting_loss() const { return has_reported_loss_ && has_lost_write(); }
  // Both ignore the writes whose synchronous calls have ended.
  [[nodiscard]] bool has_awaited_writes() const;
  [[nodiscard]] bool has_awaited_requests() const {
    return get_request_count() != submitted_writes_.size() || has_awaited_writes();
  }
  [[nodiscard]] bool has_synchronous_result() const { return !synchronous_result_.empty(); }
  // Counts the completions that were not taken too.
  [[nodiscard]] std::size_t get_request_count() const {
    return reads_.size() + unsubmitted_write_.size() + submitted_writes_.size() +
           completions_.size();
  }

 private:
  struct QueuedRequest : Request {
    explicit QueuedRequest(const Request& request) : Request(request) {}

    // Of an asynchronous read. A synchronous one continues the session's own demand.
    std::optional<ReadClient> read_client;
  };
  using RequestList = std::list<QueuedRequest>;

  // Calls `function` in a step, and submits the disk reads that it started.
  template <typename Function>
  void run_step(Session& session, Function function);
  void advance_read(Session& session, RequestList::iterator request);
  void collect_write_results(Session& session);
  [[nodiscard]] Status apply_write_result(const SharedState& shared, const WriteResult& result,
                                          Request& request) const;
  [[nodiscard]] Failure make_lost_write_error(const Request& request) const;
  void submit_write(Session& session);
  void fail_requests(RequestList& list, ErrorCode code, std::string_view message);
  void finish_request(RequestList& source, RequestList::iterator request, Status result);

  RequestList reads_;
  RequestList unsubmitted_write_;  // At most one, as in `synchronous_result_`.
  RequestList submitted_writes_;
  RequestList completions_;
  RequestList synchronous_result_;
  std::size_t lost_write_count_ = 0;  // In `completions_`.
  // A submission clears these two. With the first, the wal_writer refuses `submitted_writes_`.
  bool has_channel_loss_ = false;
  bool has_reported_loss_ = false;
  bool has_new_session_ = false;  // Its reader has not started the disk reads of `reads_`.
  std::vector<PageWrite> page_writes_;
};

}  // namespace pagepool::library
