#pragma once

#include <fcntl.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/result.h"
#include "platform/clock.h"

namespace pagepool {

// kAuto selects io_uring, or Linux AIO in a process that cannot create a ring.
enum class IoBackend : std::uint8_t { kAuto, kIoUring, kAio };

// The engine of an application starts no thread, guards its descriptors, and uses the number of a
// request's descriptor only during submit_requests().
enum class EngineOwner : std::uint8_t { kServer, kApplication };

struct QueueDepth {
  QueueDepth(std::uint32_t count)
      : QueueDepth(count, count) {}  // NOLINT(google-explicit-constructor)
  QueueDepth(std::uint32_t reserved, std::uint32_t max)
      : reserved_count(reserved), max_count(max) {}

  std::uint32_t reserved_count;  // Linux AIO takes this much of fs.aio-max-nr.
  std::uint32_t max_count;       // Requests in flight, as far as the kernel accepts them.
};

enum class IoOperation : std::uint8_t {
  kRead,
  kWrite,
  kDurableWrite,
  kSyncData,
  // These two are only for a server. Linux AIO performs them during the submission.
  kOpenForReads,  // The descriptor is a directory, and the buffer a name that a null byte follows.
  kClose,
};

inline constexpr int kOpenForReadsFlags = O_RDONLY | O_DIRECT | O_CLOEXEC;

// The descriptor and the buffer must stay valid until the request completes.
struct IoRequest {
  [[nodiscard]] bool is_open_or_close() const {
    return operation == IoOperation::kOpenForReads || operation == IoOperation::kClose;
  }
  [[nodiscard]] const char* get_name() const { return reinterpret_cast<char*>(buffer.data()); }

  IoOperation operation;
  int descriptor;
  std::uint64_t offset_bytes;
  std::span<std::byte> buffer;
  std::uint64_t tag;
  // Submission blocks on a full device queue, and on file system metadata. With this, io_uring
  // leaves it to a kernel thread, at the cost of a context switch. Linux AIO has no such option.
  bool may_block = false;
};

struct IoCompletion {
  // Returns 0 if all of `expected_bytes` were transferred, and otherwise an errno value.
  [[nodiscard]] int get_errno(std::size_t expected_bytes) const {
    if (result < 0) return static_cast<int>(-result);
    return static_cast<std::size_t>(result) == expected_bytes ? 0 : EIO;
  }

  std::uint64_t tag;
  std::int64_t result;  // A byte count or a new descriptor, or a negated errno value.
};

// Asynchronous file I/O for one thread. A child of fork() may only destroy an inherited engine.
// In the creating process, destruction waits for the requests in flight.
class IoEngine {
 public:
  IoEngine() = default;
  explicit IoEngine(std::uint32_t queue_depth) { local_completions_.reserve(queue_depth); }
  virtual ~IoEngine() = default;

  // Queues `request` in this process. There is no limit on queued requests.
  void enqueue_request(const IoRequest& request) {
    queued_requests_.push_back(request);
    if (request.operation == IoOperation::kWrite || request.operation == IoOperation::kDurableWrite)
      written_bytes_ += request.buffer.size();
  }
  // Returns the size of the writes that were enqueued since the previous call.
  [[nodiscard]] std::uint64_t take_written_bytes() { return std::exchange(written_bytes_, 0); }

  [[nodiscard]] bool has_queued_requests() const { return !queued_requests_.empty(); }

  // Passes queued requests to the kernel, up to the queue depth. Call it before each sleep. It
  // performs a request synchronously if the kernel refuses to queue it.
  virtual void submit_requests() = 0;

  // Replaces the contents of `completions` with the requests that have ended. Does not block.
  virtual void reap_completions(std::vector<IoCompletion>& completions) = 0;

  // Returns a descriptor that is readable while completions are waiting to be reaped. In an
  // application it ignores local completions, and is -1 if all completions are local.
  [[nodiscard]] virtual int get_descriptor() const = 0;

  // A local completion is that of a request that the kernel did not queue. Up to the queue depth,
  // adding one does not allocate.
  void add_local_completion(IoCompletion completion) { local_completions_.push_back(completion); }
  [[nodiscard]] bool has_local_completions() const { return !local_completions_.empty(); }

  // Lets requests with `may_block` share a few kernel threads instead of taking one each. This
  // also limits every other io_uring of the calling thread.
  virtual void limit_kernel_threads() {}

 protected:
  void perform_queued_requests();
  void take_local_completions(std::vector<IoCompletion>& completions) {
    completions = local_completions_;
    local_completions_.clear();
  }

  std::deque<IoRequest> queued_requests_;

 private:
  std::vector<IoCompletion> local_completions_;
  std::uint64_t written_bytes_ = 0;
};

// Performs `request` with one blocking system call.
[[nodiscard]] IoCompletion perform_request(const IoRequest& request);

// Returns the first engine that the process can create, starting at `backend`: io_uring, Linux AIO
// or a thread pool. Fails instead if `backend` is kIoUring and io_uring is disabled.
Result<std::unique_ptr<IoEngine>> create_io_engine(IoBackend backend, QueueDepth queue_depth);
// Makes later calls of create_io_engine() in this process start at Linux AIO.
void disable_io_uring();
// As create_io_engine() for an attached process, whose last choice is synchronous calls.
[[nodiscard]] std::unique_ptr<IoEngine> create_application_io_engine(IoBackend backend,
                                                                     QueueDepth queue_depth);

Result<std::unique_ptr<IoEngine>> create_io_uring_engine(std::uint32_t queue_depth,
                                                         EngineOwner owner = EngineOwner::kServer);
Result<std::unique_ptr<IoEngine>> create_aio_engine(QueueDepth queue_depth,
                                                    EngineOwner owner = EngineOwner::kServer);
Result<std::unique_ptr<IoEngine>> create_thread_pool_engine();

}  // namespace pagepool
