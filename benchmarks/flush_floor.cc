// Each thread appends batches to one log in a closed loop, with one direct write and one flush per
// batch. Prints the median time of a batch and the pages per second as JSON.

#include <atomic>
#include <future>

#include "base/log.h"
#include "bench/options.h"
#include "floor_support.h"
#include "platform/clock.h"

namespace pagepool::bench {
namespace {

Status measure_flushes(std::span<char*> arguments) {
  if (arguments.size() != 6) {
    return make_error(ErrorCode::kInvalidArgument,
                      "usage: flush_floor DIRECTORY LOG_SIZE SECONDS THREAD_COUNT BATCH_PAGES");
  }
  PAGEPOOL_ASSIGN(const std::uint64_t log_bytes, parse_size(arguments[2]));
  PAGEPOOL_ASSIGN(const double seconds, parse_number("SECONDS", arguments[3], 0.1, 3600));
  PAGEPOOL_ASSIGN(const std::size_t thread_count,
                  parse_number("THREAD_COUNT", arguments[4], 1, 64));
  PAGEPOOL_ASSIGN(const std::size_t page_count, parse_number("BATCH_PAGES", arguments[5], 1, 4096));
  const std::size_t batch_bytes = kBlockSizeBytes + page_count * kPageSizeBytes;  // With a header.
  if (log_bytes < thread_count * batch_bytes)
    return make_error(ErrorCode::kInvalidArgument, "LOG_SIZE must hold one batch per thread");
  PAGEPOOL_ASSIGN(const File log,
                  open_written_file(std::string(arguments[1]) + "/floor.log", log_bytes));
  const AlignedBuffer buffer = create_random_buffer(batch_bytes);

  std::atomic<std::uint64_t> batch_count = 0;
  const TimePoint start_time = get_time();
  const auto write_batches = [&]() -> Result<Histogram> {
    Histogram latencies;
    for (TimePoint time = get_time(); time < start_time + from_seconds(seconds);) {
      const std::uint64_t offset_bytes = batch_count++ % (log_bytes / batch_bytes) * batch_bytes;
      PAGEPOOL_TRY(log.write_at(offset_bytes, buffer.get_bytes().first(batch_bytes)));
      PAGEPOOL_TRY(log.sync_data());
      const TimePoint previous_time = std::exchange(time, get_time());
      ++latencies.counts[Histogram::get_bucket_index((time - previous_time).count())];
    }
    return latencies;
  };
  std::vector<std::future<Result<Histogram>>> threads(thread_count);
  for (auto& thread : threads) thread = std::async(std::launch::async, write_batches);
  Histogram total;
  for (auto& thread : threads) {
    PAGEPOOL_ASSIGN(const Histogram latencies, thread.get());
    total += latencies;
  }
  const double page_rate =
      static_cast<double>(batch_count * page_count) / to_seconds(get_time() - start_time);
  fmt::print("{{\"p50_ms\": {:.3f}, \"per_second\": {:.0f}}}\n", get_quantile_ms(total, 0.5),
             page_rate);
  return {};
}

}  // namespace
}  // namespace pagepool::bench

int main(int argument_count, char** arguments) {
  pagepool::set_log_descriptor(STDERR_FILENO);
  const auto status = pagepool::bench::measure_flushes({arguments, arguments + argument_count});
  if (!status) pagepool::log_error("{}", status.error().message);
  return status ? 0 : 1;
}
