#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "checkpoint/checksum_updates.h"
#include "checkpoint/sweep_plan.h"
#include "storage/io_pipeline.h"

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
  [[nodiscard]] std::uint32_t count_images() const { return plan_.image_count; }
  [[nodiscard]] double get_completed_share() const;

 private:
  struct Read {
    enum class State : std::uint8_t { kNotRead, kReading, kRead };

    PooledBuffer buffer;
    State state = State::kNotRead;
  };
  struct Extent : Read {
    PageKey first_key;
    std::vector<bool> writable_pages;  // One element for each page that was patched or verified.
  };

  [[nodiscard]] std::span<std::byte> get_pages(const Read& read, std::size_t first_index,
                                               std::size_t page_count = 1) const {
    return read.buffer.bytes.subspan(first_index * page_size_bytes_, page_count * page_size_bytes_);
  }
  [[nodiscard]] bool can_start_transfer(const CheckpointPace& pace, std::size_t transfer_count,
                                        std::size_t size_bytes) const;
  bool advance_once(const CheckpointPace& pace);
  bool open_volume(VolumeId volume_id);
  void start_read(Read& read, const SharedFile& file, std::uint64_t offset_bytes, Duration timeout);
  void read_next_images();
  void start_extent();
  bool patch_extent(Extent& extent);
  [[nodiscard]] std::optional<bool> patch_page(const SweepPlan::Page& page, Lsn lsn,
                                               std::span<std::byte> bytes);
  [[nodiscard]] bool can_rewrite_page(PageKey key, std::span<const std::byte> bytes) const;
  void write_extent(const Extent& extent);

  const CheckpointContext context_;
  PageTable page_table_;
  std::size_t page_size_bytes_;
  SweepPlan plan_;
  std::uint32_t max_gap_;  // In clean pages between two due ones of an extent.
  std::uint64_t total_block_count_;
  std::uint64_t written_block_count_ = 0;
  std::deque<Read> image_reads_;  // Those of plan_.reads that have started.
  std::uint32_t read_page_count_ = 0;
  std::size_t reading_count_ = 0;
  std::size_t reading_bytes_ = 0;
  // Not the writer's descriptor, whose lock would last as long as a stuck read.
  SharedFile volume_file_;
  // Into plan_.pages: the first that is in no extent, and the first that is not patched.
  std::size_t next_page_index_ = 0;
  std::size_t next_patch_index_ = 0;
  std::deque<Extent> extents_;  // Those whose writes have not started.
  std::size_t extent_bytes_ = 0;
  std::size_t step_page_count_ = 0;
  ChecksumUpdates checksums_;
  std::optional<Error> error_;
};

}  // namespace pagepool
