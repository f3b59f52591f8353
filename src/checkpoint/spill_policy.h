#pragma once

#include <algorithm>

#include "layout/shared_state.h"

namespace pagepool {

// Decides whether checkpoints write scattered pages in place, which moves the fewest bytes, or to
// sorted runs, which takes the fewest operations. See journal/sorted-runs.md.
class SpillPolicy {
 public:
  // `has_runs` says that a predecessor was spilling.
  SpillPolicy(const SharedState& shared, bool has_runs)
      : shared_(shared), client_depth_(has_runs ? kBusyDepth : 0), is_disk_busy_(has_runs) {}

  // `is_behind` says that checkpoints do not keep up with the clients.
  void record_sample(Duration interval, bool is_behind) {
    const LogState& log = shared_.header->log;
    const std::uint64_t published_count = log.published_batch_count.load();
    const double depth = static_cast<double>(log.recorded_batch_count.load() - published_count) +
                         shared_.header->disk_read_count.load();
    client_depth_ +=
        (depth - client_depth_) * std::min(to_seconds(interval) / kAverageSeconds, 1.0);
    if (is_behind) client_depth_ = std::max(client_depth_, kBusyDepth);
    is_disk_busy_ = client_depth_ >= (is_disk_busy_ ? kQuietDepth : kBusyDepth);
  }

  // The spare file may be the cause of a failure, so rounds go in place until one succeeds.
  void record_round(bool has_succeeded) { has_failed_ = !has_succeeded; }

  [[nodiscard]] bool should_spill() const {
    const InstanceConfig& config = shared_.get_config();
    if (has_failed_ || config.spare_bytes == 0) return false;
    return config.checkpoint_mode == CheckpointMode::kSequential ||
           (config.checkpoint_mode == CheckpointMode::kAuto && is_disk_busy_);
  }

 private:
  // The mean number of the clients' requests at the disk. From the first on they queue behind each
  // other, and would behind scattered writes. The second is far lower because spilling lowers it.
  static constexpr double kBusyDepth = 2;
  static constexpr double kQuietDepth = 0.25;
  static constexpr double kAverageSeconds = 1;

  const SharedState& shared_;
  double client_depth_;
  bool is_disk_busy_;
  bool has_failed_ = false;
};

}  // namespace pagepool
