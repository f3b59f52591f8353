// Performs the I/O and the wake-ups of a pagepool load without any cache logic, and prints the
// latencies as JSON. A hit does nothing, a miss is one direct read, and a write goes to a log
// process that keeps two durable writes in flight. Large transfers stand for checkpoints.

#include <liburing.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/check.h"
#include "base/histogram.h"
#include "base/log.h"
#include "bench/distributions.h"
#include "bench/options.h"
#include "bench/shared_array.h"
#include "floor_support.h"
#include "platform/io_engine.h"
#include "platform/wait.h"
#include "supervisor/fork_process.h"

namespace pagepool::bench {
namespace {

constexpr std::size_t kTransferSizeBytes = kMiB;  // Of checkpoints, and of the largest batch.
constexpr std::size_t kLogDepth = 2;
constexpr std::size_t kCheckpointDepth = 4;  // In each direction.
constexpr std::size_t kMaxClientCount = 4096;
constexpr std::chrono::seconds kInterval{1};

struct Load {
  std::uint64_t data_bytes = 0;
  std::uint64_t log_bytes = 0;
  std::size_t client_count = 0;
  std::size_t interval_count = 0;  // The first is a warm-up.
  // In pages per second.
  double hit_rate = 0;
  double miss_rate = 0;
  double write_rate = 0;
  double checkpoint_read_rate = 0;
  double checkpoint_write_rate = 0;
};

struct WriteQueue {
  struct alignas(64) Client {
    Atomic<std::uint32_t> is_waiting;
  };

  alignas(kBlockSizeBytes) std::array<std::array<std::byte, kPageSizeBytes>, kMaxClientCount> pages;
  std::array<Client, kMaxClientCount> clients;
  // In the order of submission: 1 plus a client's index, or 0 until the client has stored that.
  std::array<std::atomic<std::uint32_t>, kMaxClientCount> client_numbers;
  std::atomic<std::uint64_t> submitted_count;
  alignas(64) std::atomic<bool> needs_signal;
};

// By RequestType, for the requests that were due in one interval.
enum RequestType : std::uint8_t { kHit, kMiss, kWrite };
using IntervalLatencies = std::array<Histogram, 3>;

void sleep_until(TimePoint time) {
  if (const Duration delay = time - get_time(); delay > Duration::zero()) sleep_for(delay);
}

struct FloorRun {
  Status run_client(std::uint32_t index) const {
    ::prctl(PR_SET_TIMERSLACK, 1);
    RandomEngine engine(std::random_device{}());
    std::discrete_distribution<> types({load.hit_rate, load.miss_rate, load.write_rate});
    std::exponential_distribution<> gaps((load.hit_rate + load.miss_rate + load.write_rate) /
                                         static_cast<double>(load.client_count));
    for (TimePoint due_time = start_time;;) {
      due_time += from_seconds(gaps(engine));
      if (due_time >= end_time) break;
      sleep_until(due_time);
      const int type = types(engine);
      if (type == kWrite) write_page(index);
      if (type == kMiss) {
        const std::uint64_t page_number = engine() % (load.data_bytes / kPageSizeBytes);
        PAGEPOOL_TRY(data.read_at(page_number * kPageSizeBytes, queue.pages[index]));
      }
      Histogram& histogram = intervals[(due_time - start_time) / kInterval][type];
      ++std::atomic_ref(
          histogram.counts[Histogram::get_bucket_index((get_time() - due_time).count())]);
    }
    sleep_until(end_time + kInterval);  // An exit would delay the other clients' last requests.
    return {};
  }

  void write_page(std::uint32_t index) const {
    Atomic<std::uint32_t>& is_waiting = queue.clients[index].is_waiting;
    is_waiting.store(1);
    queue.client_numbers[queue.submitted_count++ % kMaxClientCount] = index + 1;
    if (queue.needs_signal && queue.needs_signal.exchange(false))
      signal_wake_descriptor(wake_event.get());
    while (is_waiting.load() != 0) wait_on_futex(is_waiting, 1, kInterval);
  }

  // It uses its own ring, because an IoEngine needs more system calls and took a fifth longer.
  Status run_log() const {
    constexpr std::uint64_t kWakeTag = kLogDepth;
    io_uring ring{};
    const int result = ::io_uring_queue_init(
        2 * kLogDepth, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
    if (result < 0) return make_system_error(-result, "cannot create an io_uring");
    const AlignedBuffer buffers = create_random_buffer(kLogDepth * kTransferSizeBytes);
    std::array<std::vector<std::uint32_t>, kLogDepth> batches;  // Client indexes, by I/O tag.
    bool is_reading_event = false;
    for (std::uint64_t taken_count = 0, offset_bytes = 0, signal_count = 0;;) {
      bool has_unused_tag = false;
      for (std::size_t tag = 0; tag < kLogDepth; ++tag) {
        if (!batches[tag].empty()) continue;
        const std::span buffer =
            fill_batch(buffers.get_bytes().subspan(tag * kTransferSizeBytes, kTransferSizeBytes),
                       batches[tag], taken_count);
        has_unused_tag = batches[tag].empty();
        if (has_unused_tag) break;
        if (offset_bytes + buffer.size() > load.log_bytes) offset_bytes = 0;
        io_uring_sqe* entry = ::io_uring_get_sqe(&ring);
        ::io_uring_prep_write(entry, log.get_descriptor(), buffer.data(), buffer.size(),
                              offset_bytes);
        entry->rw_flags = RWF_DSYNC;
        entry->user_data = tag;
        offset_bytes += buffer.size();
      }
      if (!std::exchange(is_reading_event, true)) {
        io_uring_sqe* entry = ::io_uring_get_sqe(&ring);
        ::io_uring_prep_read(entry, wake_event.get(), &signal_count, sizeof(signal_count), 0);
        entry->user_data = kWakeTag;
      }
      queue.needs_signal = has_unused_tag;
      const bool can_start =
          has_unused_tag && queue.client_numbers[taken_count % kMaxClientCount] != 0;
      ::io_uring_submit_and_wait(&ring, can_start ? 0 : 1);
      queue.needs_signal = false;
      for (io_uring_cqe* entry = nullptr; ::io_uring_peek_cqe(&ring, &entry) == 0;) {
        PAGEPOOL_CHECK(entry->res > 0, "request tag={} returned {}", entry->user_data, entry->res);
        if (entry->user_data == kWakeTag) {
          is_reading_event = false;
        } else {
          wake_clients(std::exchange(batches[entry->user_data], {}));
        }
        ::io_uring_cqe_seen(&ring, entry);
      }
    }
  }

  void wake_clients(const std::vector<std::uint32_t>& client_indexes) const {
    for (const std::uint32_t index : client_indexes) {
      queue.clients[index].is_waiting.store(0);
      wake_futex(queue.clients[index].is_waiting);
    }
  }

  // Returns the used part of `buffer`: a header block and the pages of `client_indexes`.
  std::span<std::byte> fill_batch(std::span<std::byte> buffer,
                                  std::vector<std::uint32_t>& client_indexes,
                                  std::uint64_t& taken_count) const {
    std::size_t size_bytes = kBlockSizeBytes;
    for (; size_bytes + kPageSizeBytes <= buffer.size(); size_bytes += kPageSizeBytes) {
      const std::uint32_t number = queue.client_numbers[taken_count % kMaxClientCount].exchange(0);
      if (number == 0) break;
      ++taken_count;
      client_indexes.push_back(number - 1);
      std::memcpy(&buffer[size_bytes], queue.pages[number - 1].data(), kPageSizeBytes);
    }
    return buffer.first(size_bytes);
  }

  Status run_checkpoints(IoOperation operation, double page_rate) const {
    if (page_rate == 0) return {};
    const AlignedBuffer buffer = create_random_buffer(kTransferSizeBytes);
    const std::span bytes = buffer.get_bytes().first(kTransferSizeBytes);
    const Duration period = from_seconds(kTransferSizeBytes / (page_rate * kPageSizeBytes));
    RandomEngine engine(std::random_device{}());
    std::uint64_t position = engine() / 2;
    for (TimePoint time = start_time + from_seconds(to_seconds(period) * draw_fraction(engine));
         std::max(time, get_time()) < end_time; time += period) {
      sleep_until(time);
      const std::uint64_t offset = ++position % (load.data_bytes / bytes.size()) * bytes.size();
      PAGEPOOL_TRY(operation == IoOperation::kRead ? data.read_at(offset, bytes)
                                                   : data.write_at(offset, bytes));
    }
    return {};
  }

  // A read's median is that of the misses, and each p99.9 that of the median interval.
  [[nodiscard]] std::string format_latencies(RequestType type) const {
    Histogram total;
    std::vector<double> tails_ms;
    for (const IntervalLatencies& latencies : intervals.subspan(1)) {
      Histogram histogram = latencies[type];
      total += histogram;
      if (type == kMiss) histogram += latencies[kHit];
      tails_ms.push_back(get_quantile_ms(histogram, 0.999));
    }
    std::ranges::sort(tails_ms);
    return fmt::format(R"({{"p50_ms": {:.3f}, "p999_ms": {:.3f}, "max_ms": {:.1f}}})",
                       get_quantile_ms(total, 0.5), tails_ms[tails_ms.size() / 2],
                       get_quantile_ms(total, 1));
  }

  Load load;
  File data;
  File log;
  FileDescriptor wake_event;
  WriteQueue& queue;
  std::span<IntervalLatencies> intervals;
  TimePoint start_time = get_time() + 2 * kInterval;  // After all forks.
  TimePoint end_time = start_time + static_cast<int>(load.interval_count) * kInterval;
};

Status run_processes(const FloorRun& run) {
  const std::vector descriptors = {run.data.get_descriptor(), run.log.get_descriptor(),
                                   run.wake_event.get()};
  std::vector<std::function<Status()>> functions = {[&] { return run.run_log(); }};
  for (std::size_t count = 0; count < kCheckpointDepth; ++count) {
    for (const std::pair<IoOperation, double>& transfer :
         {std::pair(IoOperation::kRead, run.load.checkpoint_read_rate),
          {IoOperation::kWrite, run.load.checkpoint_write_rate}}) {
      functions.emplace_back([&run, transfer] {
        return run.run_checkpoints(transfer.first, transfer.second / kCheckpointDepth);
      });
    }
  }
  for (std::uint32_t index = 0; index < run.load.client_count; ++index)
    functions.emplace_back([&run, index] { return run.run_client(index); });
  for (const auto& function : functions)
    PAGEPOOL_TRY(fork_process({"io_floor", descriptors, function}, STDERR_FILENO));
  // The log process ends with this one.
  for (std::size_t count = 1; count < functions.size(); ++count) {
    int wait_status = 0;
    ::wait(&wait_status);
    PAGEPOOL_CHECK(wait_status == 0, "a process ended with wait_status={}", wait_status);
  }
  return {};
}

Status measure_floor(std::span<char*> arguments) {
  if (arguments.size() != 11) {
    return make_error(ErrorCode::kInvalidArgument,
                      "usage: io_floor DIRECTORY DATA_SIZE LOG_SIZE PROCESS_COUNT SECONDS HIT_RATE "
                      "MISS_RATE WRITE_RATE CHECKPOINT_READ_RATE CHECKPOINT_WRITE_RATE; the rates "
                      "are in pages per second");
  }
  Load load;
  PAGEPOOL_ASSIGN(load.data_bytes, parse_size(arguments[2]));
  PAGEPOOL_ASSIGN(load.log_bytes, parse_size(arguments[3]));
  if (std::min(load.data_bytes, load.log_bytes) < kTransferSizeBytes)
    return make_error(ErrorCode::kInvalidArgument, "DATA_SIZE and LOG_SIZE must be at least 1MiB");
  PAGEPOOL_ASSIGN(load.client_count,
                  parse_number("PROCESS_COUNT", arguments[4], 1, kMaxClientCount));
  PAGEPOOL_ASSIGN(load.interval_count, parse_number("SECONDS", arguments[5], 2, 3600));
  PAGEPOOL_ASSIGN(load.hit_rate, parse_number("HIT_RATE", arguments[6], 0, 1e8));
  PAGEPOOL_ASSIGN(load.miss_rate, parse_number("MISS_RATE", arguments[7], 0, 1e8));
  PAGEPOOL_ASSIGN(load.write_rate, parse_number("WRITE_RATE", arguments[8], 1, 1e8));
  PAGEPOOL_ASSIGN(load.checkpoint_read_rate,
                  parse_number("CHECKPOINT_READ_RATE", arguments[9], 0, 1e8));
  PAGEPOOL_ASSIGN(load.checkpoint_write_rate,
                  parse_number("CHECKPOINT_WRITE_RATE", arguments[10], 0, 1e8));

  const std::string directory = arguments[1];
  PAGEPOOL_ASSIGN(File data, open_written_file(directory + "/floor.data", load.data_bytes));
  PAGEPOOL_ASSIGN(File log, open_written_file(directory + "/floor.log", load.log_bytes));
  PAGEPOOL_ASSIGN(FileDescriptor wake_event, create_wake_event());
  PAGEPOOL_ASSIGN(const auto queue, SharedArray<WriteQueue>::create(1));
  PAGEPOOL_ASSIGN(const auto intervals,
                  SharedArray<IntervalLatencies>::create(load.interval_count));
  const FloorRun run{.load = load,
                     .data = std::move(data),
                     .log = std::move(log),
                     .wake_event = std::move(wake_event),
                     .queue = queue[0],
                     .intervals = intervals.get_elements()};
  PAGEPOOL_TRY(run_processes(run));
  fmt::print("{{\"read\": {}, \"write\": {}}}\n", run.format_latencies(kMiss),
             run.format_latencies(kWrite));
  return {};
}

}  // namespace
}  // namespace pagepool::bench

int main(int argument_count, char** arguments) {
  pagepool::set_log_descriptor(STDERR_FILENO);
  const auto status = pagepool::bench::measure_floor({arguments, arguments + argument_count});
  if (!status) pagepool::log_error("{}", status.error().message);
  return status ? 0 : 1;
}
