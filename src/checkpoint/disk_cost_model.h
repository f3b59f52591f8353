#pragma once

#include <cstdint>
#include <vector>

#include "base/sorted_run.h"
#include "storage/io_queue.h"

namespace pagepool {

// Returns the typical number of `keys` per page of the volumes around them. They are sorted and
// distinct, and the volumes have `total_page_count` pages.
[[nodiscard]] double estimate_density(std::vector<SweepKey> keys, std::uint64_t total_page_count);

// Predicts the time of checkpoint work from the measured time of the device for one small write,
// and for one page of a large write. A `density` is a mean number of images per volume page, at
// random positions. Estimates are per image. See journal/decisions/checkpoint-costs.md.
class DiskCostModel {
 public:
  DiskCostModel(std::uint32_t page_size_bytes, std::uint32_t max_extent_page_count)
      : page_size_bytes_(page_size_bytes), max_extent_page_count_(max_extent_page_count) {}

  // `log_bytes` competed with `writes`. With `delays_writers`, checkpoints limit the former.
  void record_writes(const IoActivity& writes, std::uint64_t log_bytes, bool delays_writers,
                     TimePoint now);
  // While rounds spill, small writes queue behind large ones, so their time is only an estimate.
  void set_spilling(bool is_spilling) { is_spilling_ = is_spilling; }
  void record_commit(Duration duration);

  // Whether it has recently seen both sizes of write, and so knows the ratio of their times.
  [[nodiscard]] bool has_measured_ratio() const { return ratio_expiry_time_ != TimePoint::max(); }
  [[nodiscard]] bool has_measured_limits() const {
    return has_measured_ratio() && small_writes_.is_saturated;
  }
  [[nodiscard]] double get_operation_seconds() const { return operation_seconds_; }
  // A round or a batch ends with syncs, which take about as long as its commit.
  [[nodiscard]] double get_job_end_seconds() const { return 2 * commit_seconds_; }

  [[nodiscard]] double estimate_in_place_seconds(double density) const {
    return estimate_merge_seconds(density, /*max_gap=*/0);
  }
  // Writing an image to a run, reading it, and merging it in a sweep cycle with this density.
  [[nodiscard]] double estimate_spill_seconds(double density) const;
  // Returns how many clean pages the sweep should rewrite to save one operation.
  [[nodiscard]] std::uint32_t choose_max_gap(double density) const;

 private:
  // Typical of SSDs and of cloud disks.
  static constexpr double kDefaultPagesPerOperation = 10;

  struct Totals {
    [[nodiscard]] double get_page_rate() const {
      return (page_count + log_page_count) / busy_seconds;
    }

    double busy_seconds = 0;
    double operation_count = 0;
    double page_count = 0;
    double log_page_count = 0;
    // They had the full depth and limited the writers. Other times include the device's latency.
    bool is_saturated = false;
  };
  // The recent writes of one size class.
  struct Measurement : Totals {
    // Returns whether there are enough of them.
    bool add_window(const Totals& window, TimePoint now);

    TimePoint window_time;
    TimePoint comparable_until_time;
  };

  [[nodiscard]] double estimate_transfer_seconds(double operation_count, double page_count,
                                                 double device_weight) const;
  [[nodiscard]] double estimate_merge_seconds(double density, std::uint32_t max_gap) const;

  double page_size_bytes_;
  std::uint32_t max_extent_page_count_;
  bool is_spilling_ = false;
  Totals window_;
  Measurement small_writes_;
  Measurement large_writes_;
  double operation_seconds_ = 100e-6;
  double page_seconds_ = operation_seconds_ / kDefaultPagesPerOperation;
  double commit_seconds_ = 1e-3;
  TimePoint ratio_expiry_time_ = TimePoint::max();
};

}  // namespace pagepool
