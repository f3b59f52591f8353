#include "access/volume_file_cache.h"

#include <algorithm>
#include <utility>

#include "platform/access_time.h"
#include "pool/volume_table.h"
#include "storage/data_paths.h"

namespace pagepool {
namespace {

constexpr std::size_t kMaxOpenVolumeCount = 16;

std::string get_cached_file_name(VolumeId id) {
  return id == get_volume_index(id) ? get_store_file_name(id) : get_pages_file_name(id);
}

}  // namespace

Result<std::shared_ptr<File>> VolumeFileCache::open_file(VolumeId volume_id) {
  // The copy from a group's primary can create a deleted volume again, with new files.
  if (const Lsn lsn = shared_.header->stream.restart_lsn.load();
      std::exchange(restart_lsn_, lsn) != lsn) {
    release_files();
  }
  const auto open = files_.find(volume_id);
  if (open != files_.end() && !open->second->is_lost()) return open->second;
  if (files_.size() >= kMaxOpenVolumeCount) release_files();
  if (role_ == Role::kWorker) {
    if (!pending_opens_.contains(volume_id)) enqueue_open(volume_id);
    return nullptr;
  }
  Result<File> file = directory_.open_child(get_cached_file_name(volume_id), O_RDONLY | O_DIRECT);
  if (file) return add_file(volume_id, std::move(*file));
  if (free_descriptors(file.error().system_errno)) return open_file(volume_id);
  return Failure(file.error());
}

void VolumeFileCache::release_file(VolumeId volume_id, std::shared_ptr<File>&& reference) {
  const std::shared_ptr<File> file = std::move(reference);
  if (role_ != Role::kWorker || file.use_count() != 1 ||
      check_page_key(shared_, {volume_id, 0}) != ErrorCode::kNotFound) {
    return;
  }
  engines_.acquire_engine().enqueue_request({.operation = IoOperation::kClose,
                                             .descriptor = file->release_descriptor(),
                                             .tag = kCloseTag});
}

std::optional<VolumeFileCache::FinishedOpen> VolumeFileCache::finish_request(
    const IoCompletion& completion) {
  if (completion.tag == kCloseTag) return std::nullopt;
  const auto volume_id = static_cast<VolumeId>(completion.tag - kCloseTag);
  const auto result = static_cast<int>(completion.result);
  const PendingOpen open = std::move(pending_opens_.extract(volume_id).mapped());
  File file(FileDescriptor(std::max(result, -1)), directory_.get_path() + "/" + open.name);
  if (open.restart_lsn != restart_lsn_ || free_descriptors(-result)) {
    enqueue_open(volume_id);
    return std::nullopt;
  }
  if (result < 0) return FinishedOpen{.volume_id = volume_id, .system_errno = -result};
  if (files_.size() >= kMaxOpenVolumeCount) release_files();
  return FinishedOpen{volume_id, *add_file(volume_id, std::move(file))};
}

void VolumeFileCache::enqueue_open(VolumeId volume_id) {
  PendingOpen& open = pending_opens_[volume_id] = {get_cached_file_name(volume_id), restart_lsn_};
  engines_.acquire_engine().enqueue_request({.operation = IoOperation::kOpenForReads,
                                             .descriptor = directory_.get_descriptor(),
                                             .buffer = std::as_writable_bytes(std::span(open.name)),
                                             .tag = kCloseTag + volume_id});
}

// Returns whether an open that failed with `system_errno` should be repeated.
bool VolumeFileCache::free_descriptors(int system_errno) {
  if (system_errno != EMFILE || files_.empty()) return false;
  files_.clear();
  return true;
}

// Fails only in an attached process.
Result<std::shared_ptr<File>> VolumeFileCache::add_file(VolumeId volume_id, File file) {
  if (role_ == Role::kAttached) {
    PAGEPOOL_TRY(file.enable_guard());
  } else {
    disable_access_time_updates(file);
  }
  return files_[volume_id] = std::make_shared<File>(std::move(file));
}

void VolumeFileCache::release_files() {
  for (auto& [volume_id, file] : files_) release_file(volume_id, std::move(file));
  files_.clear();
}

}  // namespace pagepool
