#include "server/supervisor/server_processes.h"

#include <sys/wait.h>

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "registry/slots.h"
#include "resize/kill_requests.h"
#include "server/supervisor/roles.h"

namespace pagepool {
namespace {

constexpr std::array kServiceRoles = {Role::kWalWriter, Role::kCheckpointer, Role::kCoordinator};
constexpr Duration kStartSlice = std::chrono::milliseconds(2);
// A process that fails later than this after its start is not part of a crash loop.
constexpr Duration kMinHealthyLifetime = std::chrono::seconds(1);

}  // namespace

ServerProcesses::ServerProcesses(const RunningInstance& instance, const Passwords& passwords,
                                 ConnectionRouter& router,
                                 std::vector<ProcessDefinition> auxiliaries, int log_descriptor)
    : instance_(instance),
      server_(*instance.connections.server),
      passwords_(passwords),
      router_(router),
      auxiliary_definitions_(std::move(auxiliaries)),
      log_descriptor_(log_descriptor),
      auxiliaries_(auxiliary_definitions_.size()) {}

bool ServerProcesses::adjust_processes() {
  for (std::size_t index = 0; index < auxiliaries_.size(); ++index) {
    Singleton& auxiliary = auxiliaries_[index];
    if (auxiliary.is_running) continue;
    auxiliary.is_running = try_start(auxiliary_definitions_[index].name, auxiliary.backoff,
                                     [&] { return start_auxiliary(index); });
  }
  for (const Role role : kServiceRoles) {
    Singleton& service = get_service(role);
    if (service.is_running) continue;
    service.is_running = try_start(get_role_name(role), service.backoff,
                                   [&] { return start_in_slot(role, service.backoff); });
  }
  const std::uint32_t requested_count = server_.requested_worker_count.load();
  while (router_.get_worker_count() > requested_count) {
    const auto entry = children_.find(instance_.shared.slots[router_.retire_worker()].pid.load());
    if (entry == children_.end()) continue;
    entry->second.is_exit_requested = true;
    update_availability(entry->second);
  }
  const TimePoint deadline = get_time() + kStartSlice;
  while (router_.get_worker_count() < requested_count &&
         try_start(get_role_name(Role::kWorker), worker_backoff_,
                   [this] { return start_in_slot(Role::kWorker, worker_backoff_); })) {
    if (get_time() >= deadline) return true;
  }
  return false;
}

bool ServerProcesses::try_start(std::string_view name, RestartBackoff& backoff,
                                const std::function<Status()>& start) {
  if (!backoff.allows_start(get_time())) return false;
  const Status status = start();
  if (status) return true;
  const Failure failure = make_error(status.error().code, "cannot start a {} process: {}", name,
                                     status.error().message);
  log_error("{}", failure.value().message);
  backoff.record_failure(get_time());
  if (first_failure_) first_failure_ = failure;
  return false;
}

Status ServerProcesses::start_auxiliary(std::size_t index) {
  const ProcessDefinition& definition = auxiliary_definitions_[index];
  PAGEPOOL_ASSIGN(const int pid, fork_process(definition, log_descriptor_));
  children_[pid] = {.name = definition.name,
                    .backoff = &auxiliaries_[index].backoff,
                    .start_time = get_time(),
                    .auxiliary_index = index};
  AuxiliaryProcess& published = server_.auxiliary_processes.at(index);
  published.role = decltype(published.role)(definition.name);
  published.pid.store(pid);
  return {};
}

Status ServerProcesses::start_in_slot(Role role, RestartBackoff& backoff) {
  const std::optional<SlotIndex> slot_index =
      reserve_slot(instance_.shared, role, /*pid=*/0, /*wake_pipe_descriptor=*/-1);
  if (!slot_index) return make_error(ErrorCode::kResourceExhausted, "all process slots are in use");
  ProcessSlot& slot = instance_.shared.slots[*slot_index];
  const Result<int> pid =
      role == Role::kWorker
          ? fork_worker(*slot_index)
          : fork_process(define_service(instance_, role, *slot_index), log_descriptor_);
  if (!pid) {
    free_slot(slot);
    return Failure(pid.error());
  }
  PAGEPOOL_FAILPOINT("supervisor.after_fork");
  slot.pid.store(*pid);
  children_[*pid] = {std::string(get_role_name(role)), &backoff, get_time(), role, slot_index};
  return {};
}

Result<int> ServerProcesses::fork_worker(SlotIndex slot_index) {
  PAGEPOOL_ASSIGN(const auto descriptors, router_.add_worker(slot_index));
  instance_.shared.slots[slot_index].wake_pipe_descriptor.store(descriptors.wake_pipe);
  Result<int> pid = fork_process(define_worker(instance_, slot_index, descriptors.wake_pipe,
                                               descriptors.control_socket.get(), passwords_),
                                 log_descriptor_);
  if (!pid) router_.remove_worker(slot_index);
  return pid;
}

std::vector<SlotIndex> ServerProcesses::reap_children() {
  std::vector<SlotIndex> ended_slots;
  for (siginfo_t event{};
       ::waitid(P_ALL, 0, &event, WEXITED | WSTOPPED | WCONTINUED | WNOHANG) == 0 &&
       event.si_pid != 0;) {
    const auto entry = children_.find(event.si_pid);
    if (entry == children_.end()) continue;  // As pid 1 of a container, it also reaps orphans.
    Child& child = entry->second;
    if (event.si_code == CLD_STOPPED || event.si_code == CLD_CONTINUED) {
      // A second stop implies a continuation that the kernel no longer reports.
      if (std::exchange(child.is_stopped, event.si_code == CLD_STOPPED)) ++child.continue_count;
      if (child.role && !child.slot_index) ::kill(event.si_pid, SIGKILL);
      update_availability(child);
      continue;
    }
    handle_exit(event, child);
    if (child.slot_index) ended_slots.push_back(*child.slot_index);
    children_.erase(entry);
  }
  return ended_slots;
}

void ServerProcesses::handle_exit(const siginfo_t& event, const Child& child) {
  if (child.auxiliary_index) {
    auxiliaries_[*child.auxiliary_index].is_running = false;
    server_.auxiliary_processes[*child.auxiliary_index].pid.store(0);
  }
  if (child.slot_index) cancel_reservation(instance_.shared.slots[*child.slot_index]);
  if (child.is_exit_requested) return;

  const bool has_exit_code = event.si_code == CLD_EXITED;
  const std::string cause =
      fmt::format("{}_{}", has_exit_code ? "exit_code" : "signal", event.si_status);
  log_warning("{} {} ended and is replaced: reason_code={}", child.name, event.si_pid, cause);
  server_.restart_count.add_as_owner(1);
  if (child.role) record_kill(instance_.shared, event.si_pid, *child.role, cause);
  const bool was_killed =
      !has_exit_code && (event.si_status == SIGKILL || event.si_status == SIGTERM);
  if (was_killed) return;
  if (get_time() - child.start_time < kMinHealthyLifetime)
    child.backoff->record_failure(get_time());
  if (first_failure_) {
    first_failure_ =
        make_error(ErrorCode::kIo, "a {} process failed: reason_code={}", child.name, cause);
  }
}

void ServerProcesses::update_availability(const Child& child) {
  if (child.role != Role::kWorker || !child.slot_index) return;
  if (child.is_stopped || child.is_exit_requested) {
    unavailable_slots_.insert(*child.slot_index);
  } else {
    unavailable_slots_.erase(*child.slot_index);
  }
}

void ServerProcesses::release_slot(SlotIndex slot_index) {
  const ProcessSlot& slot = instance_.shared.slots[slot_index];
  if (const auto entry = children_.find(slot.pid.load()); entry != children_.end()) {
    entry->second.slot_index.reset();
    if (entry->second.is_stopped) ::kill(entry->first, SIGKILL);  // The watchdog no longer sees it.
  }
  unavailable_slots_.erase(slot_index);
  if (slot.role.load() == Role::kWorker) {
    router_.remove_worker(slot_index);
  } else {
    get_service(slot.role.load()).is_running = false;
  }
}

void ServerProcesses::kill_child(int pid) {
  const auto entry = children_.find(pid);
  if (entry == children_.end()) return;
  entry->second.is_exit_requested = true;
  update_availability(entry->second);
  ::kill(pid, SIGKILL);
}

void ServerProcesses::kill_children(const std::function<bool(std::string_view)>& is_selected) {
  for (const auto& [pid, child] : children_) {
    if (is_selected(child.name)) kill_child(pid);
  }
}

const ServerProcesses::Child* ServerProcesses::find_child(int pid) const {
  const auto entry = children_.find(pid);
  return entry == children_.end() ? nullptr : &entry->second;
}

bool ServerProcesses::are_all_running() const {
  const std::size_t active_count =
      std::ranges::count_if(instance_.shared.get_used_slots(), [](const ProcessSlot& slot) {
        return slot.state.load() == SlotState::kActive && slot.role.load() != Role::kAttached;
      });
  return active_count >= server_.requested_worker_count.load() + kServiceCount;
}

bool ServerProcesses::has_crash_loop() const {
  const TimePoint now = get_time();
  const auto is_failing = [now](const Singleton& process) {
    return process.backoff.has_crash_loop(now);
  };
  return worker_backoff_.has_crash_loop(now) || std::ranges::any_of(services_, is_failing) ||
         std::ranges::any_of(auxiliaries_, is_failing);
}

ServerProcesses::Singleton& ServerProcesses::get_service(Role role) {
  return services_.at(std::ranges::find(kServiceRoles, role) - kServiceRoles.begin());
}

}  // namespace pagepool
