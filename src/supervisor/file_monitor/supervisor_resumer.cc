#include "supervisor/file_monitor/supervisor_resumer.h"

#include <csignal>
#include <utility>

#include "base/log.h"
#include "supervisor/thread_sample.h"

namespace pagepool {

void SupervisorResumer::check_supervisor(Duration interval) {
  const int pid = shared_.get_config().supervisor_pid;
  if (!is_stopped_by_signal(pid)) return;
  const Duration cpu_time = sample_thread(pid).cpu_time;
  const bool has_run = std::exchange(cpu_time_, cpu_time) != cpu_time;
  stopped_duration_ = has_run ? Duration::zero() : stopped_duration_ + interval;
  if (stopped_duration_ < shared_.get_config().stall_timeout) return;
  shared_.header->supervisor_resume_time.store(get_time());
  ::kill(pid, SIGCONT);
  log_warning("resumed supervisor {}: it alone was stopped for {}", pid,
              format_duration(std::exchange(stopped_duration_, {})));
}

}  // namespace pagepool
