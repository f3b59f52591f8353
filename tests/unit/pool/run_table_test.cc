#include "pool/run_table.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <random>
#include <set>

#include "pool/live_page_locator.h"
#include "storage/run_index.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

// The keys are spread evenly over a cycle, and the sweep visits one after another.
RC_GTEST_PROP(SweepProperty, KeysAreSweptOnceTheSweepHasVisitedEach, (std::uint64_t seed)) {
  constexpr std::uint64_t kKeyCount = 8;
  constexpr std::uint64_t kStride = kSweepCycle / kKeyCount;
  std::mt19937_64 random(seed);
  // The positions start in the last cycle before they wrap around, or in the first one after it.
  const SweepPosition start = (random() % (2 * kKeyCount) - kKeyCount) * kStride;
  std::set<std::uint64_t> visited;
  for (std::uint64_t step_count = 0; step_count < 3 * kKeyCount; ++step_count) {
    const SweepPosition position = start + step_count * kStride;
    for (std::uint64_t first = 0; first < kKeyCount; ++first) {
      bool is_expected = true;
      for (std::uint64_t last = first; last < kKeyCount; ++last) {
        is_expected &= visited.contains(last);
        const SweepKey last_key = (last + 1) * kStride - 1;
        RC_ASSERT(has_swept_keys(start, position, first * kStride, last_key) == is_expected);
        RC_ASSERT(!has_swept_keys(position, start, first * kStride, last_key));
      }
    }
    const SweepKey next_key = position % kSweepCycle;
    RC_ASSERT(has_swept_keys(start, position, next_key, next_key) == (step_count >= kKeyCount));
    visited.insert(next_key / kStride);
  }
}

// Adds and merges runs as the checkpointer does, beside a model that lists the unmerged images.
class RunTableProperty : public PoolFixture {
 public:
  ~RunTableProperty() override = default;

 protected:
  static constexpr std::uint32_t kPageCount = 24;
  static constexpr std::uint32_t kSegmentCount = 12;
  static constexpr std::uint32_t kSegmentPageCount = 3;

  struct ModelRun {
    Lsn first_lsn;
    std::map<std::uint32_t, std::uint64_t> slots;  // By page number.
    // The segment of each unswept page number from its first image to its last one.
    std::map<std::uint32_t, std::uint64_t> segments;
  };

  void SetUp() override {
    config_.spare_segment_bytes = std::uint64_t{kSegmentPageCount} * config_.page_size_bytes;
    config_.spare_segment_capacity = kSegmentCount;
    config_.run_capacity = 5;
    create_pool(/*extent_count=*/1);
    shared_.header->log.tail_lsn.store(kFirstLsn);
    shared_.header->spare.sweep_position.store(0 - 2 * kSweepCycle);
  }

  void add_run() {
    std::vector<std::uint32_t> free_segments;
    for (std::uint32_t segment = 0; segment < kSegmentCount; ++segment) {
      if (std::ranges::none_of(model_, [&](const auto& run) { return uses_segment(run, segment); }))
        free_segments.push_back(segment);
    }
    std::ranges::shuffle(free_segments, random_);
    const Lsn first_lsn = shared_.header->log.tail_lsn.load();
    RunIndex index{first_lsn, first_lsn + kPageCount, shared_.header->spare.sweep_position.load()};
    ModelRun run{first_lsn};
    const std::uint64_t density = random_() % 4;
    for (std::uint32_t page_number = 0; page_number < kPageCount; ++page_number) {
      const std::size_t count = index.images.size();
      if (random_() % 4 >= density || count == free_segments.size() * kSegmentPageCount) continue;
      if (count % kSegmentPageCount == 0)
        index.segments.push_back(free_segments[index.segments.size()]);
      run.slots[page_number] =
          std::uint64_t{index.segments.back()} * kSegmentPageCount + count % kSegmentPageCount;
      const bool is_first = count % kSegmentPageCount == 0;
      for (auto covered = is_first ? page_number : index.images.back().key.page_number;
           covered <= page_number; ++covered) {
        run.segments[covered] = index.segments.back();
      }
      index.images.push_back({{kVolumeId, page_number}, page_number});
    }
    if (!RunTable(shared_).has_room(index.segments.size())) return;
    RunTable(shared_).stage_run(index, {});
    check_locations();
    shared_.header->spare.end_run_number.add_as_owner(1);
    shared_.header->log.tail_lsn.store(index.end_lsn);
    model_.push_back(run);
  }

  void advance_sweep() {
    SpareState& spare = shared_.header->spare;
    const SweepPosition position = spare.sweep_position.load();
    const SweepKey first_key = position % kSweepCycle;
    SweepKey end_key = first_key + 1 + random_() % 12;
    if (end_key >= kPageCount) end_key = kSweepCycle;
    for (ModelRun& run : model_) {
      for (auto* pages : {&run.slots, &run.segments}) {
        std::erase_if(*pages, [&](const auto& page) {
          return page.first >= first_key && page.first < end_key;
        });
      }
    }
    spare.sweep_position.store(position - first_key + end_key);
    while (RunTable(shared_).count_runs() != 0 &&
           model_[spare.first_run_number.load()].slots.empty()) {
      spare.first_run_number.add_as_owner(1);
    }
  }

  void check_locations() const {
    const std::size_t run_count = std::min<std::size_t>(model_.size(), config_.run_capacity + 1);
    for (const auto& [first_lsn, slots, segments] : std::span(model_).last(run_count)) {
      for (std::uint32_t page_number = 0; page_number < kPageCount; ++page_number) {
        const bool is_spilled = slots.contains(page_number);
        const ImageLocation location = LivePageLocator(shared_).locate_image(
            {kVolumeId, page_number}, first_lsn + page_number);
        RC_ASSERT((location.source == ImageSource::kSpare) == is_spilled);
        const std::uint64_t slot = location.offset_bytes / config_.page_size_bytes;
        RC_ASSERT(slot == (is_spilled ? slots.at(page_number) : page_number));
      }
    }
  }

  void check_segments() const {
    const RunTable table(shared_);
    const SpareState& spare = shared_.header->spare;
    for (auto number = spare.first_run_number.load(); number < model_.size(); ++number) {
      const auto& run = table.get_run(number);
      for (std::uint32_t index = 0; index < table.count_segments(run); ++index) {
        const auto segment = table.get_segment(run, index).first_slot.load() / kSegmentPageCount;
        RC_ASSERT(table.is_swept(run, index, spare.sweep_position.load()) !=
                  uses_segment(model_[number], segment));
      }
    }
  }

  void check_image_counts() {
    const SweepPosition position = shared_.header->spare.sweep_position.load();
    const SweepKey end_key = random_() % kPageCount;
    for (const std::uint64_t distance : {(end_key - position) % kSweepCycle, kSweepCycle}) {
      std::uint64_t expected_count = 0;
      for (const ModelRun& run : model_) {
        expected_count += std::ranges::count_if(run.slots, [&](const auto& page) {
          return (page.first - position) % kSweepCycle < distance;
        });
      }
      RC_ASSERT(RunTable(shared_).count_images_before(position + distance) == expected_count);
    }
  }

  std::mt19937_64 random_{*rc::gen::arbitrary<std::uint64_t>()};

 private:
  static bool uses_segment(const ModelRun& run, std::uint64_t segment) {
    return std::ranges::any_of(run.segments,
                               [&](const auto& page) { return page.second == segment; });
  }

  std::vector<ModelRun> model_;  // By run number.
};

RC_GTEST_FIXTURE_PROP(RunTableProperty, FindsExactlyTheUnmergedImagesWhileSegmentsAreReused, ()) {
  for (int step_index = 0; step_index < 80; ++step_index) {
    random_() % 2 == 0 ? add_run() : advance_sweep();
    check_locations();
    check_segments();
    check_image_counts();
  }
  RC_ASSERT(shared_.header->spare.first_run_number.load() > config_.run_capacity);
}

}  // namespace
}  // namespace pagepool
