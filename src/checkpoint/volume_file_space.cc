#include "checkpoint/volume_file_space.h"

#include "base/failpoint.h"
#include "registry/service.h"
#include "storage/reserve_file.h"
#include "storage/space_reservation.h"
#include "storage/volume_store.h"

namespace pagepool {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(500);
// An operation waits this long for the spare file's space while checkpoints fail.
constexpr Duration kFailingSweepTimeout = std::chrono::milliseconds(500);

// Writing that many checksum blocks later could delay a checkpoint round, so the operation does it.
bool is_large_range(ChecksumBlockRange blocks) {
  return blocks.end_index - blocks.first_index > CatalogWriter::kMaxUnstoredBlockCount;
}

// After a snapshot, the record of a deletion needs disk space before the deletion frees any.
void free_space_for_record(const DataPaths& paths, const LogState& log) {
  constexpr std::uint64_t kRecordSpaceBytes = kMiB;
  constexpr Duration kResumeTimeout = std::chrono::milliseconds(500);
  const auto is_log_stopped = [&] { return is_full_disk_errno(log.write_errno.load()); };
  while (is_log_stopped() && shrink_reserve(paths, kRecordSpaceBytes)) {
    const TimePoint deadline = get_time() + kResumeTimeout;
    while (is_log_stopped() && get_time() < deadline) sleep_for(kPollInterval);
  }
  const Result<File> file = File::open_path(paths.get_log_path(), O_PATH);
  if (file && file->get_disk_space().value_or(DiskSpace{}).free_bytes < kRecordSpaceBytes &&
      count_unreserved_bytes(paths.get_log_path()) != 0) {
    shrink_reserve(paths, kRecordSpaceBytes);
  }
}

}  // namespace

std::optional<Status> VolumeFileSpace::allocate_space(bool is_preallocated) {
  sleep_time_ = kMaxServiceSleep;
  if (std::optional<Status> result = task_.take_result()) {
    excluded_volume_id_ = 0;
    if (*result || !is_full_disk_errno(result->error().system_errno) || !try_reclaim_space())
      return result;
    sleep_time_ = Duration::zero();
    return std::nullopt;
  }
  if (task_.is_pending() || (stage_ == Stage::kReclaim && !has_reclaimed_space()))
    return std::nullopt;
  if (stage_ == Stage::kReserve) {
    std::optional<Status> result = reserve_catalog_entry();
    if (!result) return result;
    PAGEPOOL_FAILPOINT("volume.before_commit");
    is_reservation_refused_ = !*result;
    if (is_reservation_refused_) return result;
    if (!operation_.needs_space() || is_preallocated) {
      if (!operation_.record.frees_space()) return result;
      // At a thread limit it fails here, instead of keeping its disk space until the next start.
      excluded_volume_id_ = operation_.record.id;
      start_task([this] {
        free_space_for_record(paths_, shared_.header->log);
        return Status();
      });
      return std::nullopt;
    }
  }
  stage_ = Stage::kAllocate;
  if (try_exclude_volume(operation_.record.id)) start_allocation();
  return std::nullopt;
}

void VolumeFileSpace::add_record(Lsn lsn) {
  ChecksumBlockRange blocks = get_added_blocks();
  if (is_large_range(blocks)) blocks.end_index = blocks.first_index + 1;
  catalog_writer_.add_record(get_volume_index(operation_.record.id), lsn, blocks);
}

std::optional<Status> VolumeFileSpace::release_space(const VolumeRecord& volume) {
  if (is_reservation_refused_) return Status();
  if (std::optional<Status> result = task_.take_result()) {
    excluded_volume_id_ = 0;
    return result;
  }
  if (task_.is_pending()) {
    sleep_time_ = kMaxServiceSleep;
  } else if (try_exclude_volume(volume.id)) {
    start_task([this, volume] {
      return release_volume_space(paths_, volume, shared_.get_config().page_size_bytes);
    });
  }
  return std::nullopt;
}

void VolumeFileSpace::end_operation() {
  spare_.end_reclaim();
  stage_ = Stage::kReserve;
  reclaim_count_ = 0;
  can_reclaim_ = is_reservation_refused_ = false;
}

bool VolumeFileSpace::try_exclude_volume(VolumeId volume_id) {
  excluded_volume_id_ = volume_id;
  sleep_time_ = kPollInterval;
  return !checkpoint_writer_.is_volume_open(volume_id);
}

void VolumeFileSpace::start_task(std::function<Status()> function) {
  sleep_time_ = Duration::zero();  // If no thread starts, nobody wakes the checkpointer.
  task_.start(std::move(function), [this] { waker_.wake_service(ServiceId::kCheckpointer); });
}

// An operation that frees space needs nothing of the catalog, so it works while that fails.
std::optional<Status> VolumeFileSpace::reserve_catalog_entry() {
  // A copy also logs the free entries of the primary, which this catalog may not have yet.
  if (operation_.record.frees_space() && operation_.was_live) return Status();
  const std::uint32_t index = get_volume_index(operation_.record.id);
  // A forced promotion waits for such an entry, so it must fit on a full disk.
  std::optional<Status> result =
      catalog_writer_.reserve_index(index, /*may_use_reserve=*/!operation_.record.is_live());
  return result && *result ? catalog_writer_.limit_backlog(index, get_added_blocks()) : result;
}

// Returns the checksum blocks that get new pages. For a creation the range is never empty.
ChecksumBlockRange VolumeFileSpace::get_added_blocks() const {
  const VolumeRecord& record = operation_.record;
  if (!operation_.needs_space()) return {};
  return {record.old_page_count / kChecksumsPerBlock,
          (std::max(record.page_count, 1U) - 1) / kChecksumsPerBlock + 1};
}

void VolumeFileSpace::start_allocation() {
  can_reclaim_ = spare_.may_hold_space() && reclaim_count_ < 2;
  // An allocation that fails keeps the disk full until its space is released.
  const std::uint64_t min_free_bytes =
      can_reclaim_ && reclaim_count_ == 0 ? estimate_volume_space(count_added_bytes()) : 0;
  start_task([this, is_creation = operation_.is_creation(), min_free_bytes,
              record = operation_.record, blocks = get_added_blocks()]() -> Status {
    if (is_creation) PAGEPOOL_TRY(remove_volume_files(paths_, record.id));
    PAGEPOOL_ASSIGN(const auto files,
                    LockedVolumeFiles::open(paths_, record.id, is_creation ? O_CREAT : 0));
    if (min_free_bytes != 0) {
      PAGEPOOL_ASSIGN(const DiskSpace space, files.pages.get_disk_space());
      if (space.free_bytes < min_free_bytes)
        return make_system_error(ENOSPC, "cannot extend '{}'", files.pages.get_path());
    }
    PAGEPOOL_TRY(files.allocate_pages(record.old_page_count, record.page_count,
                                      shared_.get_config().page_size_bytes));
    PAGEPOOL_FAILPOINT("volume.after_allocation");
    if (!is_large_range(blocks)) return {};
    // The version in block 0 may still need its guard.
    const std::uint64_t guard_version =
        shared_.volumes[get_volume_index(record.id)].file_version.load() + 1;
    return write_checksum_blocks(files.checksums, record.id, blocks.first_index + 1,
                                 record.page_count, {}, guard_version);
  });
}

std::uint64_t VolumeFileSpace::count_added_bytes() const {
  const std::uint64_t page_count = operation_.record.page_count - operation_.record.old_page_count;
  return page_count * shared_.get_config().page_size_bytes;
}

// The second attempt takes all of the spare file's space, because the estimate was too low.
bool VolumeFileSpace::try_reclaim_space() {
  if (!std::exchange(can_reclaim_, false)) return false;
  spare_.begin_reclaim(count_added_bytes(), /*takes_all=*/++reclaim_count_ == 2);
  reclaim_deadline_ = get_time() + kFailingSweepTimeout;
  stage_ = Stage::kReclaim;
  return true;
}

bool VolumeFileSpace::has_reclaimed_space() {
  if (shared_.header->log.checkpoint_errno.load() == 0)
    reclaim_deadline_ = get_time() + kFailingSweepTimeout;
  return !spare_.is_reclaiming() || get_time() >= reclaim_deadline_;
}

}  // namespace pagepool
