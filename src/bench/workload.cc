#include "bench/workload.h"

#include <algorithm>
#include <cmath>

#include "bench/distributions.h"

namespace pagepool::bench {
namespace {

constexpr std::uint32_t kBatchPageCount = 32;
constexpr double kBurstRateFactor = 5;
constexpr double kInitialRateFactor = 0.25;
constexpr int kPeriodToBurstRatio = 10;
constexpr std::uint32_t kHotSetPositionCount = 16;

class RandomSource {
 public:
  RandomSource(const BenchOptions& options, std::uint32_t page_count, Partition partition)
      : pattern_(options.pattern),
        period_(options.pattern_period),
        // A process that replaces another starts at the full rates.
        ramp_duration_(options.ramps_up && partition.index < partition.count
                           ? options.warmup_duration
                           : Duration::zero()),
        page_count_(page_count),
        read_rate_(static_cast<double>(options.scale.read_rate) / partition.count),
        write_rate_(static_cast<double>(options.scale.write_rate) / partition.count),
        zipf_(page_count, options.zipf_exponent),
        page_order_(page_count, options.seed),
        engine_(options.seed + 1 + partition.index) {
    if (options.writer_percent == 0) return;
    const std::uint64_t writer_count =
        std::max<std::uint64_t>(partition.count * options.writer_percent / 100, 1);
    const bool is_writer = partition.index % partition.count < writer_count;
    const auto count = static_cast<double>(partition.count);
    read_rate_ *= is_writer ? 0 : count / static_cast<double>(partition.count - writer_count);
    write_rate_ *= is_writer ? count / static_cast<double>(writer_count) : 0;
  }

  PageRequest operator()(TimePoint previous_time) {
    const Duration time = previous_time.time_since_epoch();
    const bool is_burst =
        pattern_ == AccessPattern::kWriteBursts && time % period_ < period_ / kPeriodToBurstRatio;
    const double total_rate = read_rate_ + write_rate_ * (is_burst ? kBurstRateFactor : 1);
    const bool is_read = draw_fraction(engine_) * total_rate < read_rate_;
    const Duration gap = from_seconds(-std::log(1 - draw_fraction(engine_)) /
                                      (total_rate * compute_rate_factor(previous_time)));
    return {.operation = is_read ? Operation::kRead : Operation::kWrite,
            .first_page_number = draw_page_number(is_read, time),
            .due_time = previous_time + gap};
  }

 private:
  double compute_rate_factor(TimePoint time) {
    start_time_ = std::min(start_time_, time);
    if (time - start_time_ >= ramp_duration_) return 1;
    return std::lerp(kInitialRateFactor, 1.0,
                     to_seconds(time - start_time_) / to_seconds(ramp_duration_));
  }

  std::uint32_t draw_page_number(bool is_read, Duration time) {
    if (pattern_ == AccessPattern::kUniform ||
        (pattern_ == AccessPattern::kUniformWrites && !is_read)) {
      return engine_() % page_count_;
    }
    std::uint64_t index = zipf_.draw_rank(engine_);
    if (pattern_ == AccessPattern::kMovingHotSet) {
      index += time / period_ % kHotSetPositionCount * (page_count_ / kHotSetPositionCount);
    }
    return page_order_.get_element(index);
  }

  AccessPattern pattern_;
  Duration period_;
  Duration ramp_duration_;
  TimePoint start_time_ = TimePoint::max();
  std::uint32_t page_count_;
  double read_rate_;
  double write_rate_;
  ZipfDistribution zipf_;
  Permutation page_order_;
  RandomEngine engine_;
};

}  // namespace

RequestSource make_random_source(const BenchOptions& options, std::uint32_t page_count,
                                 Partition partition) {
  return RandomSource(options, page_count, partition);
}

RequestSource make_bulk_source(const BenchOptions& options, std::uint32_t page_count,
                               Partition partition) {
  const BulkLoad bulk = options.bulk;
  const std::uint32_t count = std::min<std::uint64_t>(bulk.page_count, page_count);
  const double mean_gap_seconds =
      bulk.is_closed_loop() ? 0 : static_cast<double>(partition.count) / bulk.rate;
  return [=,
          engine = RandomEngine(~options.seed + partition.index)](TimePoint previous_time) mutable {
    const auto first_page_number = static_cast<std::uint32_t>(engine() % (page_count - count + 1));
    const Duration gap = from_seconds(-std::log(1 - draw_fraction(engine)) * mean_gap_seconds);
    return PageRequest{bulk.operation, first_page_number, count, previous_time + gap, true};
  };
}

RequestSource make_scan_source(std::uint32_t page_count, std::uint64_t page_rate) {
  return [=, page_number = std::uint32_t{0}](TimePoint previous_time) mutable {
    const std::uint32_t count = std::min(kBatchPageCount, page_count - page_number);
    const Duration gap = from_seconds(static_cast<double>(count) / page_rate);
    const PageRequest request{Operation::kScan, page_number, count, previous_time + gap};
    page_number = (page_number + count) % page_count;
    return request;
  };
}

RequestSource make_list_source(Operation operation, std::span<const std::uint32_t> page_numbers,
                               Partition partition) {
  std::size_t index = page_numbers.size() * partition.index / partition.count;
  const std::size_t end_index = page_numbers.size() * (partition.index + 1) / partition.count;
  return [=](TimePoint) mutable -> std::optional<PageRequest> {
    if (index == end_index) return std::nullopt;
    PageRequest request{operation, page_numbers[index]};
    while (++index < end_index && request.page_count < kBatchPageCount &&
           page_numbers[index] == request.first_page_number + request.page_count) {
      ++request.page_count;
    }
    return request;
  };
}

}  // namespace pagepool::bench
