#include <liburing.h>
#include <unistd.h>

#include <array>
#include <numeric>
#include <optional>

#include "base/log.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"
#include "platform/io_engine.h"

namespace pagepool {
namespace {

constexpr unsigned kMaxKernelThreadCount = 4;
// With this many, 1,500 attached processes fit the default kernel.pid_max.
constexpr unsigned kMaxApplicationThreadCount = 16;

using ThreadLimits = std::array<unsigned, 2>;  // Of bounded and of unbounded workers.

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
    case IoOperation::kOpenForReads:  // It gets a kernel thread unless the inode is cached.
      ::io_uring_prep_openat(entry, request.descriptor, request.get_name(), kOpenForReadsFlags, 0);
      break;
    case IoOperation::kClose:
      ::io_uring_prep_close(entry, request.descriptor);
      entry->flags |= IOSQE_ASYNC;
      break;
  }
  if (request.may_block) entry->flags |= IOSQE_ASYNC;
}

class Ring {
 public:
  Ring() = default;
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  // Does not wait for the requests in flight.
  ~Ring() {
    if (!is_open()) return;
    ring_.ring_fd = descriptor_.release();
    ::io_uring_queue_exit(&ring_);
  }

  Status open_ring(unsigned queue_depth, unsigned flags, bool is_in_application) {
    if (const int result = ::io_uring_queue_init(queue_depth, &ring_, flags); result < 0) {
      return make_system_error(-result, "cannot create an io_uring with queue_depth={}",
                               queue_depth);
    }
    descriptor_.reset(ring_.ring_fd);
    if (!is_in_application) return {};
    // If this fails, bind_file() does too.
    ::io_uring_register_files(&ring_, std::vector<int>(queue_depth, -1).data(), queue_depth);
    return descriptor_.enable_guard();
  }

  [[nodiscard]] bool is_open() const { return descriptor_.is_valid(); }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get_unverified(); }

  // For the functions of liburing that make no system call.
  io_uring* get_mapping() { return &ring_; }

  // If the descriptor is lost, system calls on the result fail with EBADF.
  io_uring* get_verified() {
    ring_.enter_ring_fd = ring_.ring_fd = descriptor_.get();
    return &ring_;
  }

  // Linux 6 gives a request with IOSQE_ASYNC to an unbounded worker. Their limit is RLIMIT_NPROC as
  // of the thread's first ring. If that is 0, the request neither runs nor is cancelled.
  [[nodiscard]] bool has_zero_thread_limit() {
    const std::optional<ThreadLimits> limits = exchange_thread_limits({});
    return limits && limits->back() == 0;
  }

  // Sets the limits that are not 0, and returns the previous ones.
  std::optional<ThreadLimits> exchange_thread_limits(ThreadLimits limits) {
    if (::io_uring_register_iowq_max_workers(get_verified(), limits.data()) != 0)
      return std::nullopt;
    return limits;
  }

  // A kernel thread would look the descriptor up later, when its number may have been reused.
  void bind_file(io_uring_sqe& entry) {
    const auto index = static_cast<int>(entry.user_data);
    if (::io_uring_register_files_update(get_verified(), index, &entry.fd, 1) == 1) {
      entry.fd = index;
      entry.flags |= IOSQE_FIXED_FILE;
    } else {
      entry.flags &= ~IOSQE_ASYNC;
    }
  }

  // Removes the newest entry, which the kernel must not have taken, and returns its user_data.
  std::uint64_t withdraw_entry() {
    *ring_.sq.ktail = ring_.sq.sqe_head = --ring_.sq.sqe_tail;
    return ring_.sq.sqes[ring_.sq.sqe_tail & *ring_.sq.kring_mask].user_data;
  }

 private:
  io_uring ring_{};
  FileDescriptor descriptor_;
};

class IoUringEngine final : public IoEngine {
 public:
  IoUringEngine(std::uint32_t queue_depth, EngineOwner owner)
      : IoEngine(queue_depth),
        slots_(queue_depth),
        slot_indexes_(queue_depth),
        is_in_application_(owner == EngineOwner::kApplication) {
    std::iota(slot_indexes_.begin(), slot_indexes_.end(), 0);
  }
  IoUringEngine(const IoUringEngine&) = delete;
  IoUringEngine& operator=(const IoUringEngine&) = delete;

  ~IoUringEngine() override {
    if (!ring_.is_open() || ::getpid() != creator_pid_) return;
    restore_thread_limit();
    // A read in flight would overwrite freed memory.
    // The mapping shows completions even if the descriptor is lost or the system call is refused.
    while (::io_uring_cq_ready(ring_.get_mapping()) < in_flight_count_) {
      if (::io_uring_submit_and_wait(ring_.get_verified(), in_flight_count_) < 0) {
        sleep_for(std::chrono::milliseconds(1));
      }
    }
  }

  Status create_ring() {
    PAGEPOOL_TRY(ring_.open_ring(slots_.size(), /*flags=*/0, is_in_application_));
    can_use_kernel_threads_ = !ring_.has_zero_thread_limit();
    return {};
  }

  void submit_requests() override {
    if (!queued_requests_.empty() && std::exchange(should_bypass_ring_, false))
      return perform_queued_requests();
    if (successor_) return submit_to_successor();
    for (; !queued_requests_.empty() && in_flight_count_ < slots_.size(); ++in_flight_count_) {
      const std::uint32_t index = slot_indexes_[in_flight_count_];
      IoRequest& request = slots_[index] = queued_requests_.front();
      queued_requests_.pop_front();
      request.may_block &= can_use_kernel_threads_;
      io_uring_sqe* entry = ::io_uring_get_sqe(ring_.get_mapping());
      prepare_entry(entry, request);
      entry->user_data = index;
      if (is_in_application_ && request.may_block) {
        ring_.bind_file(*entry);
        if (in_flight_count_ >= kMaxApplicationThreadCount) lower_thread_limit();
      }
    }
    submit_entries();
  }

  void reap_completions(std::vector<IoCompletion>& completions) override {
    if (has_switched()) return successor_->reap_completions(completions);
    take_local_completions(completions);
    // An idle ring is not touched, which saves a TLB miss in each step.
    if (in_flight_count_ != 0) reap_ring(completions);
    if (in_flight_count_ < kMaxApplicationThreadCount) restore_thread_limit();
  }

  [[nodiscard]] int get_descriptor() const override {
    return has_switched() ? successor_->get_descriptor() : ring_.get_descriptor();
  }

  void limit_kernel_threads() override {
    if (std::exchange(has_thread_limit_, true)) return;
    // The kernel's version decides which of the two applies to a request with IOSQE_ASYNC.
    ring_.exchange_thread_limits({kMaxKernelThreadCount, kMaxKernelThreadCount});
  }

 private:
  [[nodiscard]] bool has_switched() const { return successor_ && in_flight_count_ == 0; }

  // The application's own rings in this thread share the limit, so it applies only while needed.
  void lower_thread_limit() {
    if (original_thread_limits_) return;
    ThreadLimits original = ring_.exchange_thread_limits({}).value_or(ThreadLimits{});
    ThreadLimits lowered{};
    for (std::size_t index = 0; index < original.size(); ++index) {
      if (original[index] > kMaxApplicationThreadCount) {
        lowered[index] = kMaxApplicationThreadCount;
      } else {
        original[index] = 0;
      }
    }
    ring_.exchange_thread_limits(lowered);
    original_thread_limits_ = original;
  }

  void restore_thread_limit() {
    if (const auto limits = std::exchange(original_thread_limits_, std::nullopt))
      ring_.exchange_thread_limits(*limits);
  }

  // Linux AIO needs no thread of the process. Only engines that write switch, and their callers get
  // the descriptor anew for each sleep.
  void create_successor() {
    auto engine = create_aio_engine(slots_.size());
    if (!engine) return;
    successor_ = std::move(*engine);
    log_warning("io_uring cannot start a thread; this process uses Linux AIO for its writes");
  }

  void submit_to_successor() {
    if (!has_switched()) return submit_entries();
    for (const IoRequest& request : std::exchange(queued_requests_, {}))
      successor_->enqueue_request(request);
    successor_->submit_requests();
  }

  void submit_entries() {
    if (::io_uring_sq_ready(ring_.get_mapping()) == 0) return;
    ::io_uring_submit(ring_.get_verified());
    // In a server, entries that the kernel cannot take now stay in the ring for the next call.
    while (is_in_application_ && ::io_uring_sq_ready(ring_.get_mapping()) != 0) {
      const std::uint64_t index = ring_.withdraw_entry();
      add_local_completion(perform_request(slots_[index]));
      free_slot(index);
    }
  }

  // The kernel could not create a thread for `request`. Returns true if it is to be queued again.
  // In an application, only the caller can verify the descriptor again.
  bool handle_cancellation(IoRequest& request, IoCompletion& completion) {
    should_bypass_ring_ = is_in_application_;
    if (is_in_application_) return false;
    if (request.is_open_or_close()) {
      completion = perform_request(request);
      return false;
    }
    if (request.operation != IoOperation::kRead) {
      // If a thread can start, the error may be the file system's, and a repetition would hide it.
      if (!successor_ && !start_thread([] {})) create_successor();
      return successor_ != nullptr;
    }
    // Without IOSQE_ASYNC, a read needs a thread only if it cannot start without a wait.
    if (!std::exchange(request.may_block, false)) completion = perform_request(request);
    return completion.result == -ECANCELED;
  }

  void reap_ring(std::vector<IoCompletion>& completions) {
    for (io_uring_cqe* entry = nullptr; ::io_uring_peek_cqe(ring_.get_mapping(), &entry) == 0;) {
      IoRequest& request = slots_[entry->user_data];
      IoCompletion completion{.tag = request.tag, .result = entry->res};
      if (entry->res == -ECANCELED && handle_cancellation(request, completion)) {
        enqueue_request(request);
      } else {
        completions.push_back(completion);
      }
      free_slot(entry->user_data);
      ::io_uring_cqe_seen(ring_.get_mapping(), entry);
    }
  }

  void free_slot(std::uint32_t index) { slot_indexes_[--in_flight_count_] = index; }

  std::vector<IoRequest> slots_;
  std::vector<std::uint32_t> slot_indexes_;  // Those from in_flight_count_ on are unused.
  Ring ring_;
  std::unique_ptr<IoEngine> successor_;  // Takes all requests once the ring is idle.
  std::uint32_t in_flight_count_ = 0;
  bool is_in_application_;
  bool should_bypass_ring_ = false;  // For one submission, which repeats cancelled requests.
  bool has_thread_limit_ = false;
  std::optional<ThreadLimits> original_thread_limits_;  // While an application's are lowered.
  bool can_use_kernel_threads_ = true;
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
