#include "checkpoint/disk_budget.h"

#include "base/log.h"
#include "platform/file_attributes.h"
#include "platform/file_extents.h"
#include "platform/memory_limits.h"
#include "storage/reserve_file.h"
#include "storage/space_reservation.h"

namespace pagepool {
namespace {

constexpr Duration kRecountInterval = std::chrono::seconds(30);
// The free space does not show a user's quota.
constexpr Duration kFullDiskPause = std::chrono::seconds(5);

}  // namespace

DiskBudget::DiskBudget(const SharedState& shared, const DataPaths& paths)
    : shared_(shared), paths_(paths), recount_time_(get_time() + kRecountInterval) {}

void DiskBudget::start_sample(std::uint64_t held_bytes, const std::function<void()>& wake) {
  const TimePoint now = get_time();
  const LogState& log = shared_.header->log;
  const bool is_full =
      is_full_disk_errno(log.checkpoint_errno.load()) || is_full_disk_errno(log.write_errno.load());
  // A write to reserved space fails only after a snapshot or a reflink.
  const bool is_counted = shared_.header->spare.unreserved_bytes.load() != 0
                              ? now >= recount_time_
                              : is_full && now >= resume_time_;
  if (is_full) resume_time_ = now + kFullDiskPause;
  next_sample_ = std::make_shared<Sample>(Sample{held_bytes});
  next_sample_->extent_count = sample_.extent_count;
  if (is_counted) {
    recount_time_ = now + kRecountInterval;
    next_sample_->unreserved_bytes = 0;
  }
  std::vector<VolumeId> volume_ids;
  std::uint64_t page_count = 0;
  for (const VolumeSlot& slot : shared_.get_used_volumes()) {
    if (const VolumeStatus volume = slot.status.load(); volume.id != 0) {
      volume_ids.push_back(volume.id);
      page_count += volume.page_count;
    }
  }
  task_.start(
      [&paths = paths_, page_count, is_counted, sample = next_sample_, ids = std::move(volume_ids),
       has_freed_space = held_bytes < sample_.held_bytes]() -> Status {
        if (has_freed_space) commit_freed_space(paths.data_directory);
        std::ignore = fill_reserve(paths);  // The next sample repeats it.
        std::ignore = adjust_extent_reserve(paths, ids, page_count, sample->extent_count);
        for (const VolumeId id : std::span(ids).first(is_counted ? ids.size() : 0))
          *sample->unreserved_bytes += count_unreserved_bytes(paths.get_pages_path(id)) +
                                       count_unreserved_bytes(paths.get_checksums_path(id));
        for (const std::string& path : {paths.get_spare_path(), paths.get_spare_index_path()})
          sample->spare_disk_bytes +=
              get_file_attributes(path).value_or(FileAttributes{}).allocated_bytes;
        PAGEPOOL_ASSIGN(const File spare, File::open_path(paths.get_spare_path(), O_PATH));
        PAGEPOOL_ASSIGN(sample->space, spare.get_disk_space());
        PAGEPOOL_ASSIGN(const MemoryLimits memory, read_memory_limits());
        sample->available_memory_bytes = memory.get_available_bytes();
        return {};
      },
      wake);
}

// After a failure the previous values remain.
bool DiskBudget::finish_sample() {
  const std::optional<Status> result = task_.take_result();
  if (!result) return false;
  if (!std::exchange(has_failed_, !*result) && !*result)
    log_warning("cannot size the spare file: {}", result->error().message);
  if (!*result) return true;
  sample_ = *next_sample_;
  SpareState& state = shared_.header->spare;
  state.disk_bytes.store(sample_.spare_disk_bytes);
  state.disk_free_bytes.store(sample_.space.free_bytes);
  if (sample_.unreserved_bytes) state.unreserved_bytes.store(*sample_.unreserved_bytes);
  return true;
}

DiskSpace DiskBudget::get_borrowable_space() const {
  const std::uint64_t unreserved_bytes = shared_.header->spare.unreserved_bytes.load();
  const std::uint64_t unborrowed_bytes = sample_.space.free_bytes + sample_.held_bytes;
  const bool is_available = get_time() >= resume_time_ && unborrowed_bytes > unreserved_bytes;
  return {is_available ? unborrowed_bytes - unreserved_bytes : 0, sample_.space.total_bytes};
}

}  // namespace pagepool
