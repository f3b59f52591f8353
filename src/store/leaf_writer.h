#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "storage/map/leaf.h"
#include "store/store_context.h"
#include "store/verified_write.h"

namespace pagepool {

// Fills newly allocated segments with leaves, and verifies them. A segment whose write is stuck or
// fails is written again elsewhere. The segments stay reserved.
class LeafWriter {
 public:
  LeafWriter(const StoreContext& context, TransferLimit& limit)
      : context_(context), limit_(limit) {}

  // False while a full segment waits behind the one that is being written.
  [[nodiscard]] bool has_capacity() const { return images_.size() <= 2; }
  // Copies `leaf`. Call it in key order.
  void add_leaf(const Leaf& leaf);
  // No leaf follows, so the last segment is written even if it is not full.
  void finish_input() { is_input_finished_ = true; }

  // Call it in each step. After an error, the next call repeats the write.
  Status advance();
  [[nodiscard]] bool is_idle() const { return images_.empty(); }

  // Of the leaves that have been verified.
  [[nodiscard]] std::vector<DirectoryEntry> take_entries() { return std::move(entries_); }
  [[nodiscard]] const std::vector<SegmentNumber>& get_segments() const { return segments_; }

 private:
  // The contents of one segment. The addresses of its entries are offsets.
  struct Image {
    std::vector<TransferBuffer> chunks;
    std::vector<DirectoryEntry> entries;
  };

  Status start_write();

  const StoreContext& context_;
  TransferLimit& limit_;
  std::deque<Image> images_;
  bool is_input_finished_ = false;
  // For the first image.
  std::vector<SegmentNumber> reserved_segments_;  // At most one.
  std::optional<VerifiedWrite> write_;

  std::vector<DirectoryEntry> entries_;
  std::vector<SegmentNumber> segments_;
};

// Replaces `reserved`, the segments of a failed write if any, with `segment_count` newly allocated
// ones. As far as possible these differ. Call it again after an error.
Status reserve_map_segments(SegmentAllocator& segments, std::size_t segment_count,
                            std::vector<SegmentNumber>& reserved);

}  // namespace pagepool
