#include "recovery/stopped_store.h"

#include "platform/clock.h"
#include "recovery/version_recovery.h"
#include "storage/durable_file.h"
#include "storage/root_file.h"

namespace pagepool {
namespace {

// The exclusive lock of one segment would not show the writers of the others.
Status wait_for_segment_writers(const std::string& path) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR));
  for (const TimePoint deadline = get_time() + kFileLockTimeout;;
       sleep_for(std::chrono::milliseconds(2))) {
    PAGEPOOL_ASSIGN(const std::optional<std::uint32_t> segment, file.find_lock_of_others(0));
    if (!segment) return file.sync_data();
    if (get_time() >= deadline) {
      return make_error(ErrorCode::kTimeout,
                        "a write to segment={} of '{}' has not ended within {}", *segment, path,
                        format_duration(kFileLockTimeout));
    }
  }
}

}  // namespace

Catalog make_catalog(const StoredMap& map) {
  std::vector<CatalogEntry> entries;
  for (const VolumeEntry& volume : map.get_tables().volumes.get_entries()) {
    entries.resize(volume.get_key() + 1);
    entries.back().assign_record(volume.make_record());
  }
  return Catalog::create_in_memory(std::move(entries));
}

Status wait_for_store_writers(const DataPaths& paths) {
  PAGEPOOL_TRY(wait_for_root_writers(paths.get_manifest_path()));
  PAGEPOOL_TRY(wait_for_segment_writers(paths.get_log_segments_path()));
  PAGEPOOL_TRY(wait_for_segment_writers(paths.get_store_path(0)));
  PAGEPOOL_ASSIGN(const auto names, list_directory(paths.get_volume_directory()));
  for (const std::string& name : names) {
    if (name.starts_with("store.") && name != get_store_file_name(0))
      PAGEPOOL_TRY(wait_for_segment_writers(paths.get_volume_directory() + "/" + name));
  }
  return {};
}

Result<StoppedStore> StoppedStore::read(const DataPaths& paths, const Manifest& instance_manifest,
                                        MapScope scope, IoBackend io_backend, Lsn committed_lsn) {
  Manifest manifest = instance_manifest;
  PAGEPOOL_ASSIGN(const StoreRoot root,
                  read_root(paths.get_manifest_path(), manifest.instance.instance_id));
  manifest.tail_lsn = root.tail_lsn;
  PAGEPOOL_ASSIGN(StoredMap map, read_stored_map(paths, manifest.get_geometry(), root, scope));
  PAGEPOOL_ASSIGN(LogRing ring,
                  LogRing::open_slots(paths, manifest, map.get_tables().slots.get_entries()));
  PAGEPOOL_ASSIGN(LogScan log, recover_log(paths, manifest, ring, io_backend, committed_lsn));
  Catalog catalog = make_catalog(map);
  for (const auto& [header, checksum] : log.batches) {
    if (header.volume_record) catalog.apply_record(*header.volume_record, header.lsn);
  }
  return StoppedStore{std::move(map), std::move(ring), std::move(log), std::move(catalog)};
}

bool StoppedStore::has_log_space() const {
  return log.uncommitted_batches.empty() &&
         map.get_tables().slots.find_entry(map.get_geometry().get_slot_number(log.end_lsn)) !=
             nullptr;
}

Status StoppedStore::append_volume_record(const VolumeRecord& record) {
  const StoreRoot& root = map.get_root();
  BatchHeader header{
      .instance_id = ring.instance.instance_id,
      .epoch = ring.instance.start_epoch,
      .lsn = log.end_lsn,
      .next_lsn = log.end_lsn + 1,
      .durable_lsn = log.end_lsn,
      .previous_checksum = root.tail_header_checksum,
      .volume_record = record,
      .format_version = ring.get_geometry().get_format_version(),
      .committed_lsn = log.end_lsn,
      .origin = {.commit_time_us = root.tail_commit_time_us, .history_id = root.history_id}};
  if (!log.batches.empty()) {
    header.previous_checksum = log.batches.back().checksum;
    header.origin = log.batches.back().header.origin;
  }
  const AlignedBuffer block(kBlockSizeBytes);
  const std::uint32_t checksum =
      encode_batch_header(header, block.get_bytes(), ring.get_header_tag(header.lsn));
  PAGEPOOL_ASSIGN(const File file,
                  File::open_path(ring.get_file(header.lsn)->get_path(), O_RDWR | O_DIRECT));
  PAGEPOOL_TRY(write_and_verify(file, ring.get_offset_bytes(header.lsn), block.get_bytes()));
  catalog.apply_record(record, header.lsn);
  log.end_lsn = header.next_lsn;
  log.batches.push_back({std::move(header), checksum});
  return {};
}

}  // namespace pagepool
