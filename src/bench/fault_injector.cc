#include "bench/fault_injector.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <deque>
#include <set>
#include <sstream>

#include "bench/distributions.h"
#include "bench/server_status.h"
#include "platform/text_file.h"

namespace pagepool::bench {
namespace {

constexpr Duration kFaultPollInterval = std::chrono::milliseconds(2);
// Listing 1,500 processes for every fault would add load of its own.
constexpr Duration kProcessListLifetime = std::chrono::milliseconds(200);

bool is_descendant(int pid) {
  while (pid > 1) {
    const std::string fields = read_text_file(fmt::format("/proc/{}/stat", pid)).value_or("");
    char state = 0;
    if (!(std::istringstream(fields.substr(fields.rfind(')') + 1)) >> state >> pid)) return false;
    if (pid == ::getpid()) return true;
  }
  return false;
}

// Returns a pidfd, which is invalid unless `pid` is a live descendant. It prevents a signal to an
// unrelated process that reuses the pid.
FileDescriptor open_descendant(int pid) {
  FileDescriptor process(::syscall(SYS_pidfd_open, pid, 0));
  if (!is_descendant(pid)) process.reset();
  return process;
}

bool send_signal(const FileDescriptor& process, int signal_number) {
  return ::syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0) == 0;
}

class FaultInjector {
 public:
  FaultInjector(const LoadContext& context, FaultCounts& counts)
      : context_(context), counts_(counts), engine_(context.options.seed) {
    for (const FaultRate& fault : context.options.kill_rates) {
      add_schedule("kill_" + fault.role, from_seconds(1 / fault.rate),
                   [this, &fault] { return signal_process(fault.role, SIGKILL); });
    }
    for (const FaultRate& fault : context.options.stop_rates) {
      add_schedule("stop_" + fault.role, from_seconds(1 / fault.rate),
                   [this, &fault] { return signal_process(fault.role, SIGSTOP); });
    }
    if (const auto interval = context.options.worker_change_interval) {
      add_schedule("change_workers", *interval, [this] { return change_worker_count(); });
    }
  }

  void run_schedules(const std::stop_token& stop) {
    while (!stop.stop_requested() && !schedules_.empty()) {
      for (Schedule& schedule : schedules_) {
        if (get_time() < schedule.due_time) continue;
        if (!context_.state.is_paused()) {
          if (!schedule.inject_fault()) continue;  // No process has the role at the moment.
          ++counts_[schedule.name];
        }
        advance_schedule(schedule);
      }
      continue_processes(get_time());
      sleep_for(kFaultPollInterval);
    }
    continue_processes(TimePoint::max());
  }

 private:
  // One fault at a random moment of each period.
  struct Schedule {
    std::string name;
    Duration period;
    std::function<bool()> inject_fault;
    TimePoint period_end_time;
    TimePoint due_time;
  };

  void add_schedule(const std::string& name, Duration period, std::function<bool()> inject_fault) {
    counts_[name] = 0;
    schedules_.push_back({name, period, std::move(inject_fault), get_time()});
    advance_schedule(schedules_.back());
  }

  void advance_schedule(Schedule& schedule) {
    schedule.due_time = schedule.period_end_time +
                        from_seconds(to_seconds(schedule.period) * draw_fraction(engine_));
    schedule.period_end_time += schedule.period;
  }

  // A stopped supervisor accepts no connection, so the injector keeps one open.
  Client* get_client() {
    if (!client_ || client_epoch_ != context_.state.get_epoch()) {
      client_epoch_ = context_.state.get_epoch();
      client_.reset();
      if (auto client = Client::connect(context_.server)) client_.emplace(std::move(*client));
    }
    return client_ ? &*client_ : nullptr;
  }

  bool signal_process(const std::string& role, int signal_number) {
    if (Client* client = get_client(); client && get_time() >= list_expiry_time_) {
      processes_ = fetch_processes(*client).value_or(std::vector<ServerProcess>());
      std::ranges::shuffle(processes_, engine_);
      list_expiry_time_ = get_time() + kProcessListLifetime;
    }
    const auto entry = std::ranges::find(processes_, role, &ServerProcess::role);
    if (entry == processes_.end()) return false;
    FileDescriptor process = open_descendant(entry->pid);
    processes_.erase(entry);
    if (!send_signal(process, signal_number)) return false;
    if (signal_number == SIGSTOP) {
      stopped_.emplace_back(get_time() + context_.options.stop_duration, std::move(process));
    }
    return true;
  }

  void continue_processes(TimePoint now) {
    for (; !stopped_.empty() && stopped_.front().first <= now; stopped_.pop_front()) {
      send_signal(stopped_.front().second, SIGCONT);
    }
  }

  // Chooses a count between half of the initial one and the initial one.
  bool change_worker_count() {
    Client* client = get_client();
    if (client == nullptr) return false;
    if (initial_worker_count_ == 0) {
      initial_worker_count_ = fetch_status(*client).value_or(PoolStatus()).worker_count;
    }
    const std::uint64_t count = initial_worker_count_ - engine_() % (initial_worker_count_ / 2 + 1);
    return client->run_command({"POOL.WORKERS", std::to_string(count)}).has_value();
  }

  const LoadContext& context_;
  FaultCounts& counts_;
  RandomEngine engine_;
  std::vector<Schedule> schedules_;
  std::optional<Client> client_;
  std::uint32_t client_epoch_ = 0;
  std::vector<ServerProcess> processes_;
  TimePoint list_expiry_time_;
  std::deque<std::pair<TimePoint, FileDescriptor>> stopped_;  // With the time of their SIGCONT.
  std::uint64_t initial_worker_count_ = 0;
};

}  // namespace

void inject_faults(const std::stop_token& stop, const LoadContext& context, FaultCounts& counts) {
  FaultInjector(context, counts).run_schedules(stop);
}

Status check_fault_roles(const LoadContext& context) {
  std::vector<FaultRate> faults = context.options.kill_rates;
  std::ranges::copy(context.options.stop_rates, std::back_inserter(faults));
  if (faults.empty()) return {};
  PAGEPOOL_ASSIGN(Client client, Client::connect(context.server));
  PAGEPOOL_ASSIGN(const std::vector<ServerProcess> processes, fetch_processes(client));
  std::set<std::string> roles;
  for (const ServerProcess& process : processes) roles.insert(process.role);
  if (context.options.uses_library()) roles.insert("attached");
  for (const FaultRate& fault : faults) {
    if (roles.contains(fault.role)) continue;
    return make_error(ErrorCode::kInvalidArgument, "no process has role '{}': expected {}",
                      fault.role, fmt::join(roles, "|"));
  }
  return {};
}

Result<PhaseKiller> PhaseKiller::connect(const ClientOptions& server) {
  PAGEPOOL_ASSIGN(Client client, Client::connect(server));
  PAGEPOOL_ASSIGN(const std::vector<ServerProcess> processes, fetch_processes(client));
  const auto entry = std::ranges::find(processes, "coordinator", &ServerProcess::role);
  // While the coordinator is being replaced, the killer can only poll.
  return PhaseKiller(std::move(client),
                     entry == processes.end() ? FileDescriptor() : open_descendant(entry->pid));
}

bool PhaseKiller::kill_in_phase(const std::stop_token& stop, std::string_view phase,
                                RunState& state, const LocalInstance& instance) {
  ::prctl(PR_SET_TIMERSLACK, 1);
  while (!stop.stop_requested()) {
    send_signal(coordinator_, SIGSTOP);
    if (fetch_status(client_).value_or(PoolStatus()).resize_phase == phase) {
      state.pause_load(state.get_epoch());
      instance.kill_server();
      return true;
    }
    send_signal(coordinator_, SIGCONT);
    sleep_for(std::chrono::microseconds(50));
  }
  return false;
}

}  // namespace pagepool::bench
