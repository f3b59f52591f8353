#pragma once

#include <vector>

#include "replication/stream_context.h"

namespace pagepool {

// Finds the pages with kDamagedLsn, which no client may read while another member can still repair
// them. Only recovery and a copy store that version, so it ends after a pass that finds none.
class DamageScanner {
 public:
  explicit DamageScanner(const StreamContext& context) : context_(context) {}

  // Inspects a bounded number of pages.
  [[nodiscard]] std::vector<PageKey> scan_pages();

 private:
  void finish_pass();

  const StreamContext& context_;
  std::uint32_t volume_index_ = 0;
  std::uint64_t page_number_ = 0;
  std::uint64_t damaged_count_ = 0;  // In this pass.
  std::uint64_t previous_damaged_count_ = UINT64_MAX;
  Duration pass_delay_{};
  TimePoint next_pass_time_;
};

}  // namespace pagepool
