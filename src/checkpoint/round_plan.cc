#include "checkpoint/round_plan.h"

#include <algorithm>

#include "pool/log_index.h"
#include "storage/run_index.h"

namespace pagepool {
namespace {

// Also sets the end of the plan's range.
std::vector<DirtyPage> select_pages(const SharedState& shared, std::uint64_t max_page_count,
                                    bool includes_successors, RoundPlan& plan) {
  const LogIndex log_index(shared);
  const Lsn head_lsn = shared.header->log.published_lsn.load();
  const Lsn limit_lsn =
      std::min(plan.first_lsn + shared.get_config().get_round_block_count(), head_lsn);
  std::vector<DirtyPage> pages;
  std::size_t selected_count = 0;
  for (Lsn lsn = plan.first_lsn + 1;; ++lsn) {
    const PageKey key = lsn == head_lsn ? kBatchStartKey : log_index.get_key(lsn);
    if (LogIndex::is_batch_start(key)) {
      if (pages.size() > max_page_count && plan.end_lsn != 0) break;
      if (const auto truncation = log_index.find_truncation(lsn - 1))  // Its batch has one block.
        plan.truncations.push_back(*truncation);
      plan.end_lsn = lsn;
      selected_count = pages.size();
      if (lsn >= limit_lsn) break;
    } else if (key.volume_id != 0 && (plan.includes_superseded || !log_index.is_superseded(lsn)) &&
               // A deleted volume's pages would interleave with those of its index's next owner.
               check_page_key(shared, key) == ErrorCode::kOk) {
      pages.push_back({.key = key, .lsn = lsn, .needs_successor = includes_successors});
    }
  }
  pages.resize(selected_count);
  return pages;
}

void sort_by_sweep_key(std::vector<DirtyPage>& pages) {
  std::ranges::sort(pages, [](const DirtyPage& left, const DirtyPage& right) {
    const SweepKey left_key = get_sweep_key(left.key);
    const SweepKey right_key = get_sweep_key(right.key);
    return left_key != right_key ? left_key < right_key : left.lsn > right.lsn;
  });
}

}  // namespace

RunSize RoundPlan::compute_run_size(const InstanceConfig& config, bool is_spilling) const {
  const std::uint64_t segment_count =
      is_spilling ? divide_rounding_up(scattered_pages.size(), config.get_segment_page_count()) : 0;
  return {segment_count, 2 * get_run_index_size(count_pages(), segment_count, truncations.size())};
}

void RoundPlan::mark_all_pages_scattered() {
  std::ranges::copy(std::exchange(in_place_pages, {}), std::back_inserter(scattered_pages));
  sort_by_sweep_key(scattered_pages);
}

RoundPlan plan_round(const CheckpointContext& context, std::uint64_t max_page_count,
                     bool includes_successors) {
  RoundPlan plan{.first_lsn = context.shared.header->log.tail_lsn.load()};
  plan.includes_superseded = includes_successors || context.goal.includes_lsn(plan.first_lsn);
  std::vector<DirtyPage> pages =
      select_pages(context.shared, max_page_count, includes_successors, plan);
  sort_by_sweep_key(pages);
  const auto is_same_page = [](const DirtyPage& left, const DirtyPage& right) {
    return get_sweep_key(left.key) == get_sweep_key(right.key);
  };
  pages.erase(std::unique(pages.begin(), pages.end(), is_same_page), pages.end());

  const std::ptrdiff_t min_dense_count =
      std::max(context.shared.get_config().get_segment_page_count() / 2, kPagesPerOperation);
  for (auto first = pages.begin(), end = first; first != pages.end(); first = end) {
    for (++end; end != pages.end() && get_sweep_key(end->key) == get_sweep_key(end[-1].key) + 1;) {
      ++end;
    }
    for (const DirtyPage& page : std::span(first, end)) {
      const bool is_scattered =
          end - first < min_dense_count && !context.early_checkpoints.contains(page.lsn);
      (is_scattered ? plan.scattered_pages : plan.in_place_pages).push_back(page);
    }
  }
  return plan;
}

}  // namespace pagepool
