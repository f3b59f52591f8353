#include "pool/live_log.h"

#include "pool/slot_table.h"

namespace pagepool {

Result<LogRing> open_live_log(const SharedState& shared, const DataPaths& paths, Lsn first_lsn,
                              Lsn end_lsn) {
  const InstanceConfig& config = shared.get_config();
  Manifest manifest{
      .instance = {.instance_id = config.instance_id,
                   .page_size_bytes = config.page_size_bytes,
                   .features = config.features,
                   .log_block_count = config.log_block_count},
      .store = {config.geometry.slot_block_count, config.geometry.file_segment_count}};
  if (!config.has_feature(TestFeature::kSegments))
    return LogRing::open_file(paths.get_log_path(), manifest.instance);
  std::vector<SlotEntry> entries;
  for (std::uint64_t number = config.geometry.get_slot_number(first_lsn);
       config.geometry.get_slot_start_lsn(number) < end_lsn; ++number) {
    const std::optional<LogSlot> slot = SlotTable(shared).find_slot(number);
    if (!slot) break;
    entries.push_back({number, slot->generation, slot->segment, slot->is_in_log_file});
  }
  return LogRing::open_slots(paths, manifest, entries);
}

}  // namespace pagepool
