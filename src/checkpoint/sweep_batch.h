#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "checkpoint/checksum_updates.h"
#include "checkpoint/sweep_plan.h"

namespace pagepool {

// Merges one range of keys from all runs into the volume files. It reads their images, and then
// reads, patches and rewrites one extent after another. It holds a volume's lock from before the
// first read until the sync, so nobody else writes an extent meanwhile. Repeating it is harmless.
class SweepBatch {
 public:
  explicit SweepBatch(const CheckpointContext& context);

  // Returns true if it stopped only to keep the step short.
  bool advance(const CheckpointPace& pace);
  void abort_job(Error error) { error_ = std::move(error); }

  // Returns the outcome once all I/O has ended.
  [[nodiscard]] std::optional<Status> get_outcome() const;
  [[nodiscard]] SweepPosition get_end_position() const { return plan_.end_position; }

 private:
  struct Extent {
    enum class State : std::uint8_t { kNotRead, kReading, kRead };

    PageKey first_key;
    std::span<std::byte> bytes;
    State state = State::kNotRead;
    std::vector<bool> writable_pages;   // One element for each page that was patched or verified.
    std::uint32_t in_flight_count = 0;  // Of its writes.
  };

  [[nodiscard]] double get_completed_share() const;
  [[nodiscard]] std::span<std::byte> get_pages(std::span<std::byte> bytes, std::size_t first_index,
                                               std::size_t page_count = 1) const {
    return bytes.subspan(first_index * page_size_bytes_, page_count * page_size_bytes_);
  }
  bool advance_once(const CheckpointPace& pace);
  void read_next_images();
  void start_extent();
  bool patch_extent(Extent& extent);
  [[nodiscard]] std::optional<bool> patch_page(const SweepPlan::Page& page, Lsn lsn,
                                               std::span<std::byte> bytes);
  [[nodiscard]] bool can_rewrite_page(PageKey key, std::span<const std::byte> bytes) const;
  void write_extent(Extent& extent);

  const CheckpointContext context_;
  PageTable page_table_;
  std::size_t page_size_bytes_;
  SweepPlan plan_;
  std::span<std::byte> image_buffer_;
  std::vector<bool> is_image_read_;                   // By page of that buffer.
  std::vector<std::span<std::byte>> extent_buffers_;  // The unused ones.
  std::size_t next_read_index_ = 0;
  std::uint32_t read_page_count_ = 0;
  std::size_t reading_bytes_ = 0;
  // Into plan_.pages: the first that is in no extent, and the first that is not patched.
  std::size_t next_page_index_ = 0;
  std::size_t next_patch_index_ = 0;
  std::deque<Extent> extents_;
  std::size_t written_extent_count_ = 0;  // The first ones, whose writes have started.
  std::size_t step_page_count_ = 0;
  ChecksumUpdates checksums_;
  std::optional<Error> error_;
};

}  // namespace pagepool
