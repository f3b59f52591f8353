#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "pacing/delay_budget.h"

namespace pagepool {

// Bounds one job's transfers in flight, by a constant or by the delay budget. A client's request
// can queue behind each transfer, so a large one counts as several.
class TransferLimit {
 public:
  static constexpr std::uint32_t kMaxDepth = 32;  // Up to 4 MiB, behind which the log can wait.

  // For what writers or requests wait for.
  TransferLimit() = default;
  TransferLimit(PacingState& pacing, WorkKind kind) { budget_.emplace(pacing, kind, kMaxDepth); }

  // See DelayBudget::set_urgency().
  void set_urgency(double urgency) {
    if (budget_) budget_->set_urgency(urgency);
  }

  [[nodiscard]] bool can_start_transfer() {
    const std::uint32_t max_depth = budget_ ? budget_->get_depth() : kMaxDepth;
    if (depth_ >= max_depth) return false;
    if (!budget_) return true;
    const Duration pause = budget_->acquire_slice();
    if (pause == Duration::zero() || max_depth == kMaxDepth) return true;
    pause_ = pause;
    return false;
  }
  void begin_transfer(std::size_t size_bytes) { depth_ += get_weight(size_bytes); }
  void end_transfer(std::size_t size_bytes, Duration elapsed) {
    depth_ -= get_weight(size_bytes);
    if (budget_ && budget_->get_depth() < kMaxDepth)
      budget_->charge_time(get_weight(size_bytes) * elapsed);
  }

  // Returns the time after which a transfer that the budget has refused can start.
  [[nodiscard]] Duration take_pause() { return std::exchange(pause_, Duration::max()); }

 private:
  static std::uint32_t get_weight(std::size_t size_bytes) {
    return static_cast<std::uint32_t>(divide_rounding_up(size_bytes, 128 * kKiB));
  }

  std::optional<DelayBudget> budget_;
  std::uint32_t depth_ = 0;
  Duration pause_ = Duration::max();
};

}  // namespace pagepool
