#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "checkpoint/checkpoint_context.h"
#include "storage/run_index.h"

namespace pagepool {

// Sorts page images in memory, and writes them to free segments of the spare file. It neither syncs
// them nor makes them visible.
class RunWriter {
 public:
  // `pages` are in sweep key order. It adds their images and segments to `index`.
  RunWriter(const CheckpointContext& context, const std::vector<DirtyPage>& pages, RunIndex& index);

  // Returns true if it stopped only to keep the step short.
  bool advance(const CheckpointPace& pace);
  void abort_job(Error error) { error_ = std::move(error); }

  // Returns the outcome once all I/O has ended.
  [[nodiscard]] std::optional<Status> get_outcome() const;
  [[nodiscard]] double get_completed_share() const;
  [[nodiscard]] std::size_t count_pages() const { return images_.size(); }
  [[nodiscard]] bool is_waiting_for_space() const { return is_waiting_for_space_; }
  // After a success, the pages that must be written in place instead.
  [[nodiscard]] const std::vector<DirtyPage>& get_remaining_pages() const {
    return remaining_pages_;
  }

 private:
  struct Image {
    DirtyPage page;
    bool is_copied = false;
  };

  [[nodiscard]] std::span<std::byte> get_bytes(std::size_t index, std::size_t page_count = 1) const;
  bool copy_next_image();
  void prefetch_images();
  bool write_next_segment();

  const CheckpointContext context_;
  RunIndex& index_;
  std::vector<Image> images_;
  std::vector<std::uint32_t> log_order_;  // Indexes into `images_`.
  // First each image at its index in `images_`; then those still needed, without gaps.
  std::vector<PooledBuffer> segments_;
  std::size_t copied_count_ = 0;  // This and the next count elements of `log_order_`.
  std::size_t prefetched_count_ = 0;
  std::size_t written_count_ = 0;  // Of `images_`, with the skipped ones.
  std::uint32_t in_flight_count_ = 0;
  bool is_waiting_for_space_ = false;
  std::vector<DirtyPage> remaining_pages_;
  std::optional<Error> error_;
};

}  // namespace pagepool
