// What only attached processes use. A simulated process closes only the
// descriptors that it owns, so no guard is ever enabled.

#include "library/process_local.h"
#include "library/server_library.h"
#include "platform/file_descriptor.h"
#include "platform/io_engine.h"
#include "simulation/scheduler.h"
#include "supervisor/installed_library.h"

namespace pagepool {

// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
Status FileDescriptor::enable_guard() { return {}; }

bool DescriptorGuard::verify_descriptor(int /*descriptor*/) const { return !is_lost(); }

void DescriptorGuard::verify_all_descriptors() {}

std::unique_ptr<IoEngine> create_application_io_engine(IoBackend backend, QueueDepth queue_depth) {
  return std::move(*create_io_engine(backend, queue_depth));
}

// Every simulated process has the same layout.
FileDescriptor open_installed_library() { return {}; }

int library::register_fork_handlers() { return 0; }

Result<const library::Implementation*> library::load_server_library(int /*socket*/,
                                                                    int /*descriptor*/) {
  std::abort();
}

// No simulated application forks.
library::ProcessIdentity::ProcessIdentity() {
  static std::atomic<std::uint64_t> constant_epoch = 0;
  current_epoch_ = &constant_epoch;
}

std::atomic<void*>& library::get_process_variable(std::atomic<void*>& variable) {
  static std::map<std::pair<int, const void*>, std::atomic<void*>> copies;
  return copies[{simulation::get_scheduler().get_current_process().pid, &variable}];
}

}  // namespace pagepool
