#include "supervisor/core_dumps.h"

#include "base/log.h"

namespace pagepool {
namespace {

// Bounds the processes and the memory that a crash loop accumulates.
constexpr std::size_t kMaxDumpCount = 8;
// Bounds the delay of a resize or a forced checkpoint that needs a service's lock.
constexpr Duration kMaxServiceDumpDuration = std::chrono::seconds(60);

}  // namespace

void CoreDumps::add_process(int pid, Role role) {
  log_warning("{} {} is dumping core and is replaced", get_role_name(role), pid);
  dumps_.push_back({pid, role, get_time()});
}

void CoreDumps::check_dumps() {
  std::erase_if(dumps_, [this](const Dump& dump) {
    return dump.is_killed || processes_.find_child(dump.pid) == nullptr;
  });
  if (dumps_.empty()) return fence_.reset();
  const bool is_request_overdue = has_overdue_request();
  for (std::size_t index = 0; index < dumps_.size(); ++index) {
    Dump& dump = dumps_[index];
    std::string reason;
    if (index >= kMaxDumpCount) {
      reason = fmt::format("{} earlier dumps are in progress", kMaxDumpCount);
    } else if (dump.role != Role::kWorker && is_request_overdue) {
      reason = "a request may be waiting for its file locks";
    } else if (dump.role != Role::kWorker &&
               get_time() - dump.start_time >= kMaxServiceDumpDuration) {
      reason = fmt::format("it has kept its file locks for {}",
                           format_duration(kMaxServiceDumpDuration));
    } else {
      continue;
    }
    dump.is_killed = true;
    send_kill_signal(dump.pid);  // After kill_child(), the exit would not be reported as a crash.
    log_warning("killed {} {}, which truncates its core dump: {}", get_role_name(dump.role),
                dump.pid, reason);
  }
}

bool CoreDumps::has_overdue_request() {
  if (!fence_ || fence_->is_complete()) {
    fence_.emplace(shared_, waker_).add_volume_operations(shared_, waker_);
    fence_time_ = get_time();
  }
  return get_time() - fence_time_ >= shared_.get_config().stall_timeout;
}

}  // namespace pagepool
