#include "supervisor/server_processes.h"

#include <algorithm>
#include <csignal>

#include "base/failpoint.h"
#include "base/log.h"
#include "platform/text_file.h"
#include "registry/slots.h"
#include "resize/kill_requests.h"
#include "server/socket_pair.h"
#include "supervisor/spare_process.h"
#include "supervisor/thread_sample.h"

namespace pagepool {
namespace {

constexpr std::size_t kMaxWorkersPerStart = 32;  // About 10 ms of forks.
constexpr std::size_t kSpareProcessCount = 2;    // P4 covers two stalls on one request's path.
// A process that fails later than this after its start is not part of a crash loop.
constexpr Duration kMinHealthyLifetime = std::chrono::seconds(1);

// The tls_proxy from before a restart keeps its connections, and is a child without a record.
void resume_retired_tls_proxy(int pid) {
  const std::string name = read_text_file(fmt::format("/proc/{}/comm", pid)).value_or("");
  if (name != fmt::format("pp:{}\n", kTlsProxyName)) return;
  ::kill(pid, SIGCONT);
  log_warning("resumed {} {} from before a restart: it was stopped", kTlsProxyName, pid);
}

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
  bool are_services_running = true;
  for (const ServiceDefinition& definition : list_running_services(instance_.shared)) {
    Singleton& service = get_service(definition.role);
    if (service.is_running) continue;
    service.is_running = try_start(get_role_name(definition.role), service.backoff,
                                   [&] { return start_service(definition); });
    are_services_running &= service.is_running;
  }
  if (spare_sockets_.size() < kSpareProcessCount && are_services_running) {
    try_start(kSpareName, spare_backoff_, [this] { return start_spares(); });
  }
  const std::uint32_t requested_count = server_.requested_worker_count.load();
  while (router_.get_worker_count() > requested_count) {
    const auto entry = children_.find(instance_.shared.slots[router_.retire_worker()].pid.load());
    if (entry == children_.end()) continue;
    entry->second.is_exit_requested = true;
    update_availability(entry->second);
  }
  const std::size_t missing_count = requested_count - router_.get_worker_count();
  const auto start = [&] { return start_workers(std::min(missing_count, kMaxWorkersPerStart)); };
  return missing_count != 0 && try_start(get_role_name(Role::kWorker), worker_backoff_, start) &&
         router_.get_worker_count() < requested_count;
}

bool ServerProcesses::try_start(std::string_view name, RestartBackoff& backoff,
                                const std::function<Status()>& start) {
  if (is_suspended_ != nullptr && is_suspended_(name)) return false;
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

Result<SlotIndex> ServerProcesses::reserve_child_slot(Role role) const {
  const std::optional<SlotIndex> slot_index =
      reserve_slot(instance_.shared, role, /*pid=*/0, /*wake_pipe_descriptor=*/-1);
  if (!slot_index) return make_error(ErrorCode::kResourceExhausted, "all process slots are in use");
  return *slot_index;
}

// Frees the slot if `pid` is an error.
Status ServerProcesses::register_child(SlotIndex slot_index, const Result<int>& pid,
                                       RestartBackoff& backoff) {
  ProcessSlot& slot = instance_.shared.slots[slot_index];
  if (!pid) {
    free_slot(slot);
    return Failure(pid.error());
  }
  PAGEPOOL_FAILPOINT("supervisor.after_fork");
  slot.pid.store(*pid);
  const Role role = slot.role.load();
  children_[*pid] = {std::string(get_role_name(role)), &backoff, get_time(), role, slot_index};
  return {};
}

Status ServerProcesses::start_service(const ServiceDefinition& service) {
  PAGEPOOL_ASSIGN(const SlotIndex slot_index, reserve_child_slot(service.role));
  Result<int> pid = fork_process(define_service(instance_, service, slot_index), log_descriptor_);
  substitute_spare(pid, slot_index);
  get_service(service.role).slot_index = slot_index;
  return register_child(slot_index, pid, get_service(service.role).backoff);
}

Status ServerProcesses::start_spares() {
  while (spare_sockets_.size() < kSpareProcessCount) {
    PAGEPOOL_ASSIGN(SocketPair sockets, create_socket_pair(SOCK_SEQPACKET));
    PAGEPOOL_ASSIGN(const int pid,
                    fork_process(define_spare(instance_, passwords_, sockets.remote_end.get()),
                                 log_descriptor_));
    children_[pid] = {kSpareName, &spare_backoff_, get_time()};
    spare_sockets_[pid] = std::move(sockets.local_end);
  }
  return {};
}

void ServerProcesses::substitute_spare(Result<int>& pid, SlotIndex slot_index,
                                       std::span<const int> descriptors) {
  if (pid) return;
  const Role role = instance_.shared.slots[slot_index].role.load();
  for (const auto& [spare_pid, socket] : spare_sockets_) {
    if (children_.at(spare_pid).is_stopped ||
        !activate_spare(socket.get(), {slot_index, role}, descriptors))
      continue;
    log_warning("spare {} becomes a {}: {}", spare_pid, get_role_name(role), pid.error().message);
    pid = spare_pid;
    spare_sockets_.erase(*pid);
    return;
  }
}

struct ServerProcesses::NewWorker {
  SlotIndex slot_index;
  ConnectionRouter::WorkerDescriptors descriptors;
  ProcessDefinition definition;
  Result<int> pid;
};

Result<ServerProcesses::NewWorker> ServerProcesses::prepare_worker() {
  PAGEPOOL_ASSIGN(const SlotIndex slot_index, reserve_child_slot(Role::kWorker));
  ProcessSlot& slot = instance_.shared.slots[slot_index];
  auto descriptors = router_.add_worker(slot_index);
  if (!descriptors) {
    free_slot(slot);
    return Failure(descriptors.error());
  }
  slot.wake_pipe_descriptor.store(descriptors->supervisor_wake_pipe);
  ProcessDefinition definition = define_worker(instance_, slot_index, descriptors->wake_pipe.get(),
                                               descriptors->control_socket.get(), passwords_);
  return NewWorker{slot_index, std::move(*descriptors), std::move(definition)};
}

// Starts fewer workers, but at least one, if slots or descriptors are short.
Status ServerProcesses::start_workers(std::size_t max_count) {
  std::vector<NewWorker> workers;
  int max_descriptor = log_descriptor_;
  while (workers.size() < max_count) {
    Result<NewWorker> worker = prepare_worker();
    if (!worker && workers.empty()) return Failure(worker.error());
    if (!worker) break;
    max_descriptor = std::max(max_descriptor, std::ranges::max(worker->definition.descriptors));
    workers.push_back(std::move(*worker));
  }

  const auto fork_workers = [&] {
    for (NewWorker& worker : workers) worker.pid = fork_process(worker.definition, log_descriptor_);
  };
  // On a busy host a new thread waits longer for a CPU than one fork with all descriptors takes.
  if (workers.size() == 1) {
    fork_workers();
  } else if (const Status status = run_with_low_descriptors(max_descriptor, fork_workers);
             !status) {
    for (NewWorker& worker : workers) worker.pid = Failure(status.error());
  }

  if (router_.get_worker_count() == workers.size()) {  // No other worker can take the connections.
    NewWorker& worker = workers.front();
    substitute_spare(
        worker.pid, worker.slot_index,
        std::array{worker.descriptors.wake_pipe.get(), worker.descriptors.control_socket.get()});
  }

  Status first_error;
  for (const NewWorker& worker : workers) {
    if (!worker.pid) router_.remove_worker(worker.slot_index);
    const Status status = register_child(worker.slot_index, worker.pid, worker_backoff_);
    if (first_error) first_error = status;
  }
  return first_error;
}

std::vector<SlotIndex> ServerProcesses::reap_children() {
  std::vector<SlotIndex> ended_slots;
  while (const std::optional<ChildEvent> event = take_child_event()) {
    const auto entry = children_.find(event->pid);
    const bool is_stopped = event->type == ChildEventType::kStopped;
    if (entry == children_.end()) {  // As pid 1 of a container, it also reaps orphans.
      if (is_stopped) resume_retired_tls_proxy(event->pid);
      continue;
    }
    Child& child = entry->second;
    if (is_stopped || event->type == ChildEventType::kContinued) {
      // A second stop implies a continuation that the kernel no longer reports.
      if (std::exchange(child.is_stopped, is_stopped)) ++child.continue_count;
      if (child.role && !child.slot_index) send_kill_signal(event->pid);
      update_availability(child);
      continue;
    }
    handle_exit(*event, child);
    if (child.slot_index) ended_slots.push_back(*child.slot_index);
    spare_sockets_.erase(event->pid);
    children_.erase(entry);
  }
  return ended_slots;
}

void ServerProcesses::handle_exit(const ChildEvent& event, const Child& child) {
  if (child.auxiliary_index) {
    auxiliaries_[*child.auxiliary_index].is_running = false;
    server_.auxiliary_processes[*child.auxiliary_index].pid.store(0);
  }
  if (child.slot_index) record_owner_exit(instance_.shared.slots[*child.slot_index]);
  if (child.is_exit_requested) return;

  const bool has_exit_code = event.type == ChildEventType::kExited;
  const std::string cause =
      fmt::format("{}_{}", has_exit_code ? "exit_code" : "signal", event.status);
  log_warning("{} {} ended and is replaced: reason_code={}", child.name, event.pid, cause);
  server_.restart_count.add_as_owner(1);
  if (child.role) record_kill(instance_.shared, event.pid, *child.role, cause);
  const bool was_killed = !has_exit_code && (event.status == SIGKILL || event.status == SIGTERM);
  if (was_killed) return;
  if (get_time() - child.start_time < kMinHealthyLifetime)
    child.backoff->record_failure(get_time());
  if (first_failure_) {
    first_failure_ =
        make_error(ErrorCode::kIo, "a {} process failed: reason_code={}", child.name, cause);
  }
}

void ServerProcesses::update_availability(const Child& child) {
  if (!child.slot_index) return;
  stopped_slots_.erase(*child.slot_index);
  if (child.is_stopped) stopped_slots_.insert(*child.slot_index);
  if (child.role != Role::kWorker) return;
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
    if (entry->second.is_stopped)
      send_kill_signal(entry->first);  // The watchdog no longer sees it.
  }
  unavailable_slots_.erase(slot_index);
  stopped_slots_.erase(slot_index);
  if (slot.role.load() == Role::kWorker) return router_.remove_worker(slot_index);
  abandon_slot(slot_index);
}

void ServerProcesses::abandon_slot(SlotIndex slot_index) {
  const Role role = instance_.shared.slots[slot_index].role.load();
  if (role == Role::kWorker) {
    const int pid = instance_.shared.slots[slot_index].pid.load();
    return router_.abandon_worker(slot_index, !is_frozen_outside_system_call(pid));
  }
  if (Singleton& service = get_service(role); service.slot_index == slot_index)
    service.is_running = false;
}

void ServerProcesses::kill_child(int pid) {
  const auto entry = children_.find(pid);
  if (entry == children_.end()) return;
  entry->second.is_exit_requested = true;
  update_availability(entry->second);
  send_kill_signal(pid);
}

bool ServerProcesses::end_auxiliary_stall(int pid) {
  const Child* child = find_child(pid);
  if (child == nullptr) return false;
  if (child->name != kTlsProxyName) {
    kill_child(pid);
    return true;
  }
  ::kill(pid, SIGCONT);
  log_warning("resumed {} {}: it was stopped", child->name, pid);
  return false;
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

bool ServerProcesses::are_running(std::uint32_t max_worker_count) const {
  std::uint32_t worker_count = 0;
  std::uint32_t service_count = 0;
  for (const ProcessSlot& slot : instance_.shared.get_used_slots()) {
    const Role role = slot.role.load();
    if (slot.state.load() == SlotState::kActive && role != Role::kAttached)
      ++(role == Role::kWorker ? worker_count : service_count);
  }
  return worker_count >= std::min(server_.requested_worker_count.load(), max_worker_count) &&
         service_count >= count_running_services(instance_.shared.get_config());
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
  return services_.at(static_cast<std::size_t>(get_service_definition(role).id));
}

}  // namespace pagepool
