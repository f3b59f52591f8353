#include "platform/io_engine.h"

#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>

#include "base/log.h"

namespace pagepool {
namespace {

bool is_io_uring_disabled = false;

class SynchronousEngine final : public IoEngine {
 public:
  using IoEngine::IoEngine;

  void submit_requests() override { perform_queued_requests(); }
  void reap_completions(std::vector<IoCompletion>& completions) override {
    take_local_completions(completions);
  }
  [[nodiscard]] int get_descriptor() const override { return -1; }
};

ssize_t call_kernel(const IoRequest& request) {
  const iovec segment{.iov_base = request.buffer.data(), .iov_len = request.buffer.size()};
  const auto offset_bytes = static_cast<off_t>(request.offset_bytes);
  if (request.operation == IoOperation::kSyncData) return ::fdatasync(request.descriptor);
  if (request.operation == IoOperation::kClose) return ::close(request.descriptor);
  if (request.operation == IoOperation::kOpenForReads)
    return ::openat(request.descriptor, request.get_name(), kOpenForReadsFlags);
  if (request.operation == IoOperation::kRead) {
    return ::pread(request.descriptor, segment.iov_base, segment.iov_len, offset_bytes);
  }
  return ::pwritev2(request.descriptor, &segment, 1, offset_bytes,
                    request.operation == IoOperation::kDurableWrite ? RWF_DSYNC : 0);
}

}  // namespace

IoCompletion perform_request(const IoRequest& request) {
  ssize_t result = 0;
  do {  // Only the caller can repeat a write or sync safely.
    result = call_kernel(request);
  } while (result < 0 && errno == EINTR && request.operation == IoOperation::kRead);
  return {.tag = request.tag, .result = result < 0 ? -errno : result};
}

void IoEngine::perform_queued_requests() {
  for (; !queued_requests_.empty(); queued_requests_.pop_front()) {
    add_local_completion(perform_request(queued_requests_.front()));
  }
}

void disable_io_uring() { is_io_uring_disabled = true; }

Result<std::unique_ptr<IoEngine>> create_io_engine(IoBackend backend, QueueDepth queue_depth) {
  if (backend != IoBackend::kAio && !is_io_uring_disabled) {
    auto engine = create_io_uring_engine(queue_depth.max_count);
    if (engine ||
        (backend == IoBackend::kIoUring && engine.error().code != ErrorCode::kResourceExhausted)) {
      return engine;
    }
  }
  auto engine = create_aio_engine(queue_depth);
  if (engine) return engine;
  log_warning("{}; this process uses threads for disk I/O instead", engine.error().message);
  return create_thread_pool_engine();
}

std::unique_ptr<IoEngine> create_application_io_engine(IoBackend backend, QueueDepth queue_depth) {
  if (backend != IoBackend::kAio) {
    auto engine = create_io_uring_engine(queue_depth.max_count, EngineOwner::kApplication);
    if (engine) return std::move(*engine);
  }
  auto engine = create_aio_engine(queue_depth, EngineOwner::kApplication);
  if (engine) return std::move(*engine);
  return std::make_unique<SynchronousEngine>(queue_depth.max_count);
}

}  // namespace pagepool
