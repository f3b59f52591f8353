#include "library/request_queue.h"

#include <algorithm>

#include "library/failures.h"

namespace pagepool::library {
namespace {

PageKey get_key(const pagepool_page& page) {
  return make_page_key(page.volume_id, page.page_number);
}

WaitCause get_read_wait_cause(const Request& request) {
  return request.prefetched_page_count != 0 ? WaitCause::kDiskRead : WaitCause::kCpu;
}

// `cause` is what the request waited for last.
void record_latency(const Session& session, Request& request, WaitCause cause) {
  RequestKind kind = request.is_write() ? RequestKind::kWrite : RequestKind::kRead;
  if (request.operation == PAGEPOOL_SCAN) kind = RequestKind::kScan;
  request.timer.add_wait(cause);
  session.get_recorder().record_library_request(
      {kind, get_key(request.pages.front()), static_cast<std::uint32_t>(request.pages.size())},
      request.timer);
}

}  // namespace

template <typename Function>
void RequestQueue::run_step(Session& session, Function function) {
  try {
    const ScopedStep step(session.get_participant());
    if (!session.is_server_alive()) return;
    function();
  } catch (const std::exception& exception) {
    fail_unsubmitted_requests(ErrorCode::kResourceExhausted, exception.what());
  }
  session.get_reader().submit_reads();
}

void RequestQueue::start_request(Session& session, const Request& request) {
  if (request.is_write()) collect_write_results(session);
  RequestList& list = request.is_write() ? unsubmitted_write_ : reads_;
  const auto position = list.emplace(list.end(), request);
  run_step(session,
           [&] { request.is_write() ? submit_write(session) : advance_read(session, position); });
}

void RequestQueue::advance_requests(Session& session) {
  collect_write_results(session);
  run_step(session, [&] {
    if (has_unsubmitted_write()) {
      unsubmitted_write_.front().timer.add_wait(WaitCause::kWriteAdmission);
      submit_write(session);
    }
    if (session.get_reader().process_completions() || std::exchange(has_new_session_, false)) {
      for (auto request = reads_.begin(); request != reads_.end();) {
        advance_read(session, request++);
        session.get_participant().report_progress();
      }
    }
  });
}

void RequestQueue::advance_read(Session& session, RequestList::iterator request) {
  PageReader& reader = session.get_reader();
  std::optional<ReadTurn> read_turn;
  if (!request->is_synchronous) {
    if (!request->read_client) request->read_client.emplace(reader.get_fetcher());
    if (request->read_client->is_waiting()) return;
    read_turn.emplace(*request->read_client);
  }
  const ReadMode mode = request->operation == PAGEPOOL_SCAN
                            ? ReadMode::kScan
                            : choose_cached_mode(request->pages.size());
  const std::span<pagepool_page> pages = request->pages;
  for (; request->read_page_count < pages.size(); ++request->read_page_count) {
    pagepool_page& page = pages[request->read_page_count];
    const std::uint64_t disk_read_count = reader.get_fetcher().count_requested_reads();
    const ReadResult result = reader.read_page(get_key(page), static_cast<std::byte*>(page.buffer),
                                               mode, request->deferred_end_lsn);
    if (!session.is_serving()) {
      has_new_session_ = true;
      return;
    }
    if (result.is_pending()) {
      std::size_t& index = request->prefetched_page_count;
      // A page that needs a new read was evicted since its prefetch, and the next ones may be too.
      if (reader.get_fetcher().count_requested_reads() != disk_read_count) index = 0;
      index = std::max(index, request->read_page_count + 1);
      while (index < pages.size() && reader.prefetch_page(get_key(pages[index]), mode)) ++index;
      if (request->is_synchronous && pages.size() == 1) session.read_ahead(get_key(page), mode);
      return;
    }
    if (result.code != ErrorCode::kOk) {
      record_latency(session, *request, get_read_wait_cause(*request));
      return finish_request(reads_, request,
                            make_read_error(page.volume_id, page.page_number, result));
    }
    page.version = result.version;
    request->newest_version = std::max(request->newest_version, result.version);
  }
  record_latency(session, *request, get_read_wait_cause(*request));
  finish_request(reads_, request, {});
}

Status RequestQueue::apply_write_result(const SharedState& shared, const WriteResult& result,
                                        Request& request) const {
  const std::span<pagepool_page> pages = request.pages;
  if (result.code == ErrorCode::kBusy) return make_lost_write_error(request);
  if (result.code != ErrorCode::kOk) {
    const pagepool_page& page =
        pages[result.failed_page_index < pages.size() ? result.failed_page_index : 0];
    return describe_failure(result.code, [&] {
      return make_error(result.code, "cannot write volume_id={} page_number={}: {}", page.volume_id,
                        page.page_number, describe_write_error(shared, result));
    });
  }
  for (std::size_t index = 0; index < pages.size(); ++index) {
    pages[index].version = result.lsn + index * shared.get_config().get_blocks_per_page();
  }
  request.newest_version = result.lsn;
  return {};
}

Failure RequestQueue::make_lost_write_error(const Request& request) const {
  const bool must_poll = request.is_synchronous && has_lost_write();
  return copy_failure(must_poll ? ErrorCode::kBusy : ErrorCode::kUnavailable, kLostWriteText);
}

void RequestQueue::collect_write_results(Session& session) {
  while (has_submitted_writes() && session.has_write_result()) {
    WriteResult result = session.get_write_result();
    if (!session.is_server_alive()) return;
    // A rejection describes the pages, so it is a read. A later commit proves it like the lease.
    if (result.code != ErrorCode::kOk && result.code != ErrorCode::kOutcomeUnknown &&
        !session.holds_lease(submitted_writes_.front().term)) {
      const std::optional<bool> has_later_commit = session.has_later_commit();
      if (!has_later_commit) return;
      if (!*has_later_commit) result.code = ErrorCode::kReadOnly;
    }
    const auto request = submitted_writes_.begin();
    if (request->pages.empty()) {
      submitted_writes_.erase(request);
    } else {
      record_latency(session, *request, WaitCause::kLogWrite);
      finish_request(submitted_writes_, request,
                     apply_write_result(session.get_shared_state(), result, *request));
      has_channel_loss_ |= is_write_loss(result.code);
    }
    session.consume_write_result();
  }
}

void RequestQueue::resolve_submitted_writes(Session& session) {
  while (has_submitted_writes()) {
    const std::optional<WriteResult> result = session.take_write_outcome();
    if (result && result->code == ErrorCode::kOutcomeUnknown) return;
    RequestList write;
    write.splice(write.end(), submitted_writes_, submitted_writes_.begin());
    if (write.front().pages.empty()) continue;
    if (result) {
      finish_request(write, write.begin(),
                     apply_write_result(session.get_shared_state(), *result, write.front()));
    } else if (write.front().has_call_returned) {
      fail_requests(write, ErrorCode::kUnavailable,
                    "the server stopped before it had logged the write, which had no effect");
    } else {
      unsubmitted_write_.splice(unsubmitted_write_.end(), write);
    }
  }
}

void RequestQueue::submit_write(Session& session) {
  if (session.has_restart_reached(RestartStage::kDraining)) return;
  if (!session.is_serving()) return;
  unsubmitted_write_.front().term = session.get_term();
  const auto request = unsubmitted_write_.begin();
  if (has_lost_write())
    return finish_request(unsubmitted_write_, request, make_lost_write_error(*request));
  has_channel_loss_ = has_reported_loss_ = false;
  if (session.has_lost_dependencies()) {
    return finish_request(unsubmitted_write_, request,
                          copy_failure(ErrorCode::kUnavailable, kLostDependencyText));
  }
  const bool is_conditional = request->operation == PAGEPOOL_WRITE_IF_UNCHANGED;
  page_writes_.clear();
  for (const pagepool_page& page : request->pages) {
    // No page has either of the two highest versions, so both are conflicts.
    page_writes_.push_back(
        {get_key(page), static_cast<const std::byte*>(page.buffer),
         is_conditional ? std::min(page.version, kAnyVersion - 1) : kAnyVersion});
  }
  const SubmitStatus submit_status = session.submit_write(page_writes_);
  if (submit_status == SubmitStatus::kNoFrames && !session.get_shared_state().maps_all_nodes()) {
    const Status status = session.get_participant().get_mapping().check_access();
    if (!status && session.is_server_alive()) {
      return fail_requests(unsubmitted_write_, status.error().code,
                           status.error().message + "; nothing was written");
    }
  }
  if (submit_status != SubmitStatus::kSubmitted) return;
  request->timer.add_wait(WaitCause::kCpu);
  submitted_writes_.splice(submitted_writes_.end(), unsubmitted_write_);
}

void RequestQueue::finish_request(RequestList& source, RequestList::iterator request,
                                  Status result) {
  request->result = std::move(result);
  if (request->read_client) request->read_client->release_reads();
  if (!request->is_synchronous && request->is_lost_write()) ++lost_write_count_;
  RequestList& target = request->is_synchronous ? synchronous_result_ : completions_;
  target.splice(target.end(), source, request);
}

void RequestQueue::fail_requests(RequestList& list, ErrorCode code, std::string_view message) {
  while (!list.empty()) finish_request(list, list.begin(), copy_failure(code, message));
}

void RequestQueue::revoke_results(Lsn first_lost_lsn, ErrorCode code) {
  for (auto next = completions_.begin(); next != completions_.end();) {
    const auto request = next++;
    if (!*request->result || request->newest_version < first_lost_lsn) continue;
    if (request->is_write()) {
      request->result = copy_failure(
          code, "the server stopped or could not write its log before the write was acknowledged");
      ++lost_write_count_;
    } else {
      request->result.reset();
      request->read_client.reset();
      reads_.splice(reads_.begin(), completions_, request);
    }
  }
  for (Request& request : reads_) {
    if (request.newest_version < first_lost_lsn) continue;
    request.read_page_count = request.prefetched_page_count = 0;
    request.newest_version = 0;
    has_new_session_ = true;
  }
}

bool RequestQueue::has_awaited_writes() const {
  return std::ranges::any_of(submitted_writes_,
                             [](const Request& request) { return !request.pages.empty(); });
}

bool RequestQueue::cancel_newest_request() {
  if (has_unsubmitted_write()) {
    unsubmitted_write_.clear();
  } else if (has_reads() && reads_.back().is_synchronous) {
    reads_.pop_back();
  } else {
    submitted_writes_.back().pages = {};
    finish_submission();
    return false;
  }
  return true;
}

std::vector<TransferredRequest> RequestQueue::export_requests() const {
  std::vector<TransferredRequest> requests;
  for (const RequestList* list : {&completions_, &reads_}) {
    for (const Request& request : *list) {
      const bool has_failed = request.result && !*request.result;
      const char* success_text = request.result ? "" : nullptr;
      requests.push_back({request.operation,
                          has_failed ? -static_cast<int>(request.result->error().code) : 0,
                          has_failed ? request.result->error().message.c_str() : success_text,
                          request.pages.data(), request.pages.size(), request.tag,
                          request.is_lost_write() ? 1U : 0U});
    }
  }
  return requests;
}

void RequestQueue::import_requests(std::span<const TransferredRequest> requests) {
  for (const TransferredRequest& source : requests) {
    RequestList& list = source.error_text != nullptr ? completions_ : reads_;
    Request& request = list.emplace_back(Request{static_cast<pagepool_operation>(source.operation),
                                                 {source.pages, source.page_count},
                                                 source.tag});
    if (source.error_text == nullptr) continue;
    request.result =
        source.error_code == 0
            ? Status()
            : copy_failure(static_cast<ErrorCode>(-source.error_code), source.error_text);
    if (request.is_lost_write()) ++lost_write_count_;
  }
  has_new_session_ = true;
}

void RequestQueue::fail_submitted_writes() {
  std::erase_if(submitted_writes_, [](const Request& request) { return request.pages.empty(); });
  fail_requests(submitted_writes_, ErrorCode::kOutcomeUnknown,
                "the server or the submitting thread ended before the write was acknowledged; it "
                "took effect completely or not at all; read the pages or repeat the write");
  for (QueuedRequest& request : reads_) request.read_client.reset();
  has_new_session_ = true;
}

void RequestQueue::fail_unsubmitted_requests(ErrorCode code, std::string_view message) {
  fail_requests(reads_, code, message);
  fail_requests(unsubmitted_write_, code, message);
}

void RequestQueue::add_attach_wait(TimePoint start_time) {
  for (RequestList* list : {&reads_, &unsubmitted_write_}) {
    for (Request& request : *list) {
      request.timer.add_wait(request.is_write() ? WaitCause::kWriteAdmission : WaitCause::kDiskRead,
                             start_time);
      request.timer.add_wait(WaitCause::kAttach);
    }
  }
}

Status RequestQueue::take_synchronous_result() {
  Status result = std::move(*synchronous_result_.front().result);
  synchronous_result_.clear();
  return result;
}

std::optional<Request> RequestQueue::take_completion() {
  if (completions_.empty()) return std::nullopt;
  Request request = std::move(completions_.front());
  completions_.pop_front();
  if (request.is_lost_write()) {
    --lost_write_count_;
    has_reported_loss_ = has_lost_write();
  }
  return request;
}

}  // namespace pagepool::library
