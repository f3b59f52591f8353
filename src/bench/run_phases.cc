#include "bench/run_phases.h"

#include <sys/wait.h>

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "bench/interrupt.h"
#include "bench/library_driver.h"
#include "bench/monitor.h"
#include "bench/resize_schedule.h"
#include "bench/restart_schedule.h"
#include "bench/socket_driver.h"
#include "client/control.h"

namespace pagepool::bench {
namespace {

class PhaseRunner {
 public:
  PhaseRunner(const LoadContext& context, LocalInstance& instance, RunResult& result)
      : context_(context),
        options_(context.options),
        instance_(instance),
        result_(result),
        control_(context, instance, result) {}

  Status run_all(const Trace& trace) {
    const std::uint32_t page_count = context_.checker.get_data_set().page_count;
    if (options_.verified_record_path.empty()) {
      if (options_.has_own_instance()) PAGEPOOL_TRY(wait_for_population());
      if (!options_.skips_preload) PAGEPOOL_TRY(preload_pages(page_count));
      const Status status = trace.page_count > 0 ? replay_trace(trace) : run_load();
      stop_load();
      PAGEPOOL_TRY(status);
      if (options_.skips_read_back) return {};
    }
    return control_.transfer_range("read-back", LoadPurpose::kVerification, Operation::kRead,
                                   page_count);
  }

 private:
  // The population of a large pool would distort the control.
  Status wait_for_population() {
    while (true) {
      PAGEPOOL_ASSIGN(const PoolStatus status, fetch_status(context_.server));
      if (status.unpopulated_bytes == 0) return {};
      PAGEPOOL_TRY(check_interrupt());
      sleep_for(kSampleInterval);
    }
  }

  Status preload_pages(std::uint32_t page_count) {
    if (instance_.is_reused()) return {};  // Its checkpoints stay in their steady state.
    const TimePoint start_time = get_time();
    PAGEPOOL_TRY(control_.transfer_range("preload", LoadPurpose::kPreparation, Operation::kWrite,
                                         page_count));
    if (options_.has_own_instance()) {  // The preload's checkpoint would distort the control.
      PAGEPOOL_TRY(run_long_command(context_.server, {"POOL.CHECKPOINT"}, std::chrono::seconds(1),
                                    [](const auto&) { return check_interrupt().has_value(); }));
    }
    result_.preload_duration = get_time() - start_time;
    return {};
  }

  void start_monitor() {
    result_.start_time = get_time();
    result_.start_unix_time = get_unix_time();
    monitor_.emplace(context_, result_.timeline);
    context_.state.resume_load();
  }

  static Status run_phase(std::string_view name, TimeRange& range,
                          const std::function<Status()>& body) {
    log_info("{} phase", name);
    range.start = get_time();
    Status status = body();
    range.end = get_time();
    return status;
  }

  Status replay_trace(const Trace& trace) {
    if (options_.has_own_instance()) PAGEPOOL_TRY(instance_.restart_with_empty_pool());
    start_monitor();
    return run_phase("replay", result_.measurement, [&] {
      Status status =
          transfer_pages(context_, LoadPurpose::kMeasurement, Operation::kRead, trace.page_numbers);
      stop_load();  // The phase includes the last status sample.
      return status;
    });
  }

  Status start_attached_processes() {
    PAGEPOOL_ASSIGN(client_parent_pid_, start_library_load(context_));
    const std::uint64_t process_count = options_.get_client_count() + options_.bulk.client_count +
                                        options_.idle_process_count + options_.pin_holder_count;
    log_info("attaching {} processes", process_count);
    while (context_.state.get_count(Counter::kReadyProcesses) < process_count) {
      PAGEPOOL_TRY(control_.wait_for(kSampleInterval));
    }
    return {};
  }

  Status run_load() {
    if (options_.uses_library()) PAGEPOOL_TRY(start_attached_processes());
    load_threads_ = start_socket_load(context_);
    start_monitor();
    PAGEPOOL_TRY(control_.wait_for(options_.warmup_duration));
    const Duration control_duration = options_.get_control_duration();
    if (control_duration > Duration::zero()) {
      PAGEPOOL_TRY(run_phase("control", result_.controls.emplace_back(),
                             [&] { return control_.wait_for(control_duration); }));
      // No sample may belong to both phases.
      PAGEPOOL_TRY(control_.wait_for(2 * kSampleInterval));
    }
    const std::jthread fault_thread(inject_faults, std::cref(context_),
                                    std::ref(result_.fault_counts));
    return run_phase("measurement", result_.measurement, [&] {
      if (options_.restart_count > 0)
        return run_restart_schedule(context_, control_, instance_, result_);
      return options_.resize_count > 0 ? run_resize_schedule(context_, control_, instance_, result_)
                                       : control_.wait_for(options_.duration);
    });
  }

  void stop_load() {
    context_.state.request_stop();
    load_threads_.clear();
    int wait_status = 0;
    if (client_parent_pid_ != 0) ::waitpid(std::exchange(client_parent_pid_, 0), &wait_status, 0);
    // A SIGTERM to the process group ends that process too.
    const bool is_interrupted =
        WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGTERM && !check_interrupt();
    if (wait_status != 0 && !is_interrupted) {
      context_.state.report_failure("the parent of the attached processes was killed");
    }
    monitor_.reset();
  }

  const LoadContext& context_;
  const BenchOptions& options_;
  LocalInstance& instance_;
  RunResult& result_;
  RunControl control_;
  std::optional<Monitor> monitor_;
  std::vector<std::jthread> load_threads_;
  int client_parent_pid_ = 0;
};

}  // namespace

Status run_phases(const LoadContext& context, LocalInstance& instance, const Trace& trace,
                  RunResult& result) {
  return PhaseRunner(context, instance, result).run_all(trace);
}

}  // namespace pagepool::bench
