#include "pool/run_table.h"

#include <algorithm>

#include "storage/manifest.h"
#include "storage/run_index.h"

namespace pagepool {

std::optional<std::uint64_t> RunTable::find_slot(PageKey key, Lsn lsn) const {
  const SweepKey sweep_key = get_sweep_key(key);
  while (true) {
    const SweepPosition position = spare_.sweep_position.load();
    const std::uint64_t first_number = spare_.first_run_number.load();
    const std::uint64_t end_number = spare_.end_run_number.load();
    std::optional<std::uint64_t> slot;
    if (first_number < end_number && lsn >= get_run(first_number).first_lsn.load()) {
      const Run& run =
          get_run(search_indexes(first_number, end_number - 1, [&](std::uint64_t number) {
            return lsn < get_run(number).end_lsn.load();
          }));
      if (!has_swept_keys(run.start_position.load(), position, sweep_key, sweep_key)) {
        const std::uint32_t index = find_first_image(run, sweep_key);
        if (get_image_key(run, index) == sweep_key) slot = get_image_slot(run, index);
      }
    }
    if (spare_.sweep_position.load() == position &&
        spare_.first_run_number.load() == first_number) {
      return slot;
    }
  }
}

std::uint32_t RunTable::find_first_image(const Run& run, SweepKey key) const {
  const std::uint64_t first_index =
      segment_page_count_ * search_indexes(0, count_segments(run), [&](std::uint64_t index) {
        return key <= get_segment(run, index).last_key.load();
      });
  if (key <= get_image_key(run, first_index)) {
    return std::min<std::uint64_t>(first_index, run.image_count.load());
  }
  return search_indexes(first_index, first_index + segment_page_count_,
                        [&](std::uint64_t index) { return key <= get_image_key(run, index); });
}

SweepKey RunTable::get_image_key(const Run& run, std::uint32_t image_index) const {
  if (image_index >= run.image_count.load()) return kSweepCycle;
  // This one stays valid after the segment has been reused.
  if (image_index % segment_page_count_ == 0) {
    return get_segment(run, image_index / segment_page_count_).first_key.load();
  }
  return shared_.spare_keys[get_image_slot(run, image_index)].load();
}

SweepPosition RunTable::get_release_position(const Run& run, std::uint32_t segment_index) const {
  const RunSegment& segment = get_segment(run, segment_index);
  return get_sweep_end(run.start_position.load(), segment.first_key.load(),
                       segment.last_key.load());
}

Lsn RunTable::get_merged_lsn() const {
  return count_runs() == 0 ? shared_.header->log.tail_lsn.load()
                           : get_run(spare_.first_run_number.load()).first_lsn.load();
}

std::uint64_t RunTable::get_end_segment_number() const {
  if (count_runs() == 0) return 0;
  const Run& run = get_run(spare_.end_run_number.load() - 1);
  return run.first_segment_number.load() + count_segments(run);
}

bool RunTable::has_room(std::uint64_t segment_count) const {
  return count_runs() < shared_.runs.size() &&
         count_ring_elements(spare_.first_run_number.load()) + segment_count <=
             shared_.run_segments.size();
}

std::uint64_t RunTable::count_ring_elements(std::uint64_t first_number) const {
  if (first_number == spare_.end_run_number.load()) return 0;
  return get_end_segment_number() - get_run(first_number).first_segment_number.load();
}

std::uint64_t RunTable::count_images_before(SweepPosition end) const {
  const SweepPosition position = spare_.sweep_position.load();
  std::uint64_t image_count = 0;
  for (auto number = spare_.first_run_number.load(); number < spare_.end_run_number.load();
       ++number) {
    const Run& run = get_run(number);
    const SweepPosition first = std::max(position, run.start_position.load(), is_before);
    const SweepPosition last = std::min(end, run.start_position.load() + kSweepCycle, is_before);
    if (!is_before(first, last)) continue;
    if (first / kSweepCycle != last / kSweepCycle) image_count += run.image_count.load();
    image_count += find_first_image(run, last % kSweepCycle);
    image_count -= find_first_image(run, first % kSweepCycle);
  }
  return image_count;
}

CheckpointCommit RunTable::load_newest_commit() const {
  if (spare_.has_pending_commit.load()) return spare_.pending_commit;
  return {shared_.header->log.tail_lsn.load(), spare_.sweep_position.load(),
          spare_.first_run_number.load(), spare_.end_run_number.load()};
}

SpareRecord RunTable::make_spare_record(const CheckpointCommit& commit) const {
  if (commit.first_run_number == commit.end_run_number) return {};
  return {commit.sweep_position, get_run(commit.end_run_number - 1).index,
          static_cast<std::uint32_t>(commit.end_run_number - commit.first_run_number),
          segment_page_count_, shared_.get_config().spare_segment_capacity};
}

void RunTable::stage_run(const RunIndex& index, RunIndexLocation location, CheckpointerView view) {
  Run& run = get_run(spare_.end_run_number.load());
  run.first_segment_number.store_release(get_end_segment_number(), view);
  run.first_lsn.store_release(index.first_lsn, view);
  run.end_lsn.store_release(index.end_lsn, view);
  run.start_position.store_release(index.start_position, view);
  run.image_count.store_release(index.images.size(), view);
  run.index = location;
  std::span<const RunPage> images = index.images;
  for (std::uint32_t segment_index = 0; !images.empty(); ++segment_index) {
    const auto pages = images.first(std::min<std::size_t>(images.size(), segment_page_count_));
    std::uint64_t slot = std::uint64_t{index.segments[segment_index]} * segment_page_count_;
    RunSegment& segment = get_segment(run, segment_index);
    segment.first_key.store_release(get_sweep_key(pages.front().key), view);
    segment.last_key.store_release(get_sweep_key(pages.back().key), view);
    segment.first_slot.store_release(slot, view);
    for (const RunPage& page : pages) {
      shared_.spare_keys[slot++].store_release(get_sweep_key(page.key), view);
    }
    images = images.subspan(pages.size());
  }
}

}  // namespace pagepool
