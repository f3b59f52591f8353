#include "store/victim_reader.h"

#include <algorithm>

#include "pool/loaded_leaves.h"
#include "pool/location_table.h"
#include "pool/page_table.h"
#include "pool/volume_table.h"
#include "storage/map/segment_summary.h"
#include "storage/repeated_reads.h"

namespace pagepool {

VictimReader::VictimReader(const StoreContext& context, LeafRepairer& repairer,
                           TransferLimit& limit, SegmentNumber segment)
    : context_(context),
      repairer_(repairer),
      limit_(limit),
      entry_(context.segments.get_entries()[segment]),
      phase_(entry_.summary_checksum != 0 ? Phase::kSummary : Phase::kScan) {}

Duration VictimReader::run_step(bool are_all_leaves_loaded) {
  constexpr Duration kLeafPollInterval = std::chrono::milliseconds(1);
  if (phase_ == Phase::kSummary) advance_summary_read();
  if (phase_ == Phase::kLeaves && !select_live_records()) return kLeafPollInterval;
  if (phase_ == Phase::kScan && !are_all_leaves_loaded) phase_ = Phase::kPostponed;
  if (phase_ == Phase::kScan) scan_map();
  return phase_ == Phase::kScan ? Duration::zero() : Duration::max();
}

void VictimReader::advance_summary_read() {
  const StoreGeometry& geometry = context_.get_geometry();
  if (read_result_) {
    if (!*read_result_) return;
    const Status result = **std::exchange(read_result_, nullptr);
    const TransferBuffer blocks = std::exchange(summary_blocks_, {});
    Result<SegmentSummary> summary =
        result ? decode_summary(blocks.bytes, geometry, entry_) : Failure(result.error());
    if (summary) {
      records_ = std::move(summary->entries);
      phase_ = Phase::kLeaves;
      return;
    }
    if (!is_overdue(summary.error()) && ++read_count_ == kReadAttemptCount) {
      log_warning("searching the map for the records of segment={}: {}", entry_.segment,
                  summary.error().message);
      phase_ = Phase::kScan;
      return;
    }
  }
  if (!limit_.can_start_transfer()) return;
  // The summary of a slot, or of plain records, fits the first attempt.
  const std::size_t size_bytes = read_count_ == 0
                                     ? StoreGeometry::kSummaryBlockCount * kBlockSizeBytes
                                     : get_max_summary_size_bytes(geometry);
  summary_blocks_ = allocate_transfer_buffer(size_bytes);
  read_result_ = std::make_shared<std::optional<Status>>();
  context_.io.start_read({entry_.segment}, geometry.get_segment_size_bytes() - size_bytes,
                         summary_blocks_, limit_,
                         [result = read_result_](Status status) { *result = std::move(status); });
}

bool VictimReader::select_live_records() {
  const LoadedLeaves leaves(context_.shared);
  const LocationTable locations(context_.shared);
  std::erase_if(records_, [&](const RecordEntry& record) {
    if (!leaves.is_leaf_loaded(record.get_key())) {
      leaves.request_leaf(record.get_key());
      return false;
    }
    const RecordLocation location = locations.load_location(record.get_key());
    if (location == record.get_location()) {
      add_move({record});
    } else if (location.is_none() &&
               check_page_key(context_.shared, record.get_page_key()) == ErrorCode::kOk &&
               PageTable(context_.shared).load_lsn(record.get_page_key()) == kDamagedLsn) {
      if (!repairer_.confirm_leaf(get_leaf_key(record.get_key()))) return false;
      add_move({record, /*is_journaled=*/false});
    }
    return true;
  });
  if (records_.empty()) phase_ = Phase::kDone;
  return records_.empty();
}

void VictimReader::scan_map() {
  constexpr int kLeavesPerStep = 128;
  const StoreGeometry& geometry = context_.get_geometry();
  const StoreAddress first_address = geometry.get_address(entry_.segment);
  for (int count = 0; count < kLeavesPerStep && next_key_ != kMapKeyEnd; ++count) {
    next_key_ = LocationTable(context_.shared)
                    .visit_next_leaf(next_key_, [&](MapKey key, RecordLocation location) {
                      if (location.is_in_store() && location.get_address() - first_address <
                                                        geometry.get_segment_size_bytes()) {
                        add_scanned_record(key, location);
                      }
                    });
  }
  if (next_key_ == kMapKeyEnd && phase_ == Phase::kScan) phase_ = Phase::kDone;
}

// The page table has the record's version and checksum unless the log has changed the page.
void VictimReader::add_scanned_record(MapKey key, RecordLocation location) {
  const LogState& log = context_.shared.header->log;
  const VolumeEntry* volume =
      context_.map.get_tables().volumes.find_entry(get_key_volume_index(key));
  const PageKey page_key{volume != nullptr ? volume->id : 0, get_key_page_number(key)};
  const PageVersion version = PageTable(context_.shared).load_version(page_key);
  if (volume != nullptr && check_page_key(context_.shared, page_key) == ErrorCode::kOk &&
      version.lsn > kDamagedLsn && version.lsn < log.tail_lsn.load()) {
    add_move({{page_key, version, location}});
    return;
  }
  context_.shared.header->store.requested_seal_lsn.store_maximum(log.published_lsn.load());
  context_.waker.wake_service(ServiceId::kWalWriter);
  phase_ = Phase::kPostponed;
}

void VictimReader::add_move(const RecordMove& move) {
  moves_.push_back(move);
  cost_bytes_ += get_move_cost_bytes(context_.get_geometry(), move);
}

}  // namespace pagepool
