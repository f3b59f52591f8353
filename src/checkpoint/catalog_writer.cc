#include "checkpoint/catalog_writer.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "checkpoint/checksum_snapshot.h"
#include "pool/log_index.h"
#include "pool/volume_table.h"
#include "registry/service.h"
#include "storage/durable_file.h"
#include "storage/file_version.h"
#include "storage/manifest.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

// The files of a volume that lives less long than this are never synced.
constexpr Duration kCatalogUpdateDelay = std::chrono::seconds(1);
constexpr Duration kCatalogRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kCatalogPollInterval = std::chrono::milliseconds(1);
// Bounds how long a checkpoint round can wait for the catalog.
constexpr std::size_t kMaxBacklogVolumeCount = 512;
constexpr std::size_t kMaxVolumesPerUpdate = 16;

ChecksumBlockRange merge_ranges(ChecksumBlockRange left, ChecksumBlockRange right) {
  if (left.end_index == 0) return right;
  if (right.end_index == 0) return left;
  return {std::min(left.first_index, right.first_index), std::max(left.end_index, right.end_index)};
}

// Returns the truncations in the log from `first_lsn` to `end_lsn`, if they can affect a sorted
// run.
std::vector<Truncation> list_run_truncations(const SharedState& shared, Lsn first_lsn,
                                             Lsn end_lsn) {
  // Bounds the duration of a step while the catalog cannot be written.
  constexpr Lsn kMaxScannedBlockCount = 1 << 20;
  std::vector<Truncation> truncations;
  if (shared.header->spare.allocated_bytes.load() == 0) return truncations;
  const LogIndex log_index(shared);
  first_lsn = std::max(first_lsn, shared.header->log.tail_lsn.load());
  for (Lsn lsn = first_lsn; lsn < std::min(end_lsn, first_lsn + kMaxScannedBlockCount); ++lsn) {
    if (const auto truncation = log_index.find_truncation(lsn)) truncations.push_back(*truncation);
  }
  return truncations;
}

}  // namespace

CatalogWriter::CatalogWriter(const SharedState& shared, Waker& waker, const DataPaths& paths,
                             const VolumeFileWriter& checkpoint_writer)
    : shared_(shared), waker_(waker), paths_(paths), checkpoint_writer_(checkpoint_writer) {
  const std::uint32_t volume_count = shared.header->used_volume_count.load();
  for (std::uint32_t index = 0; index < volume_count; ++index) {
    if (const Lsn lsn = shared.volumes[index].unstored_lsn.load(); lsn != 0)
      backlog_.emplace(lsn, index);
  }
}

std::optional<Status> CatalogWriter::reserve_index(std::uint32_t volume_index,
                                                   bool may_use_reserve) {
  if (volume_index < reserved_index_count_) return Status();
  if (!reservation_result_) requested_index_ = volume_index;
  may_use_reserve_ = may_use_reserve;
  return std::exchange(reservation_result_, std::nullopt);
}

std::optional<Status> CatalogWriter::store_records_below(Lsn lsn) {
  const Lsn unapplied_lsn = shared_.header->volume_operation.unapplied_lsn.load();
  if (!has_records_below(lsn) && (unapplied_lsn == 0 || unapplied_lsn >= lsn)) return Status();
  if (!has_records_below(lsn)) PAGEPOOL_FAILPOINT("volume_store.tail_awaits_unapplied_record");
  required_lsn_ = std::max(required_lsn_, lsn);
  if (error_) return Status(Failure(*error_));
  return std::nullopt;
}

std::optional<Status> CatalogWriter::limit_backlog(std::uint32_t volume_index,
                                                   ChecksumBlockRange blocks) {
  const VolumeSlot& slot = shared_.volumes[volume_index];
  if (const Lsn lsn = slot.unstored_lsn.load(); lsn != 0) {
    const auto [first_index, end_index] = merge_ranges(slot.unstored_blocks.load(), blocks);
    if (end_index - first_index > kMaxUnstoredBlockCount) return store_records_below(lsn + 1);
  } else if (backlog_.size() >= kMaxBacklogVolumeCount) {
    return store_records_below(std::next(backlog_.begin(), kMaxVolumesPerUpdate)->first + 1);
  }
  return Status();
}

void CatalogWriter::add_record(std::uint32_t volume_index, Lsn lsn, ChecksumBlockRange blocks) {
  if (backlog_.empty()) due_time_ = get_time() + kCatalogUpdateDelay;
  VolumeSlot& slot = shared_.volumes[volume_index];
  slot.unstored_blocks.store(merge_ranges(slot.unstored_blocks.load(), blocks));
  if (slot.unstored_lsn.load() == 0) set_unstored_lsn(volume_index, lsn);
  changed_indexes_.insert(volume_index);
}

void CatalogWriter::set_unstored_lsn(std::uint32_t volume_index, Lsn lsn) {
  backlog_.erase({shared_.volumes[volume_index].unstored_lsn.exchange(lsn), volume_index});
  if (lsn != 0) backlog_.emplace(lsn, volume_index);
}

std::optional<VolumeId> CatalogWriter::find_awaited_volume() const {
  if (!checkpoint_writer_.is_volume_open(awaited_volume_id_)) return std::nullopt;
  return awaited_volume_id_;
}

Duration CatalogWriter::run_step() {
  if (const std::optional<Status> result = task_.take_result()) {
    if (catalog_) reserved_index_count_ = catalog_->get_entries().size();
    if (*result && !file_updates_.empty()) {
      start_catalog_update();
    } else if (!records_.empty()) {
      finish_updates(*result);
    } else if (!*result) {
      reservation_result_ = result;
    }
    requested_index_.reset();  // A caller that still waits repeats its request.
    return Duration::zero();
  }
  if (task_.is_pending()) return kMaxServiceSleep;
  if (requested_index_) {
    start_task([this, index = *requested_index_, may_use_reserve = may_use_reserve_] {
      const auto extend_catalog = [&] {
        const Status repaired = catalog_->repair_copies();
        return repaired ? catalog_->reserve_index(index) : repaired;
      };
      return may_use_reserve ? run_with_reserve(paths_, extend_catalog) : extend_catalog();
    });
    return kMaxServiceSleep;
  }
  if (backlog_.empty()) return kMaxServiceSleep;
  const TimePoint now = get_time();
  if (now >= due_time_ || backlog_.size() >= kMaxBacklogVolumeCount / 2) {
    required_lsn_ = shared_.header->log.published_lsn.load();
    due_time_ = now + kCatalogUpdateDelay;
  }
  if (!has_records_below(required_lsn_) || now < retry_time_) return kMaxServiceSleep;
  error_.reset();
  if (const Status collected = collect_updates(); !collected) {
    finish_updates(collected);
    return Duration::zero();
  }
  if (records_.empty()) return kCatalogPollInterval;
  if (file_updates_.empty()) {
    start_catalog_update();
  } else {
    start_task([this] { return write_files(); });
  }
  return kMaxServiceSleep;
}

void CatalogWriter::start_catalog_update() {
  FileVersions versions;
  for (const FileUpdate& update : file_updates_) {
    const std::uint32_t index = get_volume_index(update.volume_id);
    shared_.volumes[index].publish_file_version(update.volume_id, update.file_version);
    versions[index] = shared_.volumes[index].file_version.load();
  }
  file_updates_.clear();
  start_task([this, versions = std::move(versions),
              truncations = list_run_truncations(shared_, backlog_.begin()->first,
                                                 collected_lsn_)]() -> Status {
    PAGEPOOL_TRY(persist_file_versions(paths_, versions));
    PAGEPOOL_FAILPOINT("volume.before_catalog_update");
    PAGEPOOL_TRY(
        catalog_->store_records(records_, truncations, shared_.get_config().is_group_member));
    catalog_->persist_update_count(paths_, shared_.get_config().start_epoch);
    return {};
  });
}

void CatalogWriter::start_task(std::function<Status()> function) {
  task_.start(
      [this, function = std::move(function)]() -> Status {
        if (!catalog_) {
          // Updates would raise the count of an older copy until a start accepts it.
          PAGEPOOL_ASSIGN(const Manifest manifest, read_manifest(paths_));
          PAGEPOOL_ASSIGN(Catalog catalog, Catalog::open(paths_, shared_.get_config().instance_id));
          PAGEPOOL_TRY(check_catalog_is_current(paths_, manifest, catalog));
          catalog_ = std::move(catalog);
        }
        return function();
      },
      [this] { waker_.wake_service(ServiceId::kCheckpointer); });
}

// Takes the oldest volumes of the backlog, except those that are locked or in transition.
Status CatalogWriter::collect_updates() {
  const LogState& log = shared_.header->log;
  const VolumeOperationState& operation = shared_.header->volume_operation;
  awaited_volume_id_ = 0;
  if (log.files.stops_writes()) return Failure(log.files.get_error());
  collected_lsn_ = log.published_lsn.load();
  changed_indexes_.clear();
  for (const auto& [lsn, index] : backlog_) {
    if (lsn >= required_lsn_ || records_.size() == kMaxVolumesPerUpdate) break;
    const VolumeRecord record = VolumeTable(shared_).load_record(index);
    if (operation.unapplied_lsn.load() != 0 && get_volume_index(operation.record.id) == index)
      continue;
    const ChecksumBlockRange blocks = shared_.volumes[index].unstored_blocks.load();
    if (record.is_live() && blocks.end_index != 0) {
      PAGEPOOL_ASSIGN(const bool is_collected, collect_file_update(record, blocks));
      if (!is_collected) continue;
    }
    records_.push_back(record);
  }
  return {};
}

// The files stay locked from before the page table is read until the blocks are written, so these
// never replace newer blocks of a checkpoint.
Result<bool> CatalogWriter::collect_file_update(const VolumeRecord& record,
                                                ChecksumBlockRange blocks) {
  if (checkpoint_writer_.is_volume_open(record.id)) {
    if (awaited_volume_id_ == 0) awaited_volume_id_ = record.id;
    return false;
  }
  PAGEPOOL_ASSIGN(auto files, LockedVolumeFiles::try_open(paths_, record.id));
  if (!files) return false;
  const std::uint32_t block_count = divide_rounding_up(record.page_count, kChecksumsPerBlock);
  const std::uint32_t first_index = std::max(blocks.first_index, kVersionedBlockCount);
  const std::uint32_t end_index = std::max(std::min(blocks.end_index, block_count), first_index);
  const PageTable page_table(shared_);
  file_updates_.push_back(
      {record.id, shared_.volumes[get_volume_index(record.id)].file_version.load(),
       std::move(*files),
       encode_checksum_snapshot(page_table, record.id, 0,
                                std::min(block_count, kVersionedBlockCount)),
       first_index * kBlockSizeBytes,
       encode_checksum_snapshot(page_table, record.id, first_index, end_index)});
  return true;
}

// All writes come first, so that one commit of the file system's journal covers them.
Status CatalogWriter::write_files() {
  if (file_updates_.empty()) return {};
  for (auto& [volume_id, version, files, first_blocks, offset_bytes, blocks] : file_updates_) {
    restore_unread_records(volume_id, offset_bytes / kBlockSizeBytes, files.checksums,
                           blocks.get_bytes());
    if (!blocks.get_bytes().empty())
      PAGEPOOL_TRY(files.checksums.write_at(offset_bytes, blocks.get_bytes()));
    if (first_blocks.get_bytes().empty()) continue;
    PAGEPOOL_ASSIGN(
        version, raise_file_version(files.checksums, volume_id, version, first_blocks.get_bytes()));
  }
  PAGEPOOL_FAILPOINT("volume.before_file_sync");
  for (const FileUpdate& update : file_updates_) {
    PAGEPOOL_TRY(update.files.checksums.sync_data());
    PAGEPOOL_TRY(update.files.pages.sync_data());
  }
  return sync_directory(paths_.get_volume_directory());
}

void CatalogWriter::finish_updates(const Status& result) {
  file_updates_.clear();
  const std::vector<VolumeRecord> records = std::exchange(records_, {});
  if (!result) {
    if (retry_time_ == TimePoint()) {
      log_error("cannot update the catalog, which is repeated until it succeeds: {}",
                result.error().message);
    }
    error_ = result.error();
    retry_time_ = get_time() + kCatalogRetryDelay;
    awaited_volume_id_ = 0;
    return;
  }
  retry_time_ = {};
  PAGEPOOL_FAILPOINT("volume.after_catalog_update");
  for (const VolumeRecord& record : records) {
    const std::uint32_t index = get_volume_index(record.id);
    VolumeSlot& slot = shared_.volumes[index];
    // If a later record is being published, add_record() is still to come. A member's copy can
    // apply a different record with the same id and sequence.
    const bool is_current = !changed_indexes_.contains(index) && slot.last_id.load() == record.id &&
                            slot.sequence.load() == record.sequence;
    if (is_current) slot.unstored_blocks.store({});
    set_unstored_lsn(index, is_current ? 0 : collected_lsn_);
  }
}

}  // namespace pagepool
