// The parts of platform/ that only attached processes use. A simulated process closes only the
// descriptors that it owns, so no guard is ever enabled.

#include "platform/file_descriptor.h"
#include "platform/io_engine.h"

namespace pagepool {

// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
Status FileDescriptor::enable_guard() { return {}; }

bool DescriptorGuard::verify_descriptor(int /*descriptor*/) const { return !is_lost(); }

std::unique_ptr<IoEngine> create_application_io_engine(IoBackend backend,
                                                       std::uint32_t queue_depth) {
  return std::move(*create_io_engine(backend, queue_depth));
}

}  // namespace pagepool
