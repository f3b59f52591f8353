#include "bench/library_driver.h"

#include <sys/wait.h>

#include <csignal>
#include <map>

#include "bench/attached_client.h"
#include "bench/distributions.h"
#include "supervisor/fork_process.h"

namespace pagepool::bench {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(5);

class ClientParent {
 public:
  explicit ClientParent(const LoadContext& context)
      : context_(context), state_(context.state), engine_(context.options.seed) {}

  Status run_clients() {
    const BenchOptions& options = context_.options;
    TimePoint next_exit_time = get_time();
    while (!state_.is_stopping()) {
      reap_children();
      if (state_.is_paused()) next_exit_time = get_time() + kPollInterval;
      while (options.exit_rate > 0 && next_exit_time <= get_time()) {
        request_exit();
        next_exit_time += from_seconds(1.0 / options.exit_rate);
      }
      if (!state_.is_paused() || state_.get_epoch() == 0) {
        PAGEPOOL_TRY(fork_children(ChildKind::kBusy, options.get_client_count()));
        PAGEPOOL_TRY(fork_children(ChildKind::kBulk, options.bulk.client_count));
        PAGEPOOL_TRY(fork_children(ChildKind::kIdle, options.idle_process_count));
        PAGEPOOL_TRY(fork_children(ChildKind::kPinHolder, options.pin_holder_count));
      }
      sleep_for(kPollInterval);
    }
    return wait_for_children();
  }

 private:
  Status fork_children(ChildKind kind, std::uint64_t count) {
    while (pids_[kind].size() < count) {
      const std::uint64_t fork_index = state_.get_count(Counter::kForks);
      const auto run_child = [&] {
        run_attached_client(context_, fork_index, kind);
        return Status();
      };
      PAGEPOOL_ASSIGN(const int pid, fork_process({"bench_client", {}, run_child}, STDERR_FILENO));
      pids_[kind].push_back(pid);
      state_.add_count(Counter::kForks);
    }
    return {};
  }

  void request_exit() {
    std::vector<int>& busy_pids = pids_[ChildKind::kBusy];
    if (busy_pids.empty()) return;
    const int pid = busy_pids[engine_() % busy_pids.size()];
    ::kill(pid, SIGTERM);
    std::erase(busy_pids, pid);
    pids_[ChildKind::kExiting].push_back(pid);
  }

  // Returns false if no child is left.
  bool reap_children() {
    int wait_status = 0;
    int pid = 0;
    while ((pid = ::waitpid(-1, &wait_status, WNOHANG)) > 0) {
      for (auto& [kind, pids] : pids_) std::erase(pids, pid);
      const int signal_number = WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : 0;
      if (signal_number == SIGKILL) {
        state_.add_count(Counter::kKilledProcesses);
      } else if (wait_status != 0 && signal_number != SIGTERM) {
        state_.report_failure(fmt::format("attached process {} ended with signal {}, exit code {}",
                                          pid, signal_number, WEXITSTATUS(wait_status)));
      }
    }
    return pid == 0;
  }

  Status wait_for_children() {
    const TimePoint deadline = get_time() + context_.options.request_timeout;
    while (reap_children()) {
      if (get_time() > deadline) {
        return make_error(ErrorCode::kTimeout,
                          "a library call did not return within --request-timeout {}",
                          format_duration(context_.options.request_timeout));
      }
      sleep_for(kPollInterval);
    }
    return {};
  }

  const LoadContext& context_;
  RunState& state_;
  RandomEngine engine_;
  std::map<ChildKind, std::vector<int>> pids_;
};

}  // namespace

Result<int> start_library_load(const LoadContext& context) {
  const auto run_parent = [&] {
    if (const Status status = ClientParent(context).run_clients(); !status) {
      context.state.report_failure(status.error().message);
      context.state.request_stop();
    }
    return Status();
  };
  return fork_process({"bench_parent", {}, run_parent}, STDERR_FILENO);
}

}  // namespace pagepool::bench
