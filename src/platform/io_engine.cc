#include "platform/io_engine.h"

namespace pagepool {

Result<std::unique_ptr<IoEngine>> create_io_engine(IoBackend backend, std::uint32_t queue_depth) {
  if (backend != IoBackend::kAio) {
    auto engine = create_io_uring_engine(queue_depth);
    if (engine || backend == IoBackend::kIoUring) return engine;
  }
  return create_aio_engine(queue_depth);
}

}  // namespace pagepool
