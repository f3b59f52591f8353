#include "library/attachment.h"

#include <algorithm>
#include <array>

#include "library/failures.h"
#include "library/server_library.h"
#include "library/write_outcome.h"
#include "platform/wait.h"
#include "registry/channels.h"

namespace pagepool::library {
namespace {

constexpr Duration kMinAttachInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxAttachInterval = std::chrono::milliseconds(100);
constexpr Duration kRestartReplyTimeout = std::chrono::milliseconds(20);
constexpr Duration kPromotionCheckInterval = std::chrono::milliseconds(20);
// For events that produce no wake-up: a fence, or any event once descriptors are exhausted.
constexpr Duration kPollingInterval = std::chrono::microseconds(500);

// Also returns if the server stops, whose recovery then decides the outcome of every write.
Status wait_for_fence(const Session& session, const CallLimit& limit) {
  WriteFence fence(session.get_shared_state(), session.get_instance().waker);
  fence.add_volume_operations(session.get_shared_state(), session.get_instance().waker);
  while (!fence.is_complete() && session.is_server_alive()) {
    if (limit.has_ended()) return limit.make_failure();
    sleep_for(kPollingInterval);
  }
  return {};
}

}  // namespace

Result<Session*> Attachment::get_live_session() {
  if (session_ && session_->is_server_alive()) {
    if (session_->is_rolled_back()) return target_.make_other_instance_error();
    if (!session_->has_lost_descriptors()) return session_.get();
    wait_in_session(WakeSource::kSlot, [this] { return !has_channel_requests(); });
    if (target_.call_limit.has_ended()) return target_.call_limit.make_failure();
  }
  return replace_session();
}

Result<Session*> Attachment::get_serving_session() {
  for (TimePoint deadline = TimePoint::max();; sleep_for(kPromotionCheckInterval)) {
    PAGEPOOL_ASSIGN(Session* const session, get_live_session());
    if (session->renew_term()) return session;
    if (session->has_lost_lock_epoch()) {
      return make_error(ErrorCode::kProtocol,
                        "lock_epoch={} has ended, because another member may have been the group's "
                        "primary; release the locks and read the pages again",
                        target_.lock_epoch);
    }
    if (target_.call_limit.has_ended()) return target_.call_limit.make_failure();
    deadline = std::min(deadline, get_time() + target_.restart_timeout);
    if (get_time() < deadline) continue;
    return copy_failure(ErrorCode::kUnavailable,
                        "this member has not become its group's serving primary within the restart "
                        "timeout; the next call waits again");
  }
}

Status Attachment::prepare_session(RequestTimer& timer) {
  const TimePoint previous_attach_time = attach_time_;
  PAGEPOOL_TRY(get_serving_session());
  if (attach_time_ != previous_attach_time) timer.add_wait(WaitCause::kAttach, attach_time_);
  return {};
}

Result<Session*> Attachment::replace_session() try {
  const TimePoint start_time = get_time();
  const TimePoint deadline = start_time + target_.restart_timeout;
  for (Duration interval = kMinAttachInterval;;
       interval = std::min(2 * interval, kMaxAttachInterval)) {
    if (!awaits_next_start()) retire_session();
    const Status status = open_session(deadline - get_time());
    if (status && session_->is_server_alive()) {
      requests_.add_attach_wait(start_time);
      attach_time_ = get_time();
      // A call that ended during the attach must not submit a write.
      if (target_.call_limit.get_deadline() <= attach_time_)
        return target_.call_limit.make_failure();
      return session_.get();
    }
    if (status) continue;
    const Error& error = status.error();
    if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kTimeout) {
      if (target_.server_implementation != nullptr || (!session_ && !retained_pool_))
        return Failure(error);
      retire_session();  // The attach may need their descriptors and addresses.
      retained_pool_.reset();
      continue;
    }
    if (target_.call_limit.has_ended()) return target_.call_limit.make_failure();
    const Duration remaining_time = deadline - get_time();
    if (remaining_time <= Duration::zero()) {
      retire_session();
      retained_pool_.reset();
      return make_error(ErrorCode::kUnavailable,
                        "{}; restart_timeout={} expired; the next call tries again", error.message,
                        format_duration(target_.restart_timeout));
    }
    sleep_for(std::min({interval, remaining_time, target_.call_limit.get_deadline() - get_time()}));
  }
} catch (const std::bad_alloc&) {
  retire_session();
  return Failure(Error{ErrorCode::kResourceExhausted});
}

Status Attachment::open_session(Duration timeout) {
  target_.server_implementation = nullptr;
  if (target_.is_outdated_extension) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the server at {} has been upgraded, and does not share the locks of this "
                      "process's SQLite extension; restart the application with the new one",
                      target_.socket_path);
  }
  if (target_.instance_id && timeout < kReplyTimeout && is_server_starting(target_.socket_path))
    return make_attach_failure(target_.socket_path,
                               {ErrorCode::kUnavailable, "the server has not finished its start"});
  // A synchronous call continues through `pagepool restart`, but an event loop must not block.
  const bool avoids_blocking = is_server_restarting_ && target_.call_limit.is_asynchronous;
  timeout = std::max(timeout, avoids_blocking ? kRestartReplyTimeout : kReplyTimeout);
  auto connection = request_attach(target_.socket_path, timeout, target_.call_limit);
  is_server_restarting_ &= !connection && connection.error().code == ErrorCode::kTimeout;
  if (!connection) return Failure(target_.classify_attach_error(std::move(connection.error())));
  retire_session();
  release_previous_instance();
  if (connection->grant.reply.code != ErrorCode::kOk) return select_server_library(*connection);
  auto session =
      Session::open(target_.socket_path, std::move(*connection), std::move(retained_pool_));
  if (!session) return Failure(target_.classify_attach_error(std::move(session.error())));
  if (has_orphaned_writes_) PAGEPOOL_TRY(wait_for_fence(**session, target_.call_limit));
  has_orphaned_writes_ = false;
  return adopt_session(std::move(*session));
}

// The loader then moves the handle to that library, if this could load it.
Failure Attachment::select_server_library(const AttachConnection& connection) {
  const auto loaded =
      load_server_library(connection.socket.get(), connection.grant.descriptors.front().get());
  target_.server_implementation = loaded.value_or(nullptr);
  std::string message(connection.grant.reply.error_text.get_text());
  if (!loaded)
    message += "; cannot load the library that the server sent: " + loaded.error().message;
  return make_attach_failure(target_.socket_path, {ErrorCode::kUnsupportedVersion, message});
}

Status Attachment::adopt_session(std::unique_ptr<Session> session) {
  const auto& instance_id = session->get_shared_state().get_config().instance_id;
  PAGEPOOL_ASSIGN(
      const CreationTime creation_time,
      get_creation_time(session->get_instance().files.volume_directory.get_descriptor()));
  if (!target_.instance_id) {
    target_.instance_id = instance_id;
    target_.volume_directory_creation_time = creation_time;
  }
  release_previous_instance();
  if (target_.instance_id != instance_id ||
      target_.volume_directory_creation_time != creation_time ||
      !target_.progress.is_continued_by(session->get_shared_state()) ||
      target_.has_lost_lock_table(session->get_shared_state())) {
    return target_.make_other_instance_error();
  }
  if (target_.progress.start_epoch != session->get_shared_state().get_config().start_epoch) {
    // A child of fork() has no mapping of the start whose versions it has inherited.
    if (const StartRecord* start = target_.progress.find_start_record(session->get_shared_state()))
      target_.dependencies.update_versions(start->published_lsn, start->discarded_lsn);
    target_.dependencies.discard_versions();
    revoke_lost_results();
  }
  target_.progress = ServerProgress::load(session->get_shared_state());
  target_.call_limit.set_futex_word(session->get_waiter().wake_count);
  session->set_background_priority(target_.is_background);
  session->set_dependencies(target_.defers_commits ? &target_.dependencies : nullptr);
  session->set_rollback_epoch(target_.progress.rollback_epoch);
  session->set_lock_epoch(target_.lock_epoch);
  session->get_participant().set_pause_deadline(
      [&limit = target_.call_limit](TimePoint start_time) {
        return limit.get_pause_deadline(start_time);
      });
  spare_list_node_.resize(1);
  session_ = std::move(session);
  return {};
}

void Attachment::move_session_to_list() {
  spare_list_node_.front() = std::move(session_);
  pinning_sessions_.splice(pinning_sessions_.end(), spare_list_node_);
}

void Attachment::record_server_progress(const SharedState& shared) {
  const std::optional<Lsn> recovered_lsn = find_recovered_lsn(shared);
  target_.progress.durable_lsn = shared.header->log.published_lsn.load();
  target_.lock_table = shared.header->lock_table.load();
  target_.dependencies.update_versions(shared);
  revoke_lost_results();
  if (!recovered_lsn) return;
  target_.dependencies.confirm_versions(*recovered_lsn);
  requests_.revoke_results(*recovered_lsn, ErrorCode::kUnavailable);
}

void Attachment::release_previous_instance() {
  if (const auto instance = std::exchange(previous_instance_, nullptr))
    record_server_progress(instance->shared);
}

// A flush reports a loss only once, so it cannot cover a completion that is taken later.
void Attachment::revoke_lost_results() {
  if (const Lsn lsn = target_.dependencies.take_oldest_lost_lsn(); lsn != kAnyVersion)
    requests_.revoke_results(lsn, ErrorCode::kOutcomeUnknown);
}

bool Attachment::awaits_next_start() const {
  if (!session_ || session_->is_server_alive()) return false;
  const SharedState& shared = session_->get_shared_state();
  return awaits_recovery(shared) &&
         (shared.header->stable.pool_state.load() == PoolState::kCurrent ||
          requests_.has_submitted_writes() || !target_.dependencies.is_empty());
}

void Attachment::retire_session() {
  if (!session_) return;
  const SharedState& shared = session_->get_shared_state();
  is_server_restarting_ =
      has_drained_requests(shared) && shared.header->stable.recovered_lsn.load() == 0;
  if (!session_->is_server_alive()) requests_.resolve_submitted_writes(*session_);
  record_server_progress(shared);
  requests_.fail_submitted_writes();
  if (poll_descriptor_) poll_descriptor_->remove_sources();
  if (session_->has_pins()) {
    move_session_to_list();
  } else if (!session_->is_server_alive()) {
    retained_pool_ = session_->retain_pool();
  }
  session_.reset();
}

bool Attachment::has_channel_requests() const {
  return requests_.has_submitted_writes() || is_control_request_pending(session_->get_mailbox());
}

bool Attachment::has_unfinished_writes() const {
  return has_orphaned_writes_ || (session_ && has_channel_requests());
}

SessionList Attachment::take_sessions() {
  if (session_) {
    has_orphaned_writes_ |= has_channel_requests();
    record_server_progress(session_->get_shared_state());
    if (!target_.dependencies.is_empty()) previous_instance_ = session_->share_instance();
  }
  requests_.fail_submitted_writes();
  requests_.fail_unsubmitted_requests(ErrorCode::kUnavailable,
                                      "the submitting thread exited; the request had no effect");
  if (poll_descriptor_) poll_descriptor_->remove_sources();
  if (session_) move_session_to_list();
  return std::exchange(pinning_sessions_, {});
}

bool Attachment::is_in_use() const {
  return requests_.has_awaited_requests() || !pinning_sessions_.empty() ||
         (session_ && session_->has_pins());
}

Duration Attachment::get_sleep_limit() const {
  return std::min(session_->get_reader().get_sleep_limit(), kLivenessCheckInterval);
}

void Attachment::sleep_once(WaitTicket& ticket, WakeSource source, Duration timeout) {
  session_->get_reader().submit_reads();
  timeout = std::min(timeout, get_sleep_limit());
  const PageFetcher& fetcher = session_->get_reader().get_fetcher();
  const bool awaits_wake = fetcher.awaits_admission() || session_->get_reader().awaits_commit();
  if (target_.defers_commits && requests_.has_submitted_writes() && ticket.spin_for_wake()) return;
  if ((source != WakeSource::kDiskRead && !requests_.has_reads()) ||
      (awaits_wake && !fetcher.has_reads_in_flight())) {
    return ticket.wait_for_wake(timeout);
  }
  if (awaits_wake) timeout = std::min(timeout, kPollingInterval);
  if (source == WakeSource::kSlot || requests_.has_submitted_writes() ||
      requests_.has_unsubmitted_write()) {
    if (!session_->request_wake_pipe()) timeout = std::min(timeout, kPollingInterval);
    if (!ticket.arm_descriptor()) timeout = Duration::zero();
  }
  const std::array descriptors = {session_->get_wake_pipe(),
                                  session_->get_reader().get_io_descriptor()};
  const std::uint32_t readable_mask = wait_until_readable(descriptors, timeout);
  ticket.disarm_descriptor();
  // After a timeout, this detects a pipe whose number the application has reused.
  if ((readable_mask & 1) != 0 || (readable_mask == 0 && timeout > Duration::zero()))
    session_->drain_wake_pipe();
}

template <typename Predicate>
bool Attachment::wait_in_session(WakeSource source, Predicate is_done, TimePoint deadline) {
  while (
      session_->is_server_alive() &&
      ((!session_->has_lost_descriptors() && session_->renew_term()) || has_channel_requests())) {
    WaitTicket ticket(session_->get_waiter());
    requests_.advance_requests(*session_);
    if (is_done()) return true;
    const Duration remaining_time =
        std::min(deadline, target_.call_limit.get_deadline()) - get_time();
    if (remaining_time <= Duration::zero()) return true;
    // The wake-up at the server's end may have preceded the ticket.
    if (session_->is_server_alive()) sleep_once(ticket, source, remaining_time);
  }
  return false;
}

template <typename Predicate>
void Attachment::wait_for_requests(Predicate is_done, TimePoint deadline) {
  while (!session_ || !wait_in_session(WakeSource::kNone, is_done, deadline)) {
    if (!awaits_next_start()) retire_session();
    if (is_done()) return;
    if (const auto session = get_serving_session(); !session) {
      if (target_.call_limit.has_ended() || target_.server_implementation != nullptr) return;
      return requests_.fail_unsubmitted_requests(session.error().code, session.error().message);
    }
  }
}

Failure Attachment::make_wait_failure() const {
  if (target_.call_limit.has_ended()) return target_.call_limit.make_failure();
  return Failure(Error{ErrorCode::kUnsupportedVersion});
}

Status Attachment::run_request(pagepool_operation operation, std::span<pagepool_page> pages) {
  Request request{.operation = operation, .pages = pages, .is_synchronous = true};
  PAGEPOOL_TRY(prepare_session(request.timer));
  requests_.start_request(*session_, request);
  const auto has_result = [this] { return requests_.has_synchronous_result(); };
  if (!has_result()) wait_for_requests(has_result, TimePoint::max());
  if (has_result()) return requests_.take_synchronous_result();
  if (requests_.cancel_newest_request()) return make_wait_failure();
  return copy_failure(ErrorCode::kOutcomeUnknown,
                      "the call timed out or was interrupted after the write was submitted; it "
                      "takes effect completely or not at all, before any later write");
}

Status Attachment::submit_request(Request request) {
  target_.call_limit.is_asynchronous = true;
  if (requests_.get_request_count() >= PAGEPOOL_MAX_PENDING_REQUEST_COUNT) {
    return make_error(ErrorCode::kBusy,
                      "the handle has {} pending requests; call pagepool_poll_completions first",
                      requests_.get_request_count());
  }
  // Its completion would be another loss, so repeating each failed write at once would never end.
  if (request.is_write() && requests_.is_reporting_loss())
    return copy_failure(ErrorCode::kBusy, kLostWriteText);
  PAGEPOOL_TRY(prepare_session(request.timer));
  requests_.start_request(*session_, request);
  // The supervisor stores the stage and then loads the submitted counts. So it finishes this write,
  // or the call sees the stage and can submit the write again after the restart.
  const auto is_submitted = [this] {
    return !requests_.has_unsubmitted_write() &&
           (!requests_.has_submitting_write() ||
            !session_->has_restart_reached(RestartStage::kDraining));
  };
  if (!is_submitted()) wait_for_requests(is_submitted, TimePoint::max());
  requests_.finish_submission();
  if (!requests_.has_unsubmitted_write()) return {};
  requests_.cancel_newest_request();
  return make_wait_failure();
}

void Attachment::wait_for_completion(TimePoint deadline) {
  target_.call_limit.is_asynchronous = true;
  if (poll_descriptor_ && session_) session_->drain_wake_pipe();
  revoke_lost_results();
  const auto can_return = [this] {
    // A log failure may have discarded a version since its request completed.
    if (session_ && session_->has_lost_dependencies()) revoke_lost_results();
    return requests_.has_completions() || requests_.get_request_count() == 0;
  };
  wait_for_requests(can_return, deadline);
}

Result<const std::byte*> Attachment::pin_page(VolumeId volume_id, std::uint64_t page_number,
                                              Lsn& version) {
  const PageKey key = make_page_key(volume_id, page_number);
  const std::byte* page = nullptr;
  ReadResult result;
  Lsn deferred_end_lsn = 0;
  const auto try_pin = [&] {
    result = session_->pin_page(key, page, deferred_end_lsn);
    return !result.is_pending();
  };
  RequestTimer timer;
  for (bool is_done = false; !is_done;) {
    PAGEPOOL_TRY(prepare_session(timer));
    is_done = wait_in_session(WakeSource::kDiskRead, try_pin);
    timer.add_wait(WaitCause::kDiskRead);
  }
  session_->get_recorder().record_library_request({RequestKind::kPin, key}, timer);
  if (result.is_pending()) return target_.call_limit.make_failure();
  if (result.code != ErrorCode::kOk) return make_read_error(volume_id, page_number, result);
  version = result.version;
  return page;
}

Status Attachment::unpin_page(const std::byte* page) {
  if (session_ && session_->unpin_page(page)) return {};
  for (auto session = pinning_sessions_.begin(); session != pinning_sessions_.end(); ++session) {
    if (!(*session)->unpin_page(page)) continue;
    if (!(*session)->has_pins()) pinning_sessions_.erase(session);
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "page={} is not pinned by this handle",
                    static_cast<const void*>(page));
}

Status Attachment::prefetch_pages(PageKey first_key, std::size_t page_count) {
  PAGEPOOL_TRY(get_live_session());
  requests_.advance_requests(*session_);
  PageReader& reader = session_->get_reader();
  for (PageKey key = first_key; key.page_number - first_key.page_number < page_count;
       ++key.page_number) {
    const ScopedStep step(session_->get_participant());
    if (!session_->is_server_alive() || !reader.prefetch_page(key)) break;
  }
  reader.submit_reads();
  return {};
}

Status Attachment::wait_for_writes() {
  PAGEPOOL_TRY(get_live_session());
  PAGEPOOL_TRY(wait_for_fence(*session_, target_.call_limit));
  PAGEPOOL_TRY(get_live_session());
  return check_requests_are_decided(session_->get_shared_state());
}

Status Attachment::wait_for_commits() {
  CommitDependencies& dependencies = target_.dependencies;
  const auto is_committed = [&] {
    if (requests_.has_submitted_writes()) return false;
    if (dependencies.is_empty()) return true;
    if (!session_) return false;
    const SharedState& shared = session_->get_shared_state();
    if (DeferredPages(shared).request_wake(dependencies.get_newest_lsn(),
                                           session_->get_participant().get_slot_index())) {
      return false;
    }
    dependencies.update_versions(shared);
    return true;
  };
  while (!is_committed()) {
    if (target_.call_limit.has_ended()) return target_.call_limit.make_failure();
    PAGEPOOL_TRY(get_live_session());
    if (OrderingList(session_->get_shared_state()).load_head().page_count != 0)
      session_->get_instance().waker.wake_service(ServiceId::kWalWriter);
    if (!wait_in_session(WakeSource::kSlot, is_committed) && !session_->renew_term())
      sleep_for(kPromotionCheckInterval);
  }
  return {};
}

Status Attachment::flush_writes() {
  PAGEPOOL_TRY(wait_for_commits());
  revoke_lost_results();
  if (!std::exchange(target_.dependencies.is_lost, false) && !requests_.has_lost_write()) return {};
  return copy_failure(
      ErrorCode::kOutcomeUnknown,
      "data that this handle has written or read since its last flush may be lost, "
      "because the server stopped or could not write its log; read the pages again once "
      "pagepool_wait_for_writes has succeeded");
}

void Attachment::set_background_priority(bool is_background) {
  target_.is_background = is_background;
  if (session_) session_->set_background_priority(is_background);
}

Status Attachment::set_commit_mode(bool defers_commits) {
  if (target_.defers_commits == defers_commits) return {};
  PAGEPOOL_TRY(flush_writes());
  target_.defers_commits = defers_commits;
  if (session_) session_->set_dependencies(defers_commits ? &target_.dependencies : nullptr);
  return {};
}

// NOLINTNEXTLINE(misc-no-recursion): once per restart.
Result<VolumeId> Attachment::run_volume_request(const VolumeRequest& request) {
  const auto is_answered = [this] { return !is_control_request_pending(session_->get_mailbox()); };
  // Afterwards every earlier write of the handle has its final outcome.
  if (target_.defers_commits || requests_.has_awaited_writes()) PAGEPOOL_TRY(wait_for_commits());
  if (requests_.has_lost_write()) return copy_failure(ErrorCode::kUnavailable, kLostWriteText);
  if (target_.dependencies.is_lost)
    return copy_failure(ErrorCode::kUnavailable, kLostDependencyText);
  // An earlier call may have ended before its reply. A restart waits for submitted operations.
  const auto can_submit = [&] {
    return is_answered() && !session_->has_restart_reached(RestartStage::kDraining);
  };
  for (bool is_idle = false; !is_idle;) {
    PAGEPOOL_TRY(get_serving_session());
    is_idle = wait_in_session(WakeSource::kSlot, can_submit) && can_submit();
    if (target_.call_limit.has_ended()) return target_.call_limit.make_failure();
  }
  const std::uint64_t term = session_->get_term();
  session_->submit_volume_request(request);
  wait_in_session(WakeSource::kSlot, is_answered);
  const bool is_drained = has_drained_requests(session_->get_shared_state());
  const bool has_reply = is_answered();
  if (is_drained && !has_reply) return run_volume_request(request);
  const ControlReply reply = session_->get_mailbox().reply;
  if (!has_reply) {
    return copy_failure(ErrorCode::kOutcomeUnknown,
                        "the call ended or the server stopped during the volume operation, which "
                        "takes effect completely or not at all; open the volume to find out");
  }
  if (reply.code != ErrorCode::kOk && reply.code != ErrorCode::kOutcomeUnknown &&
      !session_->holds_lease(term)) {
    return Failure(Error{ErrorCode::kReadOnly});
  }
  if (reply.code != ErrorCode::kOk) return copy_failure(reply.code, reply.text.get_text());
  return static_cast<VolumeId>(reply.value);
}

Result<int> Attachment::get_poll_descriptor() {
  if (!poll_descriptor_ || poll_descriptor_->get_descriptor() < 0) {
    PAGEPOOL_ASSIGN(poll_descriptor_, PollDescriptor::create());
  }
  poll_descriptor_->verify_timer();
  return poll_descriptor_->get_descriptor();
}

Status Attachment::export_requests(TransferredHandle state, const Implementation& successor,
                                   pagepool_handle** new_handle) {
  target_.dependencies.discard_versions();
  revoke_lost_results();
  const std::vector<TransferredRequest> requests = requests_.export_requests();
  state.requests = requests.data();
  state.request_count = requests.size();
  state.poll_descriptor = poll_descriptor_ ? poll_descriptor_->get_descriptor() : -1;
  std::vector<TransferredChunk> chunks;
  if (retained_pool_) {
    for (const auto& [segment, size_bytes] : retained_pool_->chunks)
      chunks.push_back({segment.id, segment.creator_pid, size_bytes});
    state.pool_address = retained_pool_->addresses->get_range().data();
    state.pool_range_bytes = retained_pool_->addresses->get_range().size();
  }
  state.chunks = chunks.data();
  state.chunk_count = chunks.size();
  if (successor.import_handle(&state, new_handle) != PAGEPOOL_OK)
    return copy_failure(ErrorCode::kResourceExhausted, successor.get_last_error());
  requests_ = RequestQueue();
  if (retained_pool_) retained_pool_->addresses->abandon();
  retained_pool_.reset();
  if (poll_descriptor_) poll_descriptor_->release_descriptor();
  poll_descriptor_.reset();
  return {};
}

Status Attachment::import_requests(const TransferredHandle& state) {
  requests_.import_requests({state.requests, state.request_count});
  // It gets its addresses once nothing else can fail.
  auto pool = std::make_unique<RetainedPool>();
  for (const TransferredChunk& chunk : std::span(state.chunks, state.chunk_count))
    pool->chunks.push_back({{chunk.segment_id, chunk.creator_pid}, chunk.size_bytes});
  if (state.poll_descriptor >= 0) {
    PAGEPOOL_ASSIGN(poll_descriptor_, PollDescriptor::adopt_descriptor(state.poll_descriptor));
  }
  if (state.chunk_count == 0) return {};
  pool->addresses.emplace(AddressRange::adopt_range({state.pool_address, state.pool_range_bytes}));
  retained_pool_ = std::move(pool);
  return {};
}

void Attachment::finish_call() {
  // A child of fork() needs this LSN to tell whether the results of the call were rolled back.
  if (session_)
    target_.progress.durable_lsn = session_->get_shared_state().header->log.published_lsn.load();
  update_poll_descriptor();
}

void Attachment::update_poll_descriptor() {
  if (!poll_descriptor_) return;
  if (requests_.get_request_count() == 0) return poll_descriptor_->set_timer(Duration::max());
  if (requests_.has_completions() || !session_ || !session_->is_server_alive()) {
    return poll_descriptor_->set_timer(Duration::zero());
  }
  const bool has_sources =
      session_->request_wake_pipe() &&
      poll_descriptor_->add_sources(
          {session_->get_wake_pipe(), session_->get_reader().get_io_descriptor()});
  // The wal_writer stores a result and then loads the mode; this stores the mode and then loads.
  session_->get_waiter().mode.store(WaitMode::kDescriptor);
  if (session_->has_write_result()) return poll_descriptor_->set_timer(Duration::zero());
  poll_descriptor_->set_timer(has_sources && !session_->get_reader().awaits_commit()
                                  ? get_sleep_limit()
                                  : kPollingInterval);
}

}  // namespace pagepool::library
