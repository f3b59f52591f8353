#include "checkpoint/sweep_plan.h"

#include <algorithm>
#include <queue>

namespace pagepool {
namespace {

// The next image of one run.
struct RunCursor {
  bool operator<(const RunCursor& other) const { return key > other.key; }

  SweepKey key;
  SweepKey end_key;
  const Run* run;
  std::uint32_t image_index;
};

struct SpilledImage {
  std::uint64_t slot;
  std::size_t page_index;  // In SweepPlan::pages.
};

// Each cursor covers the images that are due in the rest of the current cycle.
std::priority_queue<RunCursor> create_cursors(const SharedState& shared, SweepPosition position) {
  const RunTable runs(shared);
  const SpareState& spare = shared.header->spare;
  const auto get_key = [position](SweepPosition other) {
    return static_cast<SweepKey>(std::clamp<std::int64_t>(
        static_cast<std::int64_t>(other - round_down(position, kSweepCycle)),
        static_cast<std::int64_t>(position % kSweepCycle), kSweepCycle));
  };
  std::priority_queue<RunCursor> cursors;
  for (auto number = spare.first_run_number.load(); number < spare.end_run_number.load();
       ++number) {
    const Run& run = runs.get_run(number);
    const SweepKey first_key = get_key(run.start_position.load());
    const SweepKey end_key = get_key(run.start_position.load() + kSweepCycle);
    if (first_key == end_key) continue;
    const std::uint32_t image_index = runs.find_first_image(run, first_key);
    const SweepKey key = runs.get_image_key(run, image_index);
    if (key < end_key) cursors.push({key, end_key, &run, image_index});
  }
  return cursors;
}

// Reads each segment once, from its first to its last image that the pool lacks.
void plan_reads(const SharedState& shared, std::vector<SpilledImage> images, SweepPlan& plan) {
  const std::uint32_t segment_page_count = shared.get_config().get_segment_page_count();
  const auto is_cached = [&](const SpilledImage& image) {
    return PageTable(shared).load_entry(plan.pages[image.page_index].image.key).is_resident();
  };
  std::ranges::sort(images, {}, &SpilledImage::slot);
  for (auto next = images.begin(); next != images.end();) {
    auto first = next;
    const std::uint64_t segment = first->slot / segment_page_count;
    while (next != images.end() && next->slot / segment_page_count == segment) ++next;
    auto end = next;
    while (first != end && is_cached(*first)) ++first;
    while (first != end && is_cached(end[-1])) --end;
    if (first == end) continue;
    for (const SpilledImage& image : std::span(first, end)) {
      plan.pages[image.page_index].read_index = plan.reads.size();
      plan.pages[image.page_index].image_index = image.slot - first->slot;
    }
    plan.reads.push_back({first->slot, static_cast<std::uint32_t>(end[-1].slot - first->slot + 1)});
    plan.read_page_count += plan.reads.back().page_count;
  }
}

}  // namespace

SweepPlan plan_sweep(const CheckpointContext& context) {
  const SharedState& shared = context.shared;
  const RunTable runs(shared);
  const SweepPosition position = shared.header->spare.sweep_position.load();
  const std::uint32_t max_image_count =
      context.get_batch_size() * shared.get_config().get_segment_page_count();
  SweepPlan plan{.first_lsn = runs.get_merged_lsn()};
  std::vector<SpilledImage> images;
  std::priority_queue<RunCursor> cursors = create_cursors(shared, position);
  while (!cursors.empty() && plan.image_count < max_image_count) {
    const SweepKey sweep_key = cursors.top().key;
    const std::span<VolumeSlot> volumes = shared.get_used_volumes();
    const std::uint32_t volume_index = sweep_key >> 32;
    const PageKey key{volume_index < volumes.size() ? volumes[volume_index].status.load().id : 0,
                      static_cast<std::uint32_t>(sweep_key)};
    const Lsn lsn =
        check_page_key(shared, key) == ErrorCode::kOk ? PageTable(shared).load_lsn(key) : 0;
    bool is_due = context.goal.needs_successor(plan.first_lsn, lsn);
    for (; !cursors.empty() && cursors.top().key == sweep_key; ++plan.image_count) {
      RunCursor cursor = cursors.top();
      cursors.pop();
      if (lsn >= cursor.run->first_lsn.load() && lsn < cursor.run->end_lsn.load()) {
        images.push_back({runs.get_image_slot(*cursor.run, cursor.image_index), plan.pages.size()});
        is_due = true;
      }
      cursor.key = runs.get_image_key(*cursor.run, ++cursor.image_index);
      if (cursor.key < cursor.end_key) cursors.push(cursor);
    }
    if (is_due) plan.pages.push_back({{key, lsn}});
  }
  plan.end_position =
      round_down(position, kSweepCycle) + (cursors.empty() ? kSweepCycle : cursors.top().key);
  plan_reads(shared, std::move(images), plan);
  return plan;
}

}  // namespace pagepool
