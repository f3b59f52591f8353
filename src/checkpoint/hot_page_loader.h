#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "access/page_reader.h"
#include "pacing/delay_budget.h"
#include "platform/background_task.h"
#include "storage/hot_page_file.h"

namespace pagepool {

// Warms up the pool: reads the pages of the saved list into free frames, hottest first, until the
// list or the free frames run out. It evicts nothing, so a successor simply starts again.
class HotPageLoader {
 public:
  HotPageLoader(Participant& participant, const PageFiles& files, std::string path);

  // As Service::run_step().
  Duration run_step();

  [[nodiscard]] bool is_finished() const { return list_ == nullptr; }
  [[nodiscard]] int get_io_descriptor() const { return reader_.get_io_descriptor(); }

 private:
  struct HotPage {
    PageKey key;
    std::uint8_t usage_count;
  };

  [[nodiscard]] std::optional<HotPage> take_next_page();
  // Returns the time after which more reads can start, unless a completion comes first.
  [[nodiscard]] Duration advance_reads();
  // Returns false while the read is pending.
  [[nodiscard]] bool try_load_page(HotPage page);

  const SharedState& shared_;
  PoolMapping& mapping_;
  PageReader reader_;
  FrameHolder holder_;
  DelayBudget budget_;
  std::shared_ptr<HotPageList> list_;  // Filled by `task_`.
  BackgroundTask task_;
  std::uint8_t next_usage_count_ = kMaxUsageCount;
  std::size_t next_key_index_ = 0;
  std::vector<HotPage> pending_pages_;
  std::vector<std::byte> buffer_;
  bool has_free_frames_ = true;
  std::uint64_t loaded_count_ = 0;
  TimePoint start_time_ = get_time();
  TimePoint step_time_;
};

}  // namespace pagepool
