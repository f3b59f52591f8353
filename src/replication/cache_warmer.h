#pragma once

#include <array>
#include <unordered_map>
#include <vector>

#include "pacing/delay_budget.h"
#include "replication/page_loader.h"

namespace pagepool {

// The primary's answer to a kHotPageRequest.
Status queue_hot_pages(const SharedState& shared, PeerMessage request, PeerConnection& connection);

// Keeps a standby's cache close to the primary's. It cycles over the primary's frames, adopts their
// usage counts, and loads the pages that it lacks from its own disk.
class CacheWarmer {
 public:
  explicit CacheWarmer(StreamContext& context);

  void run_step(PeerConnection& connection);
  Status handle_reply(PeerMessage message);

 private:
  static constexpr std::uint32_t kRankCount = kMaxUsageCount + 2;

  void select_pages();
  void cache_page(const StreamedPage& page);
  void finish_cycle();

  StreamContext& context_;
  DelayBudget budget_;
  PageLoader loader_;
  FrameHolder holder_;
  std::vector<WireHotPage> pages_;
  std::unordered_map<PageKey, std::uint32_t, PageKeyHash> loading_ranks_;
  FrameIndex next_index_ = 0;
  TimePoint request_time_;  // max() while a reply is outstanding.
  TimePoint step_time_;
  std::array<std::uint64_t, kRankCount> rank_counts_{};  // Of this cycle.
  // Pages below this rank only take free frames. It is above 1 if the local pool is the smaller.
  std::uint32_t min_evicting_rank_ = 1;
  bool has_free_frames_ = true;
};

}  // namespace pagepool
