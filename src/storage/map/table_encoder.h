#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "platform/aligned_buffer.h"
#include "storage/map/stored_map.h"

namespace pagepool {

// The new directory from `first_key` to below `end_key`.
struct DirectoryRange {
  MapKey first_key = 0;
  MapKey end_key = kMapKeyEnd;
  std::uint64_t covered_sequence = 0;
  std::vector<DirectoryEntry> entries;
};

// The blocks at the start of a table segment. Its second half gets a copy of them.
struct TableSegmentImage {
  SegmentNumber segment = 0;
  std::shared_ptr<const AlignedBuffer> blocks;
};

struct EncodedTables {
  std::vector<TableSegmentImage> images;
  WrittenTables written;
};

// Forms the parts, the index and the root of a write-back's commit. It writes all tables other than
// the directory whole, so that a start needs only the end of the journal.
class TableEncoder {
 public:
  // `directory` is consecutive ranges that replace whole parts. `segments` is the current segment
  // table. `map` and `directory` must not change while this object exists.
  TableEncoder(const StoredMap& map, std::span<const DirectoryRange> directory,
               Table<SegmentEntry> segments);

  [[nodiscard]] std::size_t get_segment_count() const { return image_sizes_.size(); }

  // Call it once. The segment table must list all these segments as free. `leaf_segments` are those
  // that `directory` names, and there are get_segment_count() `table_segments`.
  [[nodiscard]] EncodedTables encode_tables(std::span<const SegmentNumber> leaf_segments,
                                            std::span<const SegmentNumber> table_segments);

 private:
  struct Item {
    std::span<const std::byte> bytes;
    std::size_t image_index = 0;
    std::size_t offset_bytes = 0;
  };
  // The new parts of one table below `end_key`. The two vectors correspond.
  struct PartRun {
    std::uint64_t end_key;
    std::vector<PartReference> references;
    std::vector<Item> items;
  };

  template <typename Entry>
  void add_parts(std::span<const Entry> entries, std::uint64_t covered_sequence,
                 std::uint64_t first_key = 0, std::uint64_t end_key = PartReference::kKeyEnd);
  Item place_item(std::span<const std::byte> bytes);
  void set_segment_state(SegmentNumber segment, SegmentState state);
  void trim_journal();
  void free_unreachable_segments();

  const StoredMap& map_;
  Table<SegmentEntry> segments_;
  WrittenTables written_;
  std::vector<PartRun> runs_;
  Item index_item_;
  std::vector<std::size_t> image_sizes_;
};

}  // namespace pagepool
