#include "recovery/store_start.h"

#include <algorithm>

#include "base/failpoint.h"
#include "pool/page_table.h"
#include "pool/slot_table.h"
#include "pool/unsealed_volume_records.h"
#include "pool/volume_table.h"
#include "recovery/store_creation.h"
#include "storage/reserve_file.h"
#include "storage/root_file.h"

namespace pagepool {
namespace {

std::uint64_t count_volume_records(const LogScan& log) {
  return std::ranges::count_if(log.batches, [](const DecodedBatch& batch) {
    return batch.header.volume_record.has_value();
  });
}

Status mark_leaves_as_unloaded(const StoredMap& map, const SharedState& shared) {
  std::uint64_t leaf_count = 0;
  for (const VolumeEntry& entry : map.get_tables().volumes.get_entries()) {
    PAGEPOOL_TRY(reserve_volume_slot(shared, entry.id));
    if (!entry.is_live()) continue;
    VolumeSlot& slot = shared.volumes[entry.get_key()];
    slot.stored_page_count.store(entry.page_count);
    slot.stored_leaf_count = divide_rounding_up(entry.page_count, kLeafPageCount);
    slot.first_leaf_state_index = std::exchange(leaf_count, leaf_count + slot.stored_leaf_count);
  }
  if (leaf_count > shared.leaf_states.size()) {
    return make_error(ErrorCode::kResourceExhausted, "leaf_count={} exceeds the capacity of {}",
                      leaf_count, shared.leaf_states.size());
  }
  shared.header->store.may_have_unloaded_leaves.store(leaf_count != 0);
  return shared.extend_table(GrowingTable::kLeafStates,
                             shared.leaf_states.first(leaf_count).size_bytes());
}

Status replay_batches(const StoppedStore& store, const SharedState& shared) {
  UnsealedVolumeRecords records(shared);
  if (count_volume_records(store.log) > records.get_capacity()) {
    return make_error(ErrorCode::kCorruption, "the log has {} volume records; the limit is {}",
                      count_volume_records(store.log), records.get_capacity());
  }
  PageTable page_table(shared);
  for (const auto& [header, checksum] : store.log.batches) {
    if (const std::optional<VolumeRecord>& record = header.volume_record) {
      PAGEPOOL_TRY(reserve_volume_slot(shared, record->id));
      shared.volumes[get_volume_index(record->id)].stored_page_count.store_minimum(
          record->count_retained_pages());
      records.add_record(*record, header.lsn);
    }
    for (const LoggedPage& page : list_logged_pages(header, shared.get_config().page_size_bytes)) {
      if (store.catalog.contains_image(page.key, page.version.lsn))
        PAGEPOOL_TRY(page_table.restore_version(page.key, page.version));
    }
  }
  for (const CatalogEntry& entry : store.catalog.get_entries()) {
    if (entry.id != 0) VolumeTable(shared).publish_record(entry.make_record());
  }
  return {};
}

}  // namespace

Status reserve_volume_slot(const SharedState& shared, VolumeId volume_id) {
  if (get_volume_index(volume_id) < shared.volumes.size())
    return shared.extend_volumes(get_volume_index(volume_id));
  return make_error(ErrorCode::kResourceExhausted, "volume_id={} exceeds volume_capacity={}",
                    volume_id, shared.volumes.size());
}

Status log_initial_volumes(const OpenInstance& instance, const Manifest& manifest,
                           std::uint32_t volume_record_capacity, StoppedStore& store) {
  const auto create_volume = [&](std::string_view name, std::uint32_t page_count) -> Status {
    if (!store.has_log_space() || count_volume_records(store.log) >= volume_record_capacity) {
      return make_error(ErrorCode::kResourceExhausted,
                        "cannot create --volume '{}': the log is full; start once without it, or "
                        "use 'pagepool volume create'",
                        name);
    }
    VolumeIds ids;
    for (const CatalogEntry& entry : store.catalog.get_entries())
      ids.record_id(entry.id, entry.is_live());
    PAGEPOOL_ASSIGN(const VolumeId id, ids.choose_id());
    const VolumeRecord record{id, VolumeState::kLive, page_count, 0, VolumeName(name)};
    std::vector<CatalogEntry> volumes = store.catalog.list_volumes();
    volumes.emplace_back().assign_record(record);
    PAGEPOOL_TRY(allocate_store_shares(instance.paths, manifest,
                                       store.map.get_root().log_segment_count != 0, volumes));
    return store.append_volume_record(record);
  };
  return create_initial_volumes(instance.paths, store.catalog, create_volume,
                                manifest.instance.page_size_bytes, instance.initial_volumes,
                                instance.is_restart);
}

Status commit_root_again(const DataPaths& paths, StoredMap& map) {
  StoreRoot root = map.get_root();
  ++root.sequence;
  PAGEPOOL_FAILPOINT("store_start.before_root_commit");
  PAGEPOOL_TRY(
      run_with_reserve(paths, [&] { return verify_root(paths.get_manifest_path(), root); }));
  map.apply_root(root);
  return {};
}

Status publish_store(const StoppedStore& store, const SharedState& shared) {
  PAGEPOOL_TRY(mark_leaves_as_unloaded(store.map, shared));
  PAGEPOOL_TRY(replay_batches(store, shared));
  const StoreRoot& root = store.map.get_root();
  StoreState& state = shared.header->store;
  state.recorded_root.store(root);
  state.applied_sequence.store(root.sequence);
  for (const SlotEntry& slot : store.map.get_tables().slots.get_entries()) {
    SlotTable(shared).store_slot(
        {slot.slot_number, slot.generation, slot.segment, slot.is_in_log_file != 0});
    state.assigned_end_lsn.store(store.map.get_geometry().get_slot_start_lsn(slot.slot_number + 1));
  }
  state.assigned_end_lsn.store_maximum(root.tail_lsn);
  return {};
}

}  // namespace pagepool
