#include "checkpoint/disk_cost_model.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "storage/checksum_file.h"

namespace pagepool {
namespace {

// Writes are classified by their mean size in windows with at least this much work. In a smaller
// one, a single wait behind the clients' requests would decide the result.
constexpr double kMinWindowPageCount = 256;
constexpr double kMinWindowSeconds = 0.01;
constexpr double kMaxSmallWritePageCount = 2;
constexpr double kMaxMediumWritePageCount = 16;
// Both in busy time. A longer wait than the second for one completion is a stall, and is shortened.
constexpr double kMinMeasurementSeconds = 0.02;
constexpr double kCostAveragingSeconds = 0.5;
// A device's speed varies, so only measurements that are this close give a ratio.
constexpr Duration kMaxComparisonDistance = std::chrono::seconds(5);
constexpr Duration kRatioLifetime = std::chrono::seconds(60);
// Reads overlap the writes, and a device serves many more of them.
constexpr double kReadWeight = 0.125;
// The checkpointer's one thread verifies or copies each byte that it transfers.
constexpr double kCpuSecondsPerByte = 1 / 8e9;

}  // namespace

double estimate_density(std::vector<SweepKey> keys, std::uint64_t total_page_count) {
  const double mean_density =
      static_cast<double>(keys.size() + 1) / static_cast<double>(total_page_count + 1);
  if (keys.size() < 2) return mean_density;
  std::adjacent_difference(keys.begin(), keys.end(), keys.begin());
  const auto median = keys.begin() + std::ssize(keys) / 2;
  std::nth_element(keys.begin() + 1, median, keys.end());
  return std::max(mean_density, std::numbers::ln2 / static_cast<double>(*median));
}

bool DiskCostModel::Measurement::add_window(const Totals& window, TimePoint now) {
  const bool was_saturated = std::exchange(is_saturated, window.is_saturated);
  const bool is_recent = now - std::exchange(window_time, now) < kMaxComparisonDistance &&
                         (was_saturated || !is_saturated);
  const double decay = is_recent ? std::exp(-window.busy_seconds / kCostAveragingSeconds) : 0;
  busy_seconds = busy_seconds * decay + window.busy_seconds;
  operation_count = operation_count * decay + window.operation_count;
  page_count = page_count * decay + window.page_count;
  log_page_count = log_page_count * decay + window.log_page_count;
  if (busy_seconds < kMinMeasurementSeconds) return false;
  comparable_until_time = now + kMaxComparisonDistance;
  return true;
}

void DiskCostModel::record_writes(const IoActivity& writes, std::uint64_t log_bytes,
                                  bool delays_writers, TimePoint now) {
  window_.busy_seconds += std::min(to_seconds(writes.busy_time), kCostAveragingSeconds);
  window_.operation_count += static_cast<double>(writes.operation_count);
  window_.page_count += static_cast<double>(writes.size_bytes) / page_size_bytes_;
  window_.log_page_count += static_cast<double>(log_bytes) / page_size_bytes_;
  window_.is_saturated = delays_writers;
  if (window_.busy_seconds < kMinWindowSeconds || window_.page_count < kMinWindowPageCount) return;
  Totals window = std::exchange(window_, {});

  if (now >= ratio_expiry_time_) ratio_expiry_time_ = TimePoint::max();
  const double ratio =
      has_measured_ratio() ? operation_seconds_ / page_seconds_ : kDefaultPagesPerOperation;
  const double mean_page_count = window.page_count / window.operation_count;
  const bool is_small = mean_page_count <= kMaxSmallWritePageCount;
  if (is_small && is_spilling_) {
    if (has_measured_limits()) return;
    window.is_saturated = false;
  }
  if (is_small && small_writes_.add_window(window, now)) {
    operation_seconds_ = small_writes_.busy_seconds / small_writes_.operation_count;
  } else if (mean_page_count > kMaxMediumWritePageCount && large_writes_.add_window(window, now)) {
    page_seconds_ = 1 / large_writes_.get_page_rate();
  } else {
    return;
  }
  if (now >= small_writes_.comparable_until_time) {
    operation_seconds_ = page_seconds_ * ratio;
  } else if (now >= large_writes_.comparable_until_time) {
    page_seconds_ = operation_seconds_ / ratio;
  } else {
    ratio_expiry_time_ = now + kRatioLifetime;
    // If small writes reach the bandwidth of large ones, an operation costs only its bytes.
    if (small_writes_.is_saturated &&
        small_writes_.get_page_rate() > 0.8 * large_writes_.get_page_rate()) {
      operation_seconds_ = page_seconds_;
    }
  }
}

// Follows the fast commits: the others have waited for transfers whose time is counted already.
void DiskCostModel::record_commit(Duration duration) {
  commit_seconds_ *= to_seconds(duration) > commit_seconds_ ? 1.1 : 0.8;
}

// A device limits operations and bytes separately. The lesser cost counts a little, because the
// clients need some of each.
double DiskCostModel::estimate_transfer_seconds(double operation_count, double page_count,
                                                double device_weight) const {
  const auto [lesser_seconds, greater_seconds] =
      std::minmax({operation_count * operation_seconds_, page_count * page_seconds_});
  return device_weight * (greater_seconds + lesser_seconds / 8) +
         page_count * page_size_bytes_ * kCpuSecondsPerByte;
}

// The counts are per volume page. An extent ends at a dirty page that more than `max_gap` clean
// ones follow, and is read only if it has a clean one.
double DiskCostModel::estimate_merge_seconds(double density, std::uint32_t max_gap) const {
  const double dirty_share = -std::expm1(-density);
  double page_count = dirty_share;
  double gap_probability = 1;  // That `gap` clean pages follow a dirty one.
  for (std::uint32_t gap = 1; gap <= max_gap; ++gap) {
    gap_probability *= 1 - dirty_share;
    page_count += dirty_share * gap_probability * dirty_share * gap;
  }
  const double extent_count =
      dirty_share * gap_probability * (1 - dirty_share) + page_count / max_extent_page_count_;
  const double read_page_count = page_count - dirty_share * gap_probability * gap_probability;
  // Adjacent checksum blocks share a write, and each is read back.
  const double block_share = -std::expm1(-density * kChecksumsPerBlock);
  const double block_count = block_share / kChecksumsPerBlock;
  return (estimate_transfer_seconds(extent_count, page_count, 1) +
          estimate_transfer_seconds(extent_count * (1 - gap_probability), read_page_count,
                                    kReadWeight) +
          estimate_transfer_seconds(block_count * (1 - block_share),
                                    block_count * kBlockSizeBytes / page_size_bytes_,
                                    1 + kReadWeight)) /
         density;
}

std::uint32_t DiskCostModel::choose_max_gap(double density) const {
  const std::uint32_t max_gap = max_extent_page_count_ / 4;
  std::uint32_t best_gap = 0;
  for (std::uint32_t gap = 1; gap <= max_gap; gap += 1 + gap / 4) {
    if (estimate_merge_seconds(density, gap) <= estimate_merge_seconds(density, best_gap))
      best_gap = gap;
  }
  // Each operation can delay a client's read, and among dense images the fewest add few bytes.
  const bool is_max_gap_cheap =
      density > 0.25 &&
      estimate_merge_seconds(density, max_gap) < 1.1 * estimate_merge_seconds(density, best_gap);
  return is_max_gap_cheap ? max_gap : best_gap;
}

double DiskCostModel::estimate_spill_seconds(double density) const {
  const double operation_count = 1.0 / max_extent_page_count_;
  return estimate_transfer_seconds(operation_count, 1, 1) +
         estimate_transfer_seconds(operation_count, 1, kReadWeight) +
         estimate_merge_seconds(density, choose_max_gap(density));
}

}  // namespace pagepool
