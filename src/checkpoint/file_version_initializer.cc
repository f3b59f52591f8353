#include "checkpoint/file_version_initializer.h"

#include <algorithm>

#include "base/log.h"
#include "checkpoint/checksum_snapshot.h"
#include "registry/service.h"
#include "storage/file_version.h"

namespace pagepool {
namespace {

constexpr std::size_t kInitializationBatchSize = 16;
constexpr Duration kInitializationRetryDelay = std::chrono::seconds(5);

}  // namespace

FileVersionInitializer::FileVersionInitializer(const SharedState& shared, Waker& waker,
                                               const DataPaths& paths)
    : shared_(shared), waker_(waker), paths_(paths) {
  const auto volumes = shared.get_used_volumes();
  for (std::uint32_t index = 0; index < volumes.size(); ++index) {
    if (volumes[index].file_version.load() == 0) pending_indexes_.push_back(index);
  }
}

Duration FileVersionInitializer::run_step() {
  if (task_.take_result() && !updates_.empty()) publish_versions();
  if (task_.is_pending() || get_time() < retry_time_) return kMaxServiceSleep;
  if (!pending_indexes_.empty()) {
    for (std::size_t count = 0; count < kInitializationBatchSize && !pending_indexes_.empty();
         ++count) {
      if (!collect_update(pending_indexes_.back()))
        retry_indexes_.push_back(pending_indexes_.back());
      pending_indexes_.pop_back();
    }
    if (!updates_.empty()) start_task([this] { write_files(); });
    return Duration::zero();
  }
  if (!retry_indexes_.empty() || !unstored_versions_.empty()) {
    pending_indexes_.swap(retry_indexes_);
    retry_time_ = get_time() + kInitializationRetryDelay;
    publish_versions();
  } else if (unreported_volume_count_ != 0) {
    log_info("stored the first file versions: volume_count={}", unreported_volume_count_);
    unreported_volume_count_ = 0;
  }
  return kMaxServiceSleep;
}

// The files stay locked from before the page table is read until the version is published.
bool FileVersionInitializer::collect_update(std::uint32_t index) {
  const VolumeSlot& slot = shared_.volumes[index];
  const VolumeStatus volume = slot.status.load();
  if (volume.id == 0 || volume.page_count == 0 || slot.file_version.load() != 0) return true;
  const VolumeOperationState& operation = shared_.header->volume_operation;
  if (shared_.header->log.files.stops_writes() || slot.unstored_lsn.load() != 0 ||
      (operation.unapplied_lsn.load() != 0 && get_volume_index(operation.record.id) == index)) {
    return false;
  }
  auto files = LockedVolumeFiles::try_open(paths_, volume.id);
  if (!files || !*files) return false;
  const ChecksumBlockVersions versions = load_checksum_block(PageTable(shared_), volume.id, 0);
  // The start may have misread an intact record, which this write would destroy.
  if (std::ranges::count(versions, kDamagedLsn, &PageVersion::lsn) != 0) return true;
  updates_.push_back({volume.id, std::move(**files), AlignedBuffer(kBlockSizeBytes)});
  encode_checksum_block(volume.id, 0, versions, updates_.back().first_block.get_bytes());
  return true;
}

// All writes come first, so that one commit of the file system's journal covers them.
void FileVersionInitializer::write_files() {
  for (auto& [volume_id, files, first_block, version] : updates_) {
    version =
        raise_file_version(files.checksums, volume_id, /*min_version=*/0, first_block.get_bytes())
            .value_or(0);
  }
  for (FileUpdate& update : updates_) {
    if (!update.files.checksums.sync_data()) update.file_version = 0;
  }
}

void FileVersionInitializer::publish_versions() {
  for (const FileUpdate& update : updates_) {
    const std::uint32_t index = get_volume_index(update.volume_id);
    if (update.file_version == 0) {
      retry_indexes_.push_back(index);
      continue;
    }
    shared_.volumes[index].publish_file_version(update.volume_id, update.file_version);
    unstored_versions_[index] = shared_.volumes[index].file_version.load();
    ++unreported_volume_count_;
  }
  updates_.clear();
  if (unstored_versions_.empty()) return;
  start_task([this] {
    if (persist_file_versions(paths_, unstored_versions_).value_or(false))
      unstored_versions_.clear();
  });
}

void FileVersionInitializer::start_task(std::function<void()> function) {
  task_.start(
      [function = std::move(function)] {
        function();
        return Status();
      },
      [this] { waker_.wake_service(ServiceId::kCheckpointer); });
}

}  // namespace pagepool
