// platform/io_engine.h on the simulated disk. A request transfers its data, syncs and completes at
// three random times, even if its process has died meanwhile.

#include <algorithm>
#include <cstring>
#include <functional>

#include "platform/aligned_buffer.h"
#include "platform/delegated_engine.h"
#include "platform/io_engine.h"
#include "simulation/descriptors.h"
#include "simulation/disk.h"

namespace pagepool {
namespace simulation {
namespace {

struct CompletionQueue final : KernelObject {
  [[nodiscard]] std::uint32_t get_events() const override {
    return completions.empty() ? 0 : POLLIN;
  }
  std::vector<IoCompletion> completions;
  // As with io_uring, a request keeps its file until the thread that submitted it runs again.
  std::vector<std::shared_ptr<OpenFile>> completed_files;
  bool is_delegated = false;
  // Whether each sync has failed, by tag, from its submission until it is reaped.
  std::map<std::uint64_t, bool> sync_failures;
};

struct InFlightRequest {
  // Only the sweep gets misplaced reads, since a client would rightly report corruption.
  [[nodiscard]] std::uint64_t draw_read_offset() const {
    Scheduler& scheduler = get_scheduler();
    const auto lock = file->locks.find(0);
    const bool is_locked = lock != file->locks.end() && lock->second == File::LockMode::kExclusive;
    if (!(is_locked || (file->path.ends_with(".pages") && !file->is_opened_as_child)) ||
        request.offset_bytes == 0 ||
        !scheduler.draw_boolean(scheduler.fault_rates.misplaced_read_probability)) {
      return request.offset_bytes;
    }
    ++scheduler.counters["misplaced reads"];
    return scheduler.draw_integer(request.offset_bytes / kBlockSizeBytes) * kBlockSizeBytes;
  }

  // Returns the time until the disk has served this request and those before it.
  [[nodiscard]] Duration reserve_disk_time() const {
    if (request.operation != IoOperation::kWrite || !file->path.ends_with(".pages")) return {};
    Disk& disk = get_disk();
    disk.volume_idle_time = std::max(disk.volume_idle_time, get_time()) + disk.volume_write_time;
    return disk.volume_idle_time - get_time();
  }

  // The steps of a commit cycle overlap only if one of them takes about 50 ms.
  [[nodiscard]] Duration draw_added_delay() const {
    Scheduler& scheduler = get_scheduler();
    const FaultRates& rates = scheduler.fault_rates;
    const bool is_slow = process->name == "wal_writer"
                             ? scheduler.draw_boolean(rates.slow_commit_probability)
                             : rates.slow_store_read_probability != 0 &&
                                   request.operation == IoOperation::kRead &&
                                   is_store_path(file->path) &&
                                   scheduler.draw_boolean(rates.slow_store_read_probability);
    return is_slow ? scheduler.draw_duration(20ms, 200ms) : Duration::zero();
  }

  // The store's checkpointer must survive these faults; the log has faults of its own.
  [[nodiscard]] bool draw_store_fault(double probability, const char* name) const {
    if (process->name != "checkpointer" || probability == 0 ||
        !(is_store_path(file->path) || file->path.ends_with("/manifest")) ||
        !get_scheduler().draw_boolean(probability)) {
      return false;
    }
    ++get_scheduler().counters[name];
    return true;
  }

  // The write lands after its timeout, or after its segment could have been reused.
  [[nodiscard]] Duration draw_stuck_time() const {
    const bool is_stuck = request.operation == IoOperation::kWrite &&
                          draw_store_fault(get_scheduler().fault_rates.slow_io_probability * 3,
                                           "store: stuck writes");
    return is_stuck ? get_scheduler().draw_duration(500ms, 4s) : Duration::zero();
  }

  void transfer_data() {
    const FaultRates& rates = get_scheduler().fault_rates;
    is_transferred = true;
    if (process->is_killed) ++get_scheduler().counters["I/O requests after a kill"];
    if (request.operation == IoOperation::kRead) {
      result = file->inode->read_bytes(draw_read_offset(), request.buffer);
      if (result > 0 && rates.fails_reads &&
          draw_store_fault(rates.io_failure_probability / 2, "store: wrong reads")) {
        request.buffer[get_scheduler().draw_integer(result)] ^= std::byte{1};
      }
    } else if (request.operation == IoOperation::kWrite &&
               draw_store_fault(rates.io_failure_probability / 2, "store: dropped writes")) {
      result = std::ssize(request.buffer);
    } else if (request.operation != IoOperation::kSyncData) {
      result = file->inode->write_bytes(request.offset_bytes, request.buffer);
    }
  }

  void sync_data() {
    const bool is_reported =
        process->name == "wal_writer" && !process->is_killed && queue->sync_failures.size() == 1;
    if (result < 0 || file->inode->sync_data(*process, is_reported) == 0) return;
    result = -EIO;
    queue->sync_failures[request.tag] = true;
  }

  void complete_request() {
    queue->completions.push_back({request.tag, result});
    if (file && !queue->is_delegated && !process->has_exited())
      queue->completed_files.push_back(file);
    queue->signal_events(POLLIN);
  }

  IoRequest request;
  const Process* process;
  std::shared_ptr<OpenFile> file;
  std::shared_ptr<CompletionQueue> queue;
  std::int64_t result = 0;
  bool is_transferred = false;
};

// The disk may apply two pending writes in either order, so they must agree where they overlap.
void check_concurrent_writes(const std::shared_ptr<InFlightRequest>& write) {
  static std::vector<std::weak_ptr<InFlightRequest>> pending_writes;
  std::erase_if(pending_writes,
                [](const auto& other) { return other.expired() || other.lock()->is_transferred; });
  for (const auto& reference : pending_writes) {
    const InFlightRequest& other = *reference.lock();
    const auto& [lower, upper] =
        std::ranges::minmax(write->request, other.request, {}, &IoRequest::offset_bytes);
    const std::uint64_t distance_bytes = upper.offset_bytes - lower.offset_bytes;
    if (other.file->inode != write->file->inode || distance_bytes >= lower.buffer.size()) continue;
    const std::size_t size_bytes =
        std::min(lower.buffer.size() - distance_bytes, upper.buffer.size());
    SIMULATION_REQUIRE(
        std::memcmp(&lower.buffer[distance_bytes], upper.buffer.data(), size_bytes) == 0,
        "writes in flight of {} {} and {} {} differ at offset {} of '{}'", other.process->name,
        other.process->pid, write->process->name, write->process->pid, upper.offset_bytes,
        write->file->path);
  }
  pending_writes.push_back(write);
}

// A read can store its bytes at any time until it ends, even if it is overdue.
void check_exclusive_buffer(const std::shared_ptr<InFlightRequest>& transfer) {
  static std::vector<std::weak_ptr<InFlightRequest>> pending_reads;
  std::erase_if(pending_reads, [](const auto& other) { return other.expired(); });
  const std::span<const std::byte> bytes = transfer->request.buffer;
  for (const auto& reference : pending_reads) {
    const InFlightRequest& read = *reference.lock();
    const std::span<const std::byte> read_bytes = read.request.buffer;
    SIMULATION_REQUIRE(read.process != transfer->process ||
                           bytes.data() + bytes.size() <= read_bytes.data() ||
                           read_bytes.data() + read_bytes.size() <= bytes.data(),
                       "a transfer uses the buffer of a pending read of '{}'", read.file->path);
  }
  if (transfer->request.operation == IoOperation::kRead) pending_reads.push_back(transfer);
}

class SimulatedIoEngine final : public IoEngine {
 public:
  SimulatedIoEngine() {
    auto& handlers = get_scheduler().get_current_process().exit_handlers;
    handlers.emplace_back([queue = queue_] { queue->completed_files.clear(); });
  }
  SimulatedIoEngine(const SimulatedIoEngine&) = delete;
  SimulatedIoEngine& operator=(const SimulatedIoEngine&) = delete;
  ~SimulatedIoEngine() override {
    const auto is_idle = [this] {
      queue_->waiters.add_current_thread();
      return queue_->completions.size() == in_flight_count_;
    };
    get_scheduler().wait_until(is_idle, Duration::max());
    queue_->completed_files.clear();
  }

  void submit_requests() override {
    for (; !queued_requests_.empty(); queued_requests_.pop_front(), ++in_flight_count_) {
      start_request(queued_requests_.front());
      get_scheduler().reach_preemption_point(__builtin_return_address(0));
    }
  }

  void reap_completions(std::vector<IoCompletion>& completions) override {
    completions = std::exchange(queue_->completions, {});
    in_flight_count_ -= completions.size();
    for (const IoCompletion& completion : completions) queue_->sync_failures.erase(completion.tag);
    queue_->completed_files.clear();
  }

  void mark_delegated() { queue_->is_delegated = true; }

  [[nodiscard]] int get_descriptor() const override { return descriptor_.get(); }

 private:
  static std::int64_t open_or_close_file(const IoRequest& request) {
    File file(FileDescriptor(request.descriptor), "");
    if (request.operation == IoOperation::kClose) return 0;
    Result<File> child = file.open_child(request.get_name(), kOpenForReadsFlags);
    std::ignore = file.release_descriptor();
    return child ? child->release_descriptor() : -child.error().system_errno;
  }

  void record_sync(std::uint64_t tag, const Inode& inode) {
    if (inode.write_cache &&
        std::ranges::any_of(queue_->sync_failures, [](const auto& sync) { return sync.second; }))
      inode.write_cache->observe_failure(/*is_reported=*/false);
    queue_->sync_failures[tag] = false;
  }

  void start_request(const IoRequest& request) {
    if (request.is_open_or_close()) {
      get_scheduler().schedule_event(
          draw_io_latency(),
          std::bind_front(
              &InFlightRequest::complete_request,
              InFlightRequest{
                  .request = request, .queue = queue_, .result = open_or_close_file(request)}));
      return;
    }
    const auto address = reinterpret_cast<std::uintptr_t>(request.buffer.data());
    SIMULATION_REQUIRE(
        (request.offset_bytes | request.buffer.size() | address) % kBlockSizeBytes == 0,
        "a direct transfer at offset {} is not aligned", request.offset_bytes);
    const auto in_flight = std::make_shared<InFlightRequest>(
        InFlightRequest{request, &get_scheduler().get_current_process(),
                        get_kernel_object<OpenFile>(request.descriptor), queue_});
    check_exclusive_buffer(in_flight);
    if (request.operation == IoOperation::kWrite ||
        request.operation == IoOperation::kDurableWrite) {
      check_concurrent_writes(in_flight);
      const auto& observe_write = in_flight->file->inode->observe_submitted_write;
      if (observe_write && in_flight->process->name == "wal_writer")
        observe_write(request.offset_bytes, request.buffer);
    }
    if (request.operation == IoOperation::kSyncData ||
        request.operation == IoOperation::kDurableWrite) {
      record_sync(request.tag, *in_flight->file->inode);
    }
    const Duration latency = in_flight->reserve_disk_time() + in_flight->draw_stuck_time() +
                             draw_io_latency(*in_flight->file);
    get_scheduler().schedule_event(latency, [in_flight] {
      in_flight->transfer_data();
      get_scheduler().schedule_event(
          draw_io_latency() + in_flight->draw_added_delay(), [in_flight] {
            const IoOperation operation = in_flight->request.operation;
            if (operation == IoOperation::kRead || operation == IoOperation::kWrite)
              return in_flight->complete_request();
            in_flight->sync_data();
            get_scheduler().schedule_event(draw_io_latency() + in_flight->draw_added_delay(),
                                           [in_flight] { in_flight->complete_request(); });
          });
    });
  }

  std::shared_ptr<CompletionQueue> queue_ = std::make_shared<CompletionQueue>();
  FileDescriptor descriptor_ = add_descriptor(queue_);
  std::size_t in_flight_count_ = 0;
};

}  // namespace
}  // namespace simulation

std::unique_ptr<IoEngine> delegate_to_thread(std::unique_ptr<IoEngine> engine) {
  static_cast<simulation::SimulatedIoEngine&>(*engine).mark_delegated();
  return engine;
}

void disable_io_uring() {}

Result<std::unique_ptr<IoEngine>> create_io_engine(IoBackend /*backend*/,
                                                   QueueDepth /*queue_depth*/) {
  return std::make_unique<simulation::SimulatedIoEngine>();
}

}  // namespace pagepool
