#include "supervisor/restart/restart_controller.h"

#include <nlohmann/json.hpp>

#include "base/failpoint.h"
#include "base/log.h"
#include "base/text.h"
#include "platform/process_exit.h"
#include "resize/restart_hold.h"
#include "supervisor/process_control.h"
#include "supervisor/restart/saved_clients.h"

namespace pagepool {
namespace {

constexpr Duration kResizeEndTimeout = std::chrono::seconds(60);
constexpr Duration kPreflightTimeout = std::chrono::seconds(10);
constexpr Duration kAnnouncementTimeout = std::chrono::seconds(1);
constexpr Duration kEmptyBatchTimeout = std::chrono::milliseconds(500);
constexpr Duration kMinDrainTimeout = std::chrono::seconds(1);
constexpr std::size_t kMaxPreflightOutputBytes = 1024;

bool is_worker(std::string_view name) { return name == get_role_name(Role::kWorker); }

// The others finish their work beside the next instance, and then exit.
bool ends_with_instance(std::string_view name) {
  return name != kLoggerName && name != kMetricsName && name != kTlsProxyName;
}

bool is_service_slot(const ProcessSlot& slot) {
  const Role role = slot.role.load();
  return slot.state.load() != SlotState::kFree && role != Role::kWorker && role != Role::kAttached;
}

bool is_attached_slot(const ProcessSlot& slot) {
  return slot.state.load() != SlotState::kFree && slot.role.load() == Role::kAttached;
}

// Its file locks would delay the next start for as long as it sleeps.
bool is_fenced_service_slot(const ProcessSlot& slot) {
  return is_service_slot(slot) && slot.state.load() == SlotState::kFenced;
}

bool is_running_worker_slot(const ProcessSlot& slot) {
  const SlotState state = slot.state.load();
  return slot.role.load() == Role::kWorker && state != SlotState::kFree &&
         state != SlotState::kFenced;
}

// Whether a request that has not completed may nevertheless be in the log.
bool has_undecided_requests(const SharedState& shared) {
  const LogState& log = shared.header->log;
  for (std::uint64_t number = log.published_batch_count.load();
       number < log.recorded_batch_count.load(); ++number) {
    const BatchRecord& batch = log.batches->at(number % kMaxUnpublishedBatchCount);
    const bool is_streamed =
        shared.get_config().is_group_member && batch.writes[0].channel_index == kStreamChannelIndex;
    if (batch.write_count != 0 && !is_streamed) return true;
  }
  const OrderingListHead head = shared.header->deferred.list_head.load();
  return head.is_open || head.page_count != 0 || log.has_open_batch() ||
         shared.header->volume_operation.is_active.load();
}

void publish_outcome(ServerState& server, std::uint64_t restart_number, ErrorCode code,
                     std::string_view text) {
  server.restart_outcome.store({code, restart_number, decltype(ControlReply::text)(text)});
}

}  // namespace

std::optional<Handover> RestartController::run_step() {
  for (RestartStage stage = shared_.header->restart.stage.load();
       stage != RestartStage::kDrained;) {
    const Result<bool> is_complete = advance_stage(stage);
    if (!is_complete) abort_restart(is_complete.error());
    if (!is_complete.value_or(false)) return std::nullopt;
    stage = static_cast<RestartStage>(static_cast<int>(stage) + 1);
    enter_stage(stage);
  }
  Handover handover = describe_instance();
  handover.restart_number = server_.started_restart_number.load();
  handover.requested_restart_number = server_.requested_restart_number.load();
  handover.start_time_ns = attempt_.start_time.time_since_epoch().count();
  handover.pause_time_ns = attempt_.wait_start_time.time_since_epoch().count();
  handover.configured_worker_count = options_.worker_count;
  handover.passwords = options_.passwords;
  handover.previous_peer_passwords = options_.group.previous_peer_passwords;
  const GroupState& group = shared_.header->group;
  // The previous restart may not have led to a new term yet.
  handover.was_primary =
      group.serving_term.load() != 0 || get_boot_time() < group.resumption_deadline.load();
  handover.silent_descriptors = acceptor_.list_silent_sockets();
  save_clients(instance_, router_, handover);
  return handover;
}

Result<bool> RestartController::advance_stage(RestartStage stage) {
  switch (stage) {
    case RestartStage::kNone:
      return server_.requested_restart_number.load() > server_.started_restart_number.load();
    case RestartStage::kRequested:
      return check_preconditions();
    case RestartStage::kAnnounced:
      return is_announcement_complete();
    case RestartStage::kDraining:
      return drain_requests();
    default:
      return true;
  }
}

void RestartController::enter_stage(RestartStage stage) {
  shared_.header->restart.stage.store(stage);
  if (stage == RestartStage::kRequested) {
    log_info("restart requested");
    server_.started_restart_number.add_as_owner(1);
    attempt_ = {.start_time = get_time(), .wait_start_time = get_time()};
    for (const ProcessSlot& slot : shared_.get_used_slots()) {
      if (slot.role.load() != Role::kCoordinator || slot.state.load() != SlotState::kActive)
        continue;
      attempt_.coordinator_slot = &slot;
      attempt_.coordinator_step_count = slot.step_count.load();
    }
  } else if (stage == RestartStage::kAnnounced) {
    set_timeout(kAnnouncementTimeout);
  } else if (stage == RestartStage::kDraining) {
    PAGEPOOL_FAILPOINT("restart.before_drain");
    set_timeout(std::max(kMinDrainTimeout, shared_.get_config().stall_timeout));
    acceptor_.cancel_listener_watches();
    processes_.suspend_roles(is_worker);
  }
}

void RestartController::set_timeout(Duration timeout) {
  attempt_.wait_start_time = get_time();
  attempt_.timeout = timeout;
}

Result<bool> RestartController::continue_waiting(std::string_view reason_code,
                                                 std::string_view subject) const {
  if (get_time() - attempt_.wait_start_time < attempt_.timeout) return false;
  return make_error(ErrorCode::kTimeout, "{} {} within {}", reason_code, subject,
                    format_duration(attempt_.timeout));
}

bool RestartController::is_coordinator_held() {
  // A step that began before the stage was stored can still advance the resize.
  const bool is_in_earlier_step =
      attempt_.coordinator_step_count % 2 == 1 &&
      attempt_.coordinator_slot->step_count.load() == attempt_.coordinator_step_count;
  return !is_in_earlier_step && is_resize_held_for_restart(shared_);
}

// The preflight check comes last, so that little time passes between it and the execution.
Result<bool> RestartController::check_preconditions() {
  const LogState& log = shared_.header->log;
  // A start needs no free disk space.
  const int checkpoint_errno = log.checkpoint_errno.load();
  if (log.files.stops_writes() || log.write_errno.load() != 0 ||
      (checkpoint_errno != 0 && !is_full_disk_errno(checkpoint_errno))) {
    return make_error(
        ErrorCode::kIo,
        "storage_fault writes are failing, so a start would fail too; see 'pagepool status'");
  }
  if (attempt_.preflight_pid == 0) {
    attempt_.timeout = kMinDrainTimeout;
    if (std::ranges::any_of(shared_.get_used_slots(), is_fenced_service_slot))
      return continue_waiting("process_blocked", "a killed service has not exited");
    attempt_.timeout = kResizeEndTimeout;
    if (!is_coordinator_held())
      return continue_waiting("resize_in_progress",
                              "the commit or rollback of a resize has not ended");
  }
  Result<bool> has_passed = run_preflight();
  if (has_passed) return has_passed;
  return make_error(has_passed.error().code, "preflight_failed {}",
                    trim_whitespace(has_passed.error().message));
}

Result<bool> RestartController::run_preflight() {
  if (attempt_.preflight_pid == 0) {
    PAGEPOOL_ASSIGN(SocketPair sockets, create_socket_pair(SOCK_STREAM));
    PAGEPOOL_ASSIGN(attempt_.preflight_pid,
                    start_preflight_(describe_instance(), sockets.remote_end.get()));
    attempt_.preflight_socket = std::move(sockets.local_end);
    set_timeout(kPreflightTimeout);
  }
  std::string& output = attempt_.preflight_output;
  std::array<char, kMaxPreflightOutputBytes> buffer;
  const ssize_t size_bytes =
      ::recv(attempt_.preflight_socket.get(), buffer.data(), buffer.size(), 0);
  if (size_bytes > 0) {
    output.append(buffer.data(), size_bytes);
    output.erase(0, output.size() - std::min(output.size(), buffer.size()));
  }
  attempt_.has_preflight_ended |= size_bytes == 0 || has_process_exited(attempt_.preflight_pid);
  if (size_bytes != 0) return continue_waiting("", "the installed binary has not answered");
  if (output.ends_with(kPreflightSuccessLine)) return true;
  std::ranges::replace(output, '\n', ' ');
  return make_error(
      ErrorCode::kInvalidArgument, "the installed binary cannot take over: {}",
      output.empty() ? "it ended without any output" : escape_control_characters(output));
}

// Members that do not know of the restart treat it as a crash, which only takes longer.
bool RestartController::is_announcement_complete() const {
  return !shared_.get_config().is_group_member ||
         shared_.header->group.status.load().is_restart_acknowledged ||
         get_time() - attempt_.wait_start_time >= attempt_.timeout;
}

// No fence covers an empty batch. If only the standbys had it, the next start could claim no term.
bool RestartController::awaits_empty_batch() const {
  const LogState& log = shared_.header->log;
  return shared_.get_config().is_group_member && !attempt_.has_killed_services &&
         shared_.header->group.serving_term.load() != 0 &&
         log.durable_batch_count.load() < log.recorded_batch_count.load() &&
         get_time() - attempt_.wait_start_time < kEmptyBatchTimeout;
}

Result<bool> RestartController::drain_requests() {
  const auto slots = shared_.get_used_slots();
  if (std::ranges::any_of(slots, is_running_worker_slot) || router_.has_assigned_connections())
    return continue_waiting("process_blocked", "a killed worker has not exited");
  if (acceptor_.has_undecided_connections())
    return continue_waiting("process_blocked",
                            "the group lookup for a new connection has not ended");
  if (!attempt_.fence) {
    attempt_.fence.emplace(shared_, waker_);
    attempt_.fence->add_volume_operations(shared_, waker_);
  }
  if (!attempt_.fence->is_complete())
    return continue_waiting("writes_pending",
                            "the submitted writes or volume operations have not completed");
  if (awaits_empty_batch()) return false;

  if (!std::exchange(attempt_.has_killed_services, true))
    processes_.suspend_roles(ends_with_instance);
  const auto must_end = [](const AuxiliaryProcess& process) {
    return process.pid.load() != 0 && ends_with_instance(process.role.get_text());
  };
  if (std::ranges::any_of(slots, is_service_slot) ||
      std::ranges::any_of(server_.auxiliary_processes, must_end))
    return continue_waiting("process_blocked", "a killed service has not exited");
  // An attached process can submit behind the fence. New services then complete that request.
  if (has_undecided_requests(shared_)) {
    attempt_.fence.reset();
    attempt_.has_killed_services = false;
    processes_.suspend_roles(is_worker);
    return continue_waiting("writes_pending", "the attached processes have not stopped writing");
  }
  if (const Status status = check_start_locks_(); !status)
    return continue_waiting("process_blocked", status.error().message);
  // The next supervisor does not watch the remaining processes.
  for (const AuxiliaryProcess& process : server_.auxiliary_processes) {
    const ServerProcesses::Child* child = processes_.find_child(process.pid.load());
    if (child != nullptr && child->is_stopped) processes_.end_auxiliary_stall(process.pid.load());
  }
  return true;
}

void RestartController::abort_restart(const Error& error) {
  if (shared_.header->restart.stage.exchange(RestartStage::kNone) == RestartStage::kDraining) {
    // The lease may have ended without the replicator, so requests wait for its renewal.
    if (GroupState& group = shared_.header->group; group.serving_term.load() != 0)
      group.resumption_deadline.store_maximum(get_boot_time() + kPrimaryRestartTimeout);
    processes_.suspend_roles(nullptr);
    if (const Status status = acceptor_.watch_listeners(listeners_, options_); !status)
      log_error("cannot accept connections again: {}", status.error().message);
  }
  if (attempt_.preflight_pid != 0 && !attempt_.has_preflight_ended)
    send_kill_signal(attempt_.preflight_pid);
  attempt_ = {};
  waker_.wake_service(ServiceId::kCoordinator);
  for (SlotIndex index = 0; index < shared_.get_used_slots().size(); ++index) {
    if (is_attached_slot(shared_.slots[index])) waker_.wake_slot(index);
  }
  log_warning("refused the restart: reason_code={}", error.message);
  publish_outcome(
      server_, server_.started_restart_number.load(), ErrorCode::kBusy,
      fmt::format("REFUSED reason_code={}; the running processes keep serving", error.message));
}

Handover RestartController::describe_instance() const {
  return {.release = PAGEPOOL_VERSION,
          .start_token = shared_.get_config().start_token,
          .witness_path = instance_.storage.paths.witness_path,
          .uses_hugetlb = shared_.get_config().pool_backing == PageBacking::kHugetlb,
          .layout_fingerprint = get_layout_fingerprint(),
          .has_attached_processes = std::ranges::any_of(shared_.get_used_slots(), is_attached_slot),
          .max_worker_count =
              std::max<std::uint32_t>(acceptor_.get_max_worker_count(), options_.worker_count),
          .listeners = listeners_.list_saved_listeners(),
          .tls_supervisor_descriptor = listeners_.tls_proxy_sockets.local_end.get(),
          .tls_proxy_descriptor = listeners_.tls_proxy_sockets.remote_end.get()};
}

void complete_restart(const Handover& handover, ServerState& server) {
  const Duration now = get_time().time_since_epoch();
  const Duration pause = now - Duration(handover.pause_time_ns);
  log_info("restarted from version {} with {} connections; requests were paused for {}",
           handover.release, handover.connections.size(), format_duration(pause));
  const nlohmann::ordered_json outcome = {
      {"outcome", "restarted"},
      {"version", PAGEPOOL_VERSION},
      {"previous_version", handover.release},
      {"connection_count", handover.connections.size()},
      {"pause_ms", to_milliseconds(pause)},
      {"duration_ms", to_milliseconds(now - Duration(handover.start_time_ns))}};
  server.started_restart_number.store(handover.restart_number);
  server.requested_restart_number.store(handover.requested_restart_number);
  publish_outcome(server, handover.restart_number, ErrorCode::kOk, outcome.dump());
}

}  // namespace pagepool
