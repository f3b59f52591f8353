#include "offline/store_reader.h"

#include <algorithm>

#include "storage/map/map_reader.h"
#include "storage/repeated_reads.h"

namespace pagepool {

Result<StoreReader> StoreReader::open(const DataPaths& paths, const Manifest& manifest,
                                      VersionTable& versions) {
  PAGEPOOL_ASSIGN(StoppedStore store, StoppedStore::read(paths, manifest, MapScope::kPages));
  StoreReader reader(paths, std::move(store));
  PAGEPOOL_TRY(reader.load_map(paths, versions));
  PAGEPOOL_TRY(reader.load_log(versions));
  PAGEPOOL_ASSIGN(reader.pipeline_, IoPipeline::create());
  reader.buffer_ = allocate_huge_buffer(kPagesPerChunk * manifest.instance.page_size_bytes);
  return reader;
}

Status StoreReader::load_map(const DataPaths& paths, VersionTable& versions) {
  const std::span<const CatalogEntry> volumes = store_.catalog.get_entries();
  return read_leaves(paths, store_.map, 0, kMapKeyEnd, [&](const Leaf& leaf) -> Status {
    if (get_key_volume_index(leaf.first_key) >= volumes.size()) return {};
    locations_[leaf.first_key] = leaf.locations;
    PageKey key{volumes[get_key_volume_index(leaf.first_key)].id,
                get_key_page_number(leaf.first_key)};
    for (std::size_t index = 0; index < kLeafPageCount; ++index, ++key.page_number) {
      const PageVersion version = leaf.get_version(index);
      if (version.lsn != kUnwrittenLsn && store_.catalog.contains_image(key, version.lsn))
        PAGEPOOL_TRY(versions.set_version(key, version));
    }
    return {};
  });
}

Status StoreReader::load_log(VersionTable& versions) {
  const std::uint32_t page_size_bytes = store_.map.get_geometry().page_size_bytes;
  for (const auto& [header, checksum] : store_.log.batches) {
    for (const LoggedPage& page : list_logged_pages(header, page_size_bytes)) {
      if (!store_.catalog.contains_image(page.key, page.version.lsn)) continue;
      PAGEPOOL_TRY(versions.set_version(page.key, page.version));
      log_extents_[page.version.lsn] = page.extent;
    }
  }
  return {};
}

// The result has no bytes if the page has no record.
ImageLocation StoreReader::locate_image(PageKey key, Lsn lsn) const {
  const StoreGeometry& geometry = store_.map.get_geometry();
  if (lsn == kUnwrittenLsn || lsn == kDamagedLsn) return {};
  if (lsn >= store_.map.get_root().tail_lsn) {
    const SlotEntry& slot =
        *store_.map.get_tables().slots.find_entry(geometry.get_slot_number(lsn));
    return ImageLocation::make_in_slot(geometry, slot.segment, slot.is_in_log_file != 0,
                                       log_extents_.at(lsn));
  }
  const RecordLocation record =
      locations_.at(get_leaf_key(get_map_key(key)))[key.page_number % kLeafPageCount];
  return ImageLocation::make_in_store(geometry, record);
}

Status StoreReader::read_volume(VolumeId volume_id, std::span<const PageVersion> versions,
                                const VolumeReader::ChunkVisitor& visit_chunk,
                                std::uint64_t first_page_number) {
  return visit_page_chunks(versions, first_page_number,
                           std::bind_front(&StoreReader::read_chunk, this, volume_id), visit_chunk);
}

Status StoreReader::read_chunk(VolumeId volume_id, std::span<const PageVersion> versions,
                               PageChunk& chunk) {
  const std::uint32_t page_size_bytes = store_.map.get_geometry().page_size_bytes;
  const std::span<std::byte> bytes = buffer_.get_bytes().first(versions.size() * page_size_bytes);
  std::vector<ImageRead> reads;
  for (std::size_t index = 0; index < versions.size(); ++index) {
    const ImageLocation location =
        locate_image({volume_id, static_cast<std::uint32_t>(chunk.first_page_number + index)},
                     versions[index].lsn);
    if (location.size_bytes == 0) continue;
    PAGEPOOL_ASSIGN(SharedFile file, files_.open_for_reads(
                                         {location.segment, location.source == ImageSource::kLog}));
    reads.push_back({std::move(file), location, index});
  }
  std::vector<bool> is_intact(versions.size());
  PAGEPOOL_TRY(read_images(pipeline_, reads, bytes, is_intact));
  for (const auto& [file, location, index] : reads) {
    const std::span<std::byte> page = bytes.subspan(index * page_size_bytes, page_size_bytes);
    is_intact[index] = is_intact[index] && (decode_image(location, versions[index], page) ||
                                            reread_page(*file, location, versions[index], page));
  }
  for (std::size_t index = 0; index < versions.size(); ++index) {
    if (is_intact[index]) continue;
    std::ranges::fill(bytes.subspan(index * page_size_bytes, page_size_bytes), std::byte{0});
    if (versions[index].lsn != kUnwrittenLsn)
      chunk.damaged_page_numbers.push_back(chunk.first_page_number + index);
  }
  chunk.bytes = bytes;
  return {};
}

}  // namespace pagepool
