#include "recovery/store_creation.h"

#include <algorithm>

#include "storage/durable_file.h"
#include "storage/log_file.h"
#include "storage/map/initial_map.h"
#include "storage/root_file.h"
#include "storage/segment_files.h"
#include "storage/store_shares.h"

namespace pagepool {
namespace {

// The checkpointer assigns the others. Each costs the time to zero its segment.
constexpr std::uint32_t kInitialSlotCount = 2;

StoreSettings make_store_settings(const Manifest& manifest, bool has_log_file) {
  const std::uint64_t spare_bytes = manifest.store.spare_bytes;
  return {manifest.get_geometry(), manifest.instance.log_block_count, has_log_file,
          spare_bytes != 0 ? std::optional(spare_bytes) : std::nullopt};
}

SegmentNumber count_store_segments(const StoreSettings& settings,
                                   std::span<const CatalogEntry> volumes) {
  StoreContents contents;
  for (const CatalogEntry& volume : volumes) {
    if (volume.is_live()) contents.add_volume(volume.page_count);
  }
  return compute_store_shares(settings, contents).count_segments();
}

}  // namespace

std::uint64_t round_log_block_count(const StoreGeometry& geometry, std::uint64_t block_count) {
  return std::max(block_count / geometry.slot_block_count, kMinLogSlotCount) *
         geometry.slot_block_count;
}

bool is_same_log_size(const Manifest& manifest, std::optional<std::uint64_t> size_bytes) {
  if (!size_bytes) return true;
  std::uint64_t block_count = *size_bytes / kBlockSizeBytes;
  if (manifest.instance.has_feature(TestFeature::kSegments))
    block_count = round_log_block_count(manifest.get_geometry(), block_count);
  return block_count == manifest.instance.log_block_count;
}

Status allocate_store_shares(const DataPaths& paths, const Manifest& manifest, bool has_log_file,
                             std::span<const CatalogEntry> volumes) {
  const StoreSettings settings = make_store_settings(manifest, has_log_file);
  return SegmentFiles(paths, settings.geometry)
      .allocate_segments({0, count_store_segments(settings, volumes)});
}

Status create_store(const DataPaths& paths, const Manifest& manifest,
                    std::span<const CatalogEntry> volumes, const std::string& manifest_path) {
  const StoreGeometry geometry = manifest.get_geometry();
  const InstanceRecord& instance = manifest.instance;
  const bool has_log_file = paths.log_directory != paths.data_directory;
  const StoreSettings settings = make_store_settings(manifest, has_log_file);
  const StoreRoot root{.sequence = 1,
                       .instance_id = instance.instance_id,
                       .tail_lsn = manifest.tail_lsn,
                       .retained_lsn = manifest.tail_lsn,
                       .history_id = instance.instance_id,
                       .segment_count = count_store_segments(settings, volumes),
                       .log_segment_count = count_log_file_segments(settings)};
  PAGEPOOL_TRY(SegmentFiles(paths, geometry).allocate_segments({0, root.segment_count}));
  if (has_log_file) {
    PAGEPOOL_TRY(create_log_file(get_staging_path(paths.get_log_segments_path()), instance,
                                 paths.data_directory,
                                 geometry.get_address(root.log_segment_count)));
  }

  StoreTables tables;
  for (const CatalogEntry& volume : volumes)
    tables.volumes.put_entry(VolumeEntry::make_entry(volume.make_record()));
  for (SegmentNumber segment = 0; segment < root.segment_count; ++segment)
    tables.segments.put_entry({segment, SegmentState::kFree});
  for (SegmentNumber segment = 0; segment < kInitialSlotCount; ++segment) {
    tables.slots.put_entry({geometry.get_slot_number(root.tail_lsn) + segment, root.sequence,
                            segment, has_log_file ? 1U : 0U});
    if (has_log_file) continue;
    PAGEPOOL_TRY(SegmentFiles(paths, geometry).zero_segment({segment}));
    tables.segments.put_entry({segment, SegmentState::kSlot, /*is_fully_written=*/1});
  }
  PAGEPOOL_ASSIGN(const StoredMap map, write_initial_map(paths, geometry, root, std::move(tables)));
  return create_root_blocks(manifest_path, map.get_root());
}

}  // namespace pagepool
