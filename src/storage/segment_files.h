#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>

#include "base/store_geometry.h"
#include "platform/file.h"
#include "storage/data_paths.h"

namespace pagepool {

// The segments of `wal_segments` are numbered apart from those of the store.
struct SegmentId {
  bool operator==(const SegmentId&) const = default;

  SegmentNumber number = 0;
  bool is_in_log_file = false;
};

// Consecutive segments, from `first` to below `end`.
struct SegmentRange {
  bool operator==(const SegmentRange&) const = default;

  SegmentNumber first = 0;
  SegmentNumber end = 0;
};

// The files that hold segments, and the locks that show a write in flight. One thread uses an
// object; a background task takes a copy.
class SegmentFiles {
 public:
  SegmentFiles(DataPaths paths, const StoreGeometry& geometry)
      : paths_(std::move(paths)), geometry_(geometry) {}

  [[nodiscard]] const StoreGeometry& get_geometry() const { return geometry_; }
  [[nodiscard]] std::string get_path(SegmentId segment) const;
  // Of the segment's start in its file.
  [[nodiscard]] std::uint64_t get_offset_bytes(SegmentId segment) const;

  // Returns the segment's file, which stays open for direct reads.
  Result<std::shared_ptr<const File>> open_for_reads(SegmentId segment);
  // Opens the segment's file anew and takes the segment's lock, which lasts until the file is
  // closed and its I/O has ended. Every write to a segment goes through such a file.
  Result<File> open_for_writes(SegmentId segment) const;
  // Whether a write or a hole punch may be in flight, also one of this process.
  Result<bool> is_locked(SegmentId segment);

  // The remaining functions block.

  // Reserves the disk space of store segments, durably. Creates missing files.
  Status allocate_segments(SegmentRange range) const;
  // Frees the disk space of store segments that the current root lists as absent.
  Status punch_segments(SegmentRange range) const;
  // Writes every block of a free segment, so that no later write changes the file's extents.
  Status zero_segment(SegmentId segment) const;
  // Writes whole aligned blocks, syncs them and reads them back.
  Status write_and_verify(SegmentId segment, std::uint64_t offset_bytes,
                          std::span<const std::byte> blocks) const;

 private:
  // Calls visit(part, byte range) for the part of `range` in each file.
  template <typename Visit>
  Status visit_files(SegmentRange range, const Visit& visit) const;

  DataPaths paths_;
  StoreGeometry geometry_;
  std::map<std::int64_t, std::shared_ptr<const File>> readers_;  // By N; -1 for `wal_segments`.
};

// As SegmentFiles::zero_segment(), for a file from open_for_writes().
Status write_zero_blocks(const File& file, FileRange range);

}  // namespace pagepool
