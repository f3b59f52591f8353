#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "layout/shared_state.h"

namespace pagepool {

// Returns the first index in [first_index, end_index) that satisfies `predicate`, or `end_index`.
// It also ends if a concurrent writer leaves the elements unordered.
template <typename Predicate>
std::uint64_t search_indexes(std::uint64_t first_index, std::uint64_t end_index,
                             Predicate predicate) {
  while (first_index < end_index) {
    const std::uint64_t index = first_index + (end_index - first_index) / 2;
    predicate(index) ? end_index = index : first_index = index + 1;
  }
  return end_index;
}

struct RunIndex;
struct SpareRecord;

// The sorted runs in shared memory. Only find_slot() may run beside their writer.
class RunTable {
 public:
  explicit RunTable(const SharedState& shared)
      : shared_(shared),
        spare_(shared.header->spare),
        segment_page_count_(shared.get_config().get_segment_page_count()) {}

  // Returns the offset in pages of an image that the sweep has not passed.
  [[nodiscard]] std::optional<std::uint64_t> find_slot(PageKey key, Lsn lsn) const;

  // Every page version below it is in its volume file.
  [[nodiscard]] Lsn get_merged_lsn() const;
  [[nodiscard]] std::uint64_t count_runs() const {
    return spare_.end_run_number.load() - spare_.first_run_number.load();
  }
  [[nodiscard]] bool has_room(std::uint64_t segment_count) const;
  // Counts the elements of the segment ring that the live runs from `first_number` on occupy.
  [[nodiscard]] std::uint64_t count_ring_elements(std::uint64_t first_number) const;
  // Counts the images between the sweep's position and `end`, superseded ones too.
  [[nodiscard]] std::uint64_t count_images_before(SweepPosition end) const;

  // Returns the pending commit, or else the published state.
  [[nodiscard]] CheckpointCommit load_newest_commit() const;
  [[nodiscard]] SpareRecord make_spare_record(const CheckpointCommit& commit) const;

  // Fills the run at SpareState::end_run_number, which the caller raises once the run is durable.
  void stage_run(const RunIndex& index, RunIndexLocation location, CheckpointerView view = {});

  [[nodiscard]] Run& get_run(std::uint64_t run_number) const {
    return shared_.runs[run_number % shared_.runs.size()];
  }
  [[nodiscard]] std::uint32_t count_segments(const Run& run) const {
    return divide_rounding_up(run.image_count.load(), segment_page_count_);
  }
  [[nodiscard]] RunSegment& get_segment(const Run& run, std::uint32_t segment_index) const {
    const std::span<RunSegment> ring = shared_.run_segments;
    return ring[(run.first_segment_number.load() + segment_index) % ring.size()];
  }
  // Returns the position of the sweep from which the segment is free.
  [[nodiscard]] SweepPosition get_release_position(const Run& run,
                                                   std::uint32_t segment_index) const;
  [[nodiscard]] bool is_swept(const Run& run, std::uint32_t segment_index,
                              SweepPosition position) const {
    return !is_before(position, get_release_position(run, segment_index));
  }

  // Returns the index of the first image from `key` on, which the sweep must not have passed.
  [[nodiscard]] std::uint32_t find_first_image(const Run& run, SweepKey key) const;
  // Returns kSweepCycle for the index after the last image.
  [[nodiscard]] SweepKey get_image_key(const Run& run, std::uint32_t image_index) const;
  [[nodiscard]] std::uint64_t get_image_slot(const Run& run, std::uint32_t image_index) const {
    return get_segment(run, image_index / segment_page_count_).first_slot.load() +
           image_index % segment_page_count_;
  }

 private:
  [[nodiscard]] std::uint64_t get_end_segment_number() const;

  const SharedState& shared_;
  SpareState& spare_;
  std::uint32_t segment_page_count_;
};

}  // namespace pagepool
