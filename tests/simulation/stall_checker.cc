#include "simulation/stall_checker.h"

#include "supervisor/roles.h"

namespace pagepool::simulation {
namespace {

constexpr Duration kMaxRequestDelay = 2s;
constexpr Duration kMaxReplacementDelay = 200ms;

bool can_run(const Process& process) {
  return !process.has_exited() && !process.is_killed && !process.is_dumping_core;
}

}  // namespace

void StallChecker::check_processes() {
  const ScopedAtomicSection section;
  Scheduler& scheduler = get_scheduler();
  for (const ProcessSlot& slot : instance_.shared.get_used_slots()) {
    if (slot.state.load() != SlotState::kFenced || !slot.liveness.is_held()) continue;
    const Process& owner = *scheduler.get_thread(slot.liveness.get_holder_thread_id()).process;
    SIMULATION_REQUIRE(!can_run(owner), "{} {} is fenced but can run", owner.name, owner.pid);
  }
  const LogState& log = instance_.shared.header->log;
  if (const Lsn end_lsn = log.excluded_ranges.load().front().end_lsn;
      end_lsn != 0 &&
      log.published_lsn.load() > end_lsn + instance_.shared.get_config().log_block_count) {
    ++scheduler.counters["checks after a skipped log range"];
  }
  const bool is_bounded = scheduler.fault_rates.limits_pauses;
  const TimePoint now = scheduler.get_time();
  std::map<std::string_view, int> running_counts;
  for (const Process& process : scheduler.get_processes()) {
    if (process.parent != &scheduler.get_current_process() || process.has_exited()) continue;
    if (can_run(process)) {
      ++running_counts[process.name];
    } else if (process.name == "worker" ? has_connection_in_system_call()
                                        : is_log_blocked_by_io()) {
      workload_.delay_exemption_time = now;  // Requests can wait for its system call.
    }
  }
  for (const ServiceDefinition& service : list_running_services(instance_.shared)) {
    const std::string_view name = get_role_name(service.role);
    SIMULATION_REQUIRE(running_counts[name] <= 1, "two {} processes can run", name);
    TimePoint& last_time = last_running_times_[std::string(name)];
    if (running_counts[name] == 1 || !is_bounded) last_time = now;
    SIMULATION_REQUIRE(now - last_time <= kMaxReplacementDelay, "the {} has no successor", name);
  }
}

// Whether an earlier write that cannot be skipped, and not the checkpoint, limits the log.
bool StallChecker::is_log_blocked_by_io() const {
  const LogState& log = instance_.shared.header->log;
  return log.oldest_in_flight_lsn.load() < log.tail_lsn.load();
}

bool StallChecker::has_connection_in_system_call() const {
  for (ChannelIndex index = 0; index < instance_.shared.header->used_channel_count.load();
       ++index) {
    if (instance_.connections.records[index].is_in_system_call.load()) return true;
  }
  return false;
}

void check_request_delay(const Workload& workload, TimePoint start_time) {
  if (!get_scheduler().fault_rates.limits_pauses) return;
  ++get_scheduler().counters["replies under the delay bound"];
  const Duration delay = get_time() - std::max(start_time, workload.delay_exemption_time);
  SIMULATION_REQUIRE(delay <= kMaxRequestDelay, "P4: a request took {}", format_duration(delay));
}

}  // namespace pagepool::simulation
