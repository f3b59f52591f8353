#pragma once

#include <unordered_map>

#include "recovery/stopped_store.h"
#include "storage/private_version_table.h"
#include "storage/segment_files.h"
#include "storage/volume_reader.h"

namespace pagepool {

// Reads and verifies the pages of a stopped instance with segments.
class StoreReader {
 public:
  // Fills `versions` with the newest version of every page.
  static Result<StoreReader> open(const DataPaths& paths, const Manifest& manifest,
                                  VersionTable& versions);

  [[nodiscard]] const StoppedStore& get_store() const { return store_; }

  // As VolumeReader::read_volume().
  Status read_volume(VolumeId volume_id, std::span<const PageVersion> versions,
                     const VolumeReader::ChunkVisitor& visit_chunk,
                     std::uint64_t first_page_number);

 private:
  StoreReader(const DataPaths& paths, StoppedStore store)
      : store_(std::move(store)), files_(paths, store_.map.get_geometry()) {}

  Status load_map(const DataPaths& paths, VersionTable& versions);
  Status load_log(VersionTable& versions);
  [[nodiscard]] ImageLocation locate_image(PageKey key, Lsn lsn) const;
  Status read_chunk(VolumeId volume_id, std::span<const PageVersion> versions, PageChunk& chunk);

  StoppedStore store_;
  SegmentFiles files_;
  // By leaf key.
  std::unordered_map<MapKey, std::array<RecordLocation, kLeafPageCount>> locations_;
  std::unordered_map<Lsn, LogExtent> log_extents_;  // By version.
  IoPipeline pipeline_;
  AlignedBuffer buffer_;
};

}  // namespace pagepool
