#include <liburing.h>
#include <unistd.h>

#include <array>
#include <numeric>

#include "platform/clock.h"
#include "platform/file_descriptor.h"
#include "platform/io_engine.h"

namespace pagepool {
namespace {

constexpr unsigned kMaxKernelThreadCount = 4;

void prepare_entry(io_uring_sqe* entry, const IoRequest& request) {
  const auto size_bytes = static_cast<unsigned>(request.buffer.size());
  switch (request.operation) {
    case IoOperation::kRead:
      ::io_uring_prep_read(entry, request.descriptor, request.buffer.data(), size_bytes,
                           request.offset_bytes);
      break;
    case IoOperation::kWrite:
    case IoOperation::kDurableWrite:
      ::io_uring_prep_write(entry, request.descriptor, request.buffer.data(), size_bytes,
                            request.offset_bytes);
      if (request.operation == IoOperation::kDurableWrite) entry->rw_flags = RWF_DSYNC;
      break;
    case IoOperation::kSyncData:
      ::io_uring_prep_fsync(entry, request.descriptor, IORING_FSYNC_DATASYNC);
      break;
  }
  if (request.is_device_busy) entry->flags |= IOSQE_ASYNC;
}

class IoUringEngine final : public IoEngine {
 public:
  IoUringEngine(std::uint32_t queue_depth, EngineOwner owner)
      : IoEngine(queue_depth),
        requests_(queue_depth),
        request_indexes_(queue_depth),
        is_in_application_(owner == EngineOwner::kApplication) {
    std::iota(request_indexes_.begin(), request_indexes_.end(), 0);
  }
  IoUringEngine(const IoUringEngine&) = delete;
  IoUringEngine& operator=(const IoUringEngine&) = delete;

  ~IoUringEngine() override {
    if (!descriptor_.is_valid()) return;
    verify_descriptor();
    // Closing a ring does not wait, and a read in flight would overwrite freed memory. The ring's
    // mapping shows completions even if the descriptor is lost or the system call is refused.
    while (::getpid() == creator_pid_ && ::io_uring_cq_ready(&ring_) < in_flight_count_) {
      if (::io_uring_submit_and_wait(&ring_, in_flight_count_) < 0) {
        sleep_for(std::chrono::milliseconds(1));
      }
    }
    ring_.ring_fd = descriptor_.release();
    ::io_uring_queue_exit(&ring_);
  }

  Status create_ring() {
    const auto queue_depth = static_cast<unsigned>(requests_.size());
    if (const int result = ::io_uring_queue_init(queue_depth, &ring_, /*flags=*/0); result < 0) {
      return make_system_error(-result, "cannot create an io_uring with queue_depth={}",
                               queue_depth);
    }
    descriptor_.reset(ring_.ring_fd);
    if (!is_in_application_) return {};
    // If this fails, bind_file() does too.
    ::io_uring_register_files(&ring_, std::vector<int>(queue_depth, -1).data(), queue_depth);
    return descriptor_.enable_guard();
  }

  void submit_requests() override {
    if (queued_requests_.empty() && ::io_uring_sq_ready(&ring_) == 0) return;
    if (std::exchange(should_bypass_ring_, false)) return perform_queued_requests();
    verify_descriptor();
    for (; !queued_requests_.empty() && in_flight_count_ < requests_.size(); ++in_flight_count_) {
      const std::uint32_t index = request_indexes_[in_flight_count_];
      const IoRequest& request = requests_[index] = queued_requests_.front();
      queued_requests_.pop_front();
      io_uring_sqe* entry = ::io_uring_get_sqe(&ring_);
      prepare_entry(entry, request);
      entry->user_data = index;
      if (is_in_application_ && request.is_device_busy) bind_file(*entry);
    }
    ::io_uring_submit(&ring_);
    // In a server, entries that the kernel cannot take now stay in the ring for the next call.
    if (is_in_application_) perform_refused_requests();
  }

  void reap_completions(std::vector<IoCompletion>& completions) override {
    take_local_completions(completions);
    // An idle ring is not touched, which saves a TLB miss in each step.
    for (io_uring_cqe* entry = nullptr;
         in_flight_count_ != 0 && ::io_uring_peek_cqe(&ring_, &entry) == 0;) {
      IoRequest& request = requests_[entry->user_data];
      // The kernel could not create a thread. Only the caller can repeat a write or sync safely, or
      // verify a descriptor of an application again.
      const bool is_cancelled = entry->res == -ECANCELED;
      should_bypass_ring_ |= is_cancelled && is_in_application_;
      if (is_cancelled && !is_in_application_ && request.operation == IoOperation::kRead) {
        request.is_device_busy = false;
        enqueue_request(request);
      } else {
        completions.push_back({.tag = request.tag, .result = entry->res});
      }
      request_indexes_[--in_flight_count_] = entry->user_data;
      ::io_uring_cqe_seen(&ring_, entry);
    }
  }

  [[nodiscard]] int get_descriptor() const override { return descriptor_.get_unverified(); }

  void limit_kernel_threads() override {
    if (std::exchange(has_thread_limit_, true)) return;
    // The kernel's version decides which of the two applies to a request with IOSQE_ASYNC.
    std::array<unsigned, 2> limits = {kMaxKernelThreadCount, kMaxKernelThreadCount};
    ::io_uring_register_iowq_max_workers(&ring_, limits.data());
  }

 private:
  // If the descriptor is lost, system calls on `ring_` then fail with EBADF.
  void verify_descriptor() { ring_.enter_ring_fd = ring_.ring_fd = descriptor_.get(); }

  // A kernel thread would look the descriptor up later, when its number may have been reused.
  void bind_file(io_uring_sqe& entry) {
    const auto index = static_cast<int>(entry.user_data);
    if (::io_uring_register_files_update(&ring_, index, &entry.fd, 1) == 1) {
      entry.fd = index;
      entry.flags |= IOSQE_FIXED_FILE;
    } else {
      entry.flags &= ~IOSQE_ASYNC;
    }
  }

  // Removes the entries that the kernel has not taken, which are the newest ones.
  void perform_refused_requests() {
    const unsigned refused_count = ::io_uring_sq_ready(&ring_);
    ring_.sq.sqe_tail -= refused_count;
    *ring_.sq.ktail = ring_.sq.sqe_head = ring_.sq.sqe_tail;
    in_flight_count_ -= refused_count;
    for (const std::uint32_t index :
         std::span(request_indexes_).subspan(in_flight_count_, refused_count)) {
      add_local_completion(perform_request(requests_[index]));
    }
  }

  io_uring ring_{};
  FileDescriptor descriptor_;  // Invalid until the ring exists.
  std::vector<IoRequest> requests_;
  std::vector<std::uint32_t> request_indexes_;  // Those from in_flight_count_ on are unused.
  std::uint32_t in_flight_count_ = 0;
  bool is_in_application_;
  bool should_bypass_ring_ = false;  // For one submission, which repeats cancelled requests.
  bool has_thread_limit_ = false;
  pid_t creator_pid_ = ::getpid();
};

}  // namespace

Result<std::unique_ptr<IoEngine>> create_io_uring_engine(std::uint32_t queue_depth,
                                                         EngineOwner owner) {
  auto engine = std::make_unique<IoUringEngine>(queue_depth, owner);
  PAGEPOOL_TRY(engine->create_ring());
  return engine;
}

}  // namespace pagepool
