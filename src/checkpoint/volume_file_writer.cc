#include "checkpoint/volume_file_writer.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "checkpoint/checksum_snapshot.h"
#include "storage/file_version.h"
#include "storage/volume_files.h"

namespace pagepool {
namespace {

// The disk works on these writes while the caller prepares the next ones.
constexpr std::uint64_t kWritesPerSubmission = 8;
constexpr Duration kVolumeStallTimeout = std::chrono::seconds(1);

bool has_guard_block(VolumeStatus status, VolumeId volume_id) {
  return status.id == volume_id && status.page_count > kGuardBlockIndex * kChecksumsPerBlock;
}

}  // namespace

template <typename Handler>
void VolumeFileWriter::start_request(const Request& request, Handler handler) {
  ++request.volume->in_flight_count;
  if (in_flight_count_++ == 0) wait_start_time_ = TimePoint::max();
  in_flight_bytes_ += request.buffer.bytes.size();
  const auto finish_request = [this, request, handler](int system_errno) {
    handler(request, system_errno);
    --request.volume->in_flight_count;
    --in_flight_count_;
    wait_start_time_ = TimePoint::max();
    in_flight_bytes_ -= request.buffer.bytes.size();
    advance_closing(request.volume);
  };
  queue_.enqueue_transfer(request.operation, *request.file, request.offset_bytes,
                          request.buffer.bytes, finish_request);
}

bool VolumeFileWriter::open_volume(VolumeId volume_id) {
  if (has_abandoned_volumes_) return false;
  Result<bool> is_open = open_files(volume_id);
  locked_volume_id_ = is_open && !*is_open ? volume_id : 0;
  if (!is_open && !error_) error_ = is_open.error();
  return is_open.value_or(false);
}

Result<bool> VolumeFileWriter::open_files(VolumeId volume_id) {
  PAGEPOOL_ASSIGN(auto files, LockedVolumeFiles::try_open(paths_, volume_id));
  if (!files) return false;
  volumes_.push_back({volume_id, std::move(files->pages), std::move(files->checksums)});
  return true;
}

bool VolumeFileWriter::is_volume_locked(VolumeId volume_id) const {
  const std::array paths{paths_.get_pages_path(volume_id), paths_.get_checksums_path(volume_id)};
  return std::ranges::any_of(paths, [](const std::string& path) {
    const Result<File> file = File::open_path(path, O_RDONLY);
    return file && file->is_locked_by_others().value_or(false);
  });
}

bool VolumeFileWriter::detect_stall(TimePoint now) {
  if (has_abandoned_volumes_ && !is_idle()) return true;
  if (std::exchange(has_abandoned_volumes_, false)) error_.reset();
  const bool is_waiting = in_flight_count_ != 0 || locked_volume_id_ != 0;
  wait_start_time_ = is_waiting ? std::min(wait_start_time_, now) : TimePoint::max();
  if (!is_waiting || now - wait_start_time_ < kVolumeStallTimeout) return false;
  if (locked_volume_id_ != 0 && !is_volume_locked(locked_volume_id_)) locked_volume_id_ = 0;
  return in_flight_count_ != 0 || locked_volume_id_ != 0;
}

void VolumeFileWriter::abandon_volumes() {
  has_abandoned_volumes_ = true;
  for (OpenVolume& volume : volumes_) volume.has_failed = true;
  if (get_current_volume() != 0) close_volume();
}

void VolumeFileWriter::close_volume() {
  volumes_.back().state = OpenVolume::State::kClosing;
  advance_closing(std::prev(volumes_.end()));
}

void VolumeFileWriter::advance_closing(VolumeIterator volume) {
  if (volume->in_flight_count != 0 || volume->state == OpenVolume::State::kCurrent) return;
  VolumeSlot& slot = shared_.volumes[get_volume_index(volume->id)];
  if (volume->state == OpenVolume::State::kSyncing) {
    if (volume->file_version != 0 && !volume->has_failed)
      slot.publish_file_version(volume->id, volume->file_version);
    volumes_.erase(volume);
  } else if (volume->next_step != VersionStep::kNone && !volume->has_failed) {
    start_version_step(volume);
  } else {
    PAGEPOOL_FAILPOINT("checkpointer.before_sync");
    volume->state = OpenVolume::State::kSyncing;
    for (const File* file : {&volume->pages, &volume->checksums}) {
      start_request({volume, file, IoOperation::kSyncData},
                    std::bind_front(&VolumeFileWriter::record_result, this));
    }
  }
}

void VolumeFileWriter::start_version_step(VolumeIterator volume) {
  using enum VersionStep;
  const VolumeSlot& slot = shared_.volumes[get_volume_index(volume->id)];
  VersionStep& step = volume->next_step;
  if (step <= kWriteGuard && !has_guard_block(slot.status.load(), volume->id)) {
    step = kWriteVersion;
    volume->guard_version = 0;  // The volume can have been truncated during kCheckFile.
  }
  switch (step) {
    case kCheckFile:
      step = kWriteGuard;
      return start_request({volume, &volume->checksums, IoOperation::kRead, /*offset_bytes=*/0,
                            buffers_.allocate_buffer(kVersionedBlockCount * kBlockSizeBytes)},
                           [this](const Request& read, int system_errno) {
                             read.volume->guard_version =
                                 choose_next_version(read, system_errno).value_or(0);
                           });
    case kWriteGuard:
      step = kSyncGuard;
      return write_versioned_block(volume, kGuardBlockIndex, volume->guard_version);
    case kSyncGuard:
      step = kWriteVersion;
      return start_request({volume, &volume->checksums, IoOperation::kSyncData},
                           std::bind_front(&VolumeFileWriter::record_result, this));
    case kWriteVersion:
      step = volume->guard_version != 0 ? kCheckGuard : kNone;
      return start_request(make_block_request(volume, IoOperation::kRead, /*block_index=*/0),
                           std::bind_front(&VolumeFileWriter::write_first_block, this));
    default:
      step = kNone;
      return start_request(make_block_request(volume, IoOperation::kRead, kGuardBlockIndex),
                           std::bind_front(&VolumeFileWriter::check_guard_block, this));
  }
}

VolumeFileWriter::Request VolumeFileWriter::make_block_request(VolumeIterator volume,
                                                               IoOperation operation,
                                                               std::uint32_t block_index) {
  return {volume, &volume->checksums, operation, block_index * kBlockSizeBytes,
          buffers_.allocate_buffer(kBlockSizeBytes)};
}

void VolumeFileWriter::write_versioned_block(VolumeIterator volume, std::uint32_t block_index,
                                             std::uint64_t version) {
  const Request request = make_block_request(volume, IoOperation::kWrite, block_index);
  encode_checksum_block(volume->id, block_index,
                        load_checksum_block(PageTable(shared_), volume->id, block_index),
                        request.buffer.bytes);
  encode_file_version(volume->id, version, request.buffer.bytes, block_index,
                      /*is_guarded=*/block_index == 0 && volume->guard_version != 0);
  start_write(request);
}

// `request` has tried to read the first blocks. An outdated file fails, and keeps its version.
std::optional<std::uint64_t> VolumeFileWriter::check_stored_version(const Request& request,
                                                                    int system_errno) {
  OpenVolume& volume = *request.volume;
  const std::uint64_t min_version =
      shared_.volumes[get_volume_index(volume.id)].file_version.load();
  if (system_errno != 0) return min_version;
  const Result<std::uint64_t> version =
      check_file_version(volume.checksums, volume.id, min_version, request.buffer.bytes);
  if (version) return *version;
  volume.has_failed = true;
  if (!error_) error_ = version.error();
  return std::nullopt;
}

std::optional<std::uint64_t> VolumeFileWriter::choose_next_version(const Request& request,
                                                                   int system_errno) {
  const std::optional<std::uint64_t> version = check_stored_version(request, system_errno);
  if (!version) return std::nullopt;
  const std::uint64_t guard_version = request.volume->guard_version;
  // A restore raises the tail above the versions of all files from before it.
  return std::max(*version + 1,
                  guard_version != 0 ? guard_version : shared_.header->log.tail_lsn.load());
}

void VolumeFileWriter::write_first_block(const Request& request, int system_errno) {
  const std::optional<std::uint64_t> version = choose_next_version(request, system_errno);
  if (!version) return;
  request.volume->file_version = *version;
  PAGEPOOL_FAILPOINT("checkpointer.before_first_checksum_block");
  write_versioned_block(request.volume, /*block_index=*/0, request.volume->file_version);
}

void VolumeFileWriter::check_guard_block(const Request& request, int system_errno) {
  if (system_errno != 0) return record_result(request, system_errno);
  OpenVolume& volume = *request.volume;
  const auto guard = decode_file_version(volume.id, request.buffer.bytes, kGuardBlockIndex);
  if (!guard) return record_result(request, EIO);
  if (guard->version == volume.guard_version) return;
  volume.has_failed = true;
  if (error_) return;
  error_ = make_error(ErrorCode::kCorruption,
                      "'{}' was overwritten: it has guard_version={}, but had guard_version={}",
                      volume.checksums.get_path(), guard->version, volume.guard_version)
               .value();
}

std::span<std::byte> VolumeFileWriter::get_buffer() {
  if (!next_buffer_.slab) next_buffer_ = buffers_.allocate_buffer(kMaxVolumeWriteBytes);
  return next_buffer_.bytes;
}

void VolumeFileWriter::write_buffer(FileKind kind, std::uint64_t offset_bytes,
                                    std::span<std::byte> bytes) {
  const auto volume = std::prev(volumes_.end());
  start_write({volume,
               kind == FileKind::kPages ? &volume->pages : &volume->checksums,
               IoOperation::kWrite,
               offset_bytes,
               {bytes, std::exchange(next_buffer_, {}).slab}});
}

void VolumeFileWriter::write_pages(std::uint64_t offset_bytes, PooledBuffer buffer) {
  const auto volume = std::prev(volumes_.end());
  start_write({volume, &volume->pages, IoOperation::kWrite, offset_bytes, std::move(buffer)});
}

// First restores the unread records of each checksum block after the first `restored_bytes`.
void VolumeFileWriter::start_write(const Request& request, std::size_t restored_bytes) {
  const std::span<std::byte> bytes = request.buffer.bytes;
  for (; request.file == &request.volume->checksums && restored_bytes < bytes.size();
       restored_bytes += kBlockSizeBytes) {
    const std::span<std::byte> block = bytes.subspan(restored_bytes, kBlockSizeBytes);
    if (!has_unread_records(block)) continue;
    const std::uint32_t block_index = (request.offset_bytes + restored_bytes) / kBlockSizeBytes;
    return start_request(make_block_request(request.volume, IoOperation::kRead, block_index),
                         [=, this](const Request& read, int system_errno) {
                           if (system_errno == 0)
                             restore_unread_records(read.volume->id, block_index, read.buffer.bytes,
                                                    block);
                           start_write(request, restored_bytes + kBlockSizeBytes);
                         });
  }
  write_and_read_back(request);
}

// A lost or misplaced page write fails its checksum later. A lost checksum write would leave
// records that say "never written", and so give zeros. Checksum blocks are therefore read back.
void VolumeFileWriter::write_and_read_back(const Request& request) {
  start_request(request, [this](Request write, int system_errno) {
    if (system_errno != 0 || write.file == &write.volume->pages)
      return record_result(write, system_errno);
    write.operation = IoOperation::kRead;
    start_request(write, [this, checksum = compute_crc32c(write.buffer.bytes)](const Request& read,
                                                                               int read_errno) {
      const bool is_lost = read_errno == 0 && compute_crc32c(read.buffer.bytes) != checksum;
      record_result(read, is_lost ? EIO : read_errno);
    });
  });
  if (++write_count_ % kWritesPerSubmission == 0 ||
      request.buffer.bytes.size() > kMaxVolumeWriteBytes)
    queue_.submit_transfers();
}

void VolumeFileWriter::record_result(const Request& request, int system_errno) {
  request.volume->has_failed |= system_errno != 0;
  if (system_errno == 0 || error_) return;
  error_ = make_system_error(system_errno, "cannot {} '{}'",
                             request.operation == IoOperation::kSyncData ? "sync" : "write",
                             request.file->get_path())
               .value();
}

VolumeId VolumeFileWriter::get_current_volume() const {
  const bool has_current = !is_idle() && volumes_.back().state == OpenVolume::State::kCurrent;
  return has_current ? volumes_.back().id : 0;
}

bool VolumeFileWriter::is_volume_open(VolumeId volume_id) const {
  return std::any_of(volumes_.begin(), volumes_.end(),
                     [&](const OpenVolume& volume) { return volume.id == volume_id; });
}

}  // namespace pagepool
