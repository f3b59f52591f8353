#include <liburing.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "platform/aligned_buffer.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"
#include "platform/io_engine.h"

namespace pagepool {
namespace {

constexpr unsigned kMaxKernelThreadCount = 4;
// A disk that is faster than this has no queue that would hide the delay of a poll.
constexpr Duration kMinPolledDuration = std::chrono::milliseconds(1);
constexpr Duration kMaxExpectedDuration = std::chrono::milliseconds(50);
constexpr Duration kMinPollDelay = std::chrono::microseconds(400);
constexpr Duration kMaxPollDelay = std::chrono::milliseconds(50);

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

class Ring {
 public:
  Ring() = default;
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring() { close_ring(); }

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

  // Does not wait for the requests in flight.
  void close_ring() {
    if (!is_open()) return;
    ring_.ring_fd = descriptor_.release();
    ::io_uring_queue_exit(&ring_);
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

// A completion in the main ring wakes this thread from the CPU that handles the disk's interrupt.
// Those wake-ups can saturate that CPU, so a read that will wait in a long queue uses the polled
// ring, which wakes nobody. See journal/disk-delays.md.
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
    if (!main_ring_.is_open() || ::getpid() != creator_pid_) return;
    // A read in flight would overwrite freed memory.
    while (polled_count_ != 0 && ::io_uring_cq_ready(polled_ring_.get_mapping()) < polled_count_) {
      check_poll_result(::io_uring_submit_and_wait(polled_ring_.get_verified(), polled_count_));
    }
    // This mapping shows completions even if the descriptor is lost or the system call is refused.
    const std::uint32_t main_count = in_flight_count_ - polled_count_;
    while (::io_uring_cq_ready(main_ring_.get_mapping()) < main_count) {
      if (::io_uring_submit_and_wait(main_ring_.get_verified(), main_count) < 0) {
        sleep_for(std::chrono::milliseconds(1));
      }
    }
  }

  Status create_ring() {
    return main_ring_.open_ring(slots_.size(), /*flags=*/0, is_in_application_);
  }

  void submit_requests() override {
    if (!queued_requests_.empty()) {
      if (std::exchange(should_bypass_ring_, false)) return perform_queued_requests();
      last_submit_time_ = get_time();
    }
    for (; !queued_requests_.empty() && in_flight_count_ < slots_.size(); ++in_flight_count_) {
      const std::uint32_t index = slot_indexes_[in_flight_count_];
      IoRequest request = queued_requests_.front();
      queued_requests_.pop_front();
      Slot& slot = slots_[index] = {request, last_submit_time_, prepare_polled_read(request)};
      if (slot.is_polled()) {
        request.buffer = slot.polled_buffer->get_bytes();
        ++polled_count_;
      }
      Ring& ring = slot.is_polled() ? polled_ring_ : main_ring_;
      io_uring_sqe* entry = ::io_uring_get_sqe(ring.get_mapping());
      prepare_entry(entry, request);
      entry->user_data = index;
      if (is_in_application_ && request.is_device_busy) ring.bind_file(*entry);
    }
    submit_entries(main_ring_);
    if (polled_count_ != 0) submit_entries(polled_ring_);
  }

  void reap_completions(std::vector<IoCompletion>& completions) override {
    if (polled_count_ != 0) check_poll_result(::io_uring_get_events(polled_ring_.get_verified()));
    take_local_completions(completions);
    // An idle ring is not touched, which saves a TLB miss in each step.
    if (in_flight_count_ != polled_count_) reap_ring(main_ring_, completions);
    if (polled_count_ != 0) reap_ring(polled_ring_, completions);
  }

  [[nodiscard]] int get_descriptor() const override { return main_ring_.get_descriptor(); }

  // Below half of a read's duration, so that polling cannot by itself keep that duration long.
  [[nodiscard]] Duration get_poll_delay() const override {
    if (polled_count_ == 0) return Duration::max();
    const Duration expected_duration =
        std::max(std::min(last_duration_, kMaxExpectedDuration), get_time() - last_submit_time_);
    return std::clamp(expected_duration * 2 / 5, kMinPollDelay, kMaxPollDelay);
  }

  void limit_kernel_threads() override {
    if (std::exchange(has_thread_limit_, true)) return;
    // The kernel's version decides which of the two applies to a request with IOSQE_ASYNC.
    std::array<unsigned, 2> limits = {kMaxKernelThreadCount, kMaxKernelThreadCount};
    ::io_uring_register_iowq_max_workers(main_ring_.get_verified(), limits.data());
  }

 private:
  struct Slot {
    [[nodiscard]] bool is_polled() const { return polled_buffer != nullptr; }

    IoRequest request{};
    TimePoint submit_time;
    // The kernel reads into this, so that the request can be abandoned.
    std::unique_ptr<AlignedBuffer> polled_buffer;
  };

  // Returns null if `request` must use the main ring.
  std::unique_ptr<AlignedBuffer> prepare_polled_read(const IoRequest& request) try {
    if (!request.allows_polling || last_duration_ < kMinPolledDuration || !can_poll_) return {};
    if (!polled_ring_.is_open()) {
      constexpr unsigned kFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
      can_poll_ = false;  // Also after an exception. The flags need Linux 6.1.
      if (!polled_ring_.open_ring(slots_.size(), kFlags, is_in_application_)) return {};
      can_poll_ = true;
    }
    return std::make_unique<AlignedBuffer>(request.buffer.size());
  } catch (const std::bad_alloc&) {
    return {};
  }

  // Only a system call by the ring's creator shows its completions. If an application has made
  // that impossible, the reads count as cancelled, and their buffers are never freed.
  void check_poll_result(int result) {
    if (result >= 0 || result == -EINTR || !is_in_application_) return;
    for (std::size_t index = 0; index < slots_.size(); ++index) {
      if (slots_[index].polled_buffer.release() == nullptr) continue;
      add_local_completion({.tag = slots_[index].request.tag, .result = -ECANCELED});
      free_slot(index);
    }
    polled_count_ = 0;
    can_poll_ = false;
    polled_ring_.close_ring();
  }

  void submit_entries(Ring& ring) {
    if (::io_uring_sq_ready(ring.get_mapping()) == 0) return;
    const int result = ::io_uring_submit(ring.get_verified());
    // In a server, entries that the kernel cannot take now stay in the ring for the next call.
    while (is_in_application_ && ::io_uring_sq_ready(ring.get_mapping()) != 0) {
      const std::uint64_t index = ring.withdraw_entry();
      add_local_completion(perform_request(slots_[index].request));
      free_slot(index);
    }
    if (&ring == &polled_ring_ && polled_count_ == 0) check_poll_result(result);
  }

  void reap_ring(Ring& ring, std::vector<IoCompletion>& completions) {
    for (io_uring_cqe* entry = nullptr; ::io_uring_peek_cqe(ring.get_mapping(), &entry) == 0;) {
      auto& [request, submit_time, polled_buffer] = slots_[entry->user_data];
      last_duration_ = get_time() - submit_time;
      if (polled_buffer && entry->res > 0) {
        std::memcpy(request.buffer.data(), polled_buffer->get_bytes().data(), entry->res);
      }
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
      free_slot(entry->user_data);
      ::io_uring_cqe_seen(ring.get_mapping(), entry);
    }
  }

  void free_slot(std::uint32_t index) {
    if (std::exchange(slots_[index].polled_buffer, nullptr)) --polled_count_;
    slot_indexes_[--in_flight_count_] = index;
  }

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> slot_indexes_;  // Those from in_flight_count_ on are unused.
  Ring main_ring_;
  Ring polled_ring_;                   // Opened on demand.
  std::uint32_t in_flight_count_ = 0;  // In both rings.
  std::uint32_t polled_count_ = 0;
  TimePoint last_submit_time_;
  Duration last_duration_{};  // Of the request that was reaped last.
  bool is_in_application_;
  bool can_poll_ = true;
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
