#include "checkpoint/sweep_quota.h"

#include <algorithm>
#include <array>

namespace pagepool {
namespace {

// A resource that the sweep frees only with a whole run, in units of one new run.
struct RunSupply {
  std::uint64_t free_count;
  std::uint64_t capacity;
};

// Assumes that the runs below `first_number` are merged.
std::array<RunSupply, 3> measure_supplies(const CheckpointContext& context, RunSize size,
                                          std::uint64_t first_number) {
  const SharedState& shared = context.shared;
  const std::uint64_t run_count = shared.header->spare.end_run_number.load() - first_number;
  const std::uint64_t element_count = std::max<std::uint64_t>(size.segment_count, 1);
  const std::uint64_t ring_size = shared.run_segments.size();
  return {{{shared.runs.size() - run_count, shared.runs.size()},
           {(ring_size - RunTable(shared).count_ring_elements(first_number)) / element_count,
            ring_size / element_count},
           {context.spare.count_index_positions(size.index_bytes, first_number),
            context.spare.get_index_capacity_bytes() / size.index_bytes}}};
}

// Returns the images that the sweep merges until it has freed `segment_count` segments, or all.
std::uint64_t count_images_to_free(const SharedState& shared, std::uint64_t segment_count) {
  const RunTable runs(shared);
  const SpareState& spare = shared.header->spare;
  const SweepPosition position = spare.sweep_position.load();
  std::vector<std::uint64_t> distances = {0};
  for (auto number = spare.first_run_number.load(); number < spare.end_run_number.load();
       ++number) {
    const Run& run = runs.get_run(number);
    for (std::uint32_t index = 0; index < runs.count_segments(run); ++index) {
      const SweepPosition end = runs.get_release_position(run, index);
      if (is_before(position, end)) distances.push_back(end - position);
    }
  }
  const auto distance = distances.begin() +
                        static_cast<std::ptrdiff_t>(std::min(segment_count, distances.size() - 1));
  std::nth_element(distances.begin(), distance, distances.end());
  return runs.count_images_before(position + *distance);
}

// Returns the images that the sweep merges, at most, until it has merged run `run_number`.
std::uint64_t count_images_to_merge(const RunTable& runs, std::uint64_t run_number) {
  return 1 + runs.count_images_before(runs.get_run(run_number).start_position.load() + kSweepCycle);
}

}  // namespace

bool has_room_for_run(const CheckpointContext& context, RunSize size,
                      std::uint64_t first_run_number) {
  return first_run_number == context.shared.header->spare.end_run_number.load() ||
         std::ranges::all_of(measure_supplies(context, size, first_run_number),
                             [](RunSupply supply) { return supply.free_count != 0; });
}

// All live runs may have started at one position, so that only a whole cycle frees the first. Each
// of the rounds that still fit therefore takes an equal part of all unmerged images.
SweepQuota compute_sweep_quota(const CheckpointContext& context, RunSize size) {
  const RunTable runs(context.shared);
  const SpareState& spare = context.shared.header->spare;
  SweepQuota quota;
  if (runs.count_runs() == 0) return quota;
  for (const auto [free_count, capacity] :
       measure_supplies(context, size, spare.first_run_number.load())) {
    if (2 * free_count >= capacity) continue;
    const double image_count =
        static_cast<double>(count_images_to_merge(runs, spare.end_run_number.load() - 1)) /
        static_cast<double>(free_count + 1);
    quota.preferred_count = std::max(quota.preferred_count, image_count);
    if (4 * free_count < capacity)
      quota.required_count = std::max(quota.required_count, image_count);
  }
  // Likewise the sweep may read a segment of every run before it frees the first.
  const std::uint64_t free_count = context.spare.count_available_segments();
  if (size.segment_count != 0 && free_count < runs.count_runs() + size.segment_count) {
    const std::uint64_t image_count = count_images_to_free(context.shared, size.segment_count) /
                                      (1 + free_count / size.segment_count);
    if (image_count > size.segment_count * context.shared.get_config().get_segment_page_count()) {
      quota.required_count = std::max(quota.required_count, static_cast<double>(image_count));
    }
  }
  quota.preferred_count = std::max(quota.preferred_count, quota.required_count);
  return quota;
}

std::uint64_t count_blocking_images(const CheckpointContext& context, RunSize size) {
  const RunTable runs(context.shared);
  const SpareState& spare = context.shared.header->spare;
  const std::uint64_t free_count =
      context.spare.count_available_segments() + context.spare.count_reserved_segments();
  const std::uint64_t image_count =
      size.segment_count > free_count
          ? count_images_to_free(context.shared, size.segment_count - free_count)
          : 0;
  const auto has_room = [&](std::uint64_t number) {
    return has_room_for_run(context, size, number);
  };
  if (has_room(spare.first_run_number.load())) return image_count;
  const std::uint64_t first_number =
      search_indexes(spare.first_run_number.load(), spare.end_run_number.load(), has_room);
  return std::max(image_count, count_images_to_merge(runs, first_number - 1));
}

}  // namespace pagepool
