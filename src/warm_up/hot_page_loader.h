#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "platform/background_task.h"
#include "warm_up/evicted_page_scan.h"
#include "warm_up/range_loader.h"

namespace pagepool {

// Refills the pool: after a start with the pages of the saved list, and after a grow with those
// that shrinks have evicted. It uses only free frames, so a successor simply starts again.
class HotPageLoader {
 public:
  HotPageLoader(Participant& participant, const PageFiles& files, std::string path);

  // As Service::run_step().
  Duration run_step();

  // Until the next grow.
  [[nodiscard]] bool is_finished() const { return planning_ == nullptr; }
  [[nodiscard]] int get_io_descriptor() const { return reader_.get_io_descriptor(); }

 private:
  // The task owns it while that is pending.
  struct Planning {
    HotPageList list;
    std::uint64_t listed_count = 0;
    RefillPlan plan;
  };

  [[nodiscard]] std::uint32_t get_committed_extent_count() const;
  [[nodiscard]] bool is_pool_draining() const;
  void check_pool_size();
  // With a `path`, the list comes from that file.
  void start_planning(std::optional<std::string> path);
  [[nodiscard]] Duration advance_refill();
  void finish_refill();

  Participant& participant_;
  const SharedState& shared_;
  WarmUpState& state_;
  PageReader reader_;
  FrameIndex max_allocation_limit_ = 0;  // That this process has seen.

  // The refill in progress has these stages, in this order.
  std::optional<EvictedPageScan> scan_;
  BackgroundTask task_;
  std::optional<RangeLoader> loader_;
  std::shared_ptr<Planning> planning_ = std::make_shared<Planning>();
  std::uint64_t frame_count_;  // That it can expect to be free.
  // The size of the pool that a refill after a grow fills, or 0.
  std::uint32_t target_extent_count_ = 0;
  TimePoint start_time_ = get_time();
};

}  // namespace pagepool
