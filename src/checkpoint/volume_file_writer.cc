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

}  // namespace

bool VolumeFileWriter::open_volume(VolumeId volume_id) {
  Result<bool> is_open = open_files(volume_id);
  if (!is_open && !error_) error_ = is_open.error();
  return is_open.value_or(false);
}

Result<bool> VolumeFileWriter::open_files(VolumeId volume_id) {
  PAGEPOOL_ASSIGN(auto files, LockedVolumeFiles::try_open(paths_, volume_id));
  if (!files) return false;
  volumes_.push_back({volume_id, std::move(files->pages), std::move(files->checksums)});
  return true;
}

void VolumeFileWriter::close_volume() {
  volumes_.back().state = OpenVolume::State::kClosing;
  advance_closing(std::prev(volumes_.end()));
}

void VolumeFileWriter::advance_closing(VolumeIterator volume) {
  if (volume->in_flight_count != 0) return;
  if (volume->state == OpenVolume::State::kSyncing) {
    if (volume->file_version != 0 && !volume->has_failed)
      shared_.volumes[get_volume_index(volume->id)].publish_file_version(volume->id,
                                                                         volume->file_version);
    volumes_.erase(volume);
  } else if (volume->state == OpenVolume::State::kClosing &&
             std::exchange(volume->needs_first_block, false)) {
    volume->state = OpenVolume::State::kReadingVersion;
    enqueue_request(volume, volume->checksums, IoOperation::kRead, /*offset_bytes=*/0,
                    get_buffer().first(kBlockSizeBytes));
  } else if (volume->state == OpenVolume::State::kClosing) {
    PAGEPOOL_FAILPOINT("checkpointer.before_sync");
    volume->state = OpenVolume::State::kSyncing;
    for (const File* file : {&volume->pages, &volume->checksums}) {
      enqueue_request(volume, *file, IoOperation::kSyncData, /*offset_bytes=*/0,
                      get_buffer().first(0));
    }
  }
}

// Reuses `request`, which has tried to read that block. An outdated file keeps its version.
Status VolumeFileWriter::write_first_block(Request& request, bool is_read) {
  OpenVolume& volume = *request.volume;
  const std::span<std::byte> block = request.io.buffer;
  std::uint64_t version = shared_.volumes[get_volume_index(volume.id)].file_version.load();
  if (is_read) {
    PAGEPOOL_ASSIGN(version, check_file_version(volume.checksums, volume.id, version, block));
  }
  // A restore raises the tail above the versions of all files from before it.
  volume.file_version = std::max(version + 1, shared_.header->log.tail_lsn.load());
  encode_checksum_block(volume.id, 0, load_checksum_block(PageTable(shared_), volume.id, 0), block);
  encode_file_version(volume.id, volume.file_version, block);
  request.io.operation = IoOperation::kWrite;
  engine_->enqueue_request(request.io);
  return {};
}

std::span<std::byte> VolumeFileWriter::get_buffer() {
  if (unused_request_indexes_.empty()) {
    unused_request_indexes_.push_back(requests_.size());
    if (unassigned_bytes_.empty()) {
      huge_buffers_.push_back(allocate_huge_buffer(kMaxVolumeWriteBytes));
      unassigned_bytes_ = huge_buffers_.back().get_bytes();
    }
    requests_.push_back({.buffer = unassigned_bytes_.first(kMaxVolumeWriteBytes)});
    unassigned_bytes_ = unassigned_bytes_.subspan(kMaxVolumeWriteBytes);
  }
  return requests_[unused_request_indexes_.back()].buffer;
}

void VolumeFileWriter::write_buffer(FileKind kind, std::uint64_t offset_bytes,
                                    std::span<std::byte> bytes) {
  const auto volume = std::prev(volumes_.end());
  enqueue_request(volume, kind == FileKind::kPages ? volume->pages : volume->checksums,
                  IoOperation::kWrite, offset_bytes, bytes);
  if (++write_count_ % kWritesPerSubmission == 0) submit_requests();
}

void VolumeFileWriter::write_pages(std::uint64_t offset_bytes, std::span<std::byte> bytes,
                                   std::uint32_t& in_flight_count) {
  std::ignore = get_buffer();
  requests_[unused_request_indexes_.back()].caller_count = &++in_flight_count;
  write_buffer(FileKind::kPages, offset_bytes, bytes);
}

void VolumeFileWriter::enqueue_request(VolumeIterator volume, const File& file,
                                       IoOperation operation, std::uint64_t offset_bytes,
                                       std::span<std::byte> bytes) {
  const std::size_t request_index = unused_request_indexes_.back();
  unused_request_indexes_.pop_back();
  Request& request = requests_[request_index];
  request.volume = volume;
  request.file = &file;
  request.io = {operation, file.get_descriptor(), offset_bytes, bytes, request_index};
  ++volume->in_flight_count;
  engine_->enqueue_request(request.io);
}

void VolumeFileWriter::process_completions() {
  engine_->reap_completions(completions_);
  for (const IoCompletion& completion : completions_) handle_completion(completion);
}

// A lost or misplaced page write fails its checksum later. A lost checksum write would leave
// records that say "never written", and so give zeros. Checksum blocks are therefore read back.
void VolumeFileWriter::handle_completion(const IoCompletion& completion) {
  Request& request = requests_[completion.tag];
  IoRequest& io = request.io;
  int system_errno = completion.get_errno(io.buffer.size());
  if (request.volume->state == OpenVolume::State::kReadingVersion) {
    request.volume->state = OpenVolume::State::kClosing;
    const Status started = write_first_block(request, system_errno == 0);
    if (started) return;
    if (!error_) error_ = started.error();
    system_errno = EIO;
  }
  if (system_errno == 0 && io.operation == IoOperation::kWrite &&
      request.file == &request.volume->checksums) {
    request.expected_checksum = compute_crc32c(io.buffer);
    io.operation = IoOperation::kRead;
    return engine_->enqueue_request(io);
  }
  if (system_errno == 0 && io.operation == IoOperation::kRead &&
      compute_crc32c(io.buffer) != request.expected_checksum) {
    system_errno = EIO;
  }
  request.volume->has_failed |= system_errno != 0;
  if (system_errno != 0 && !error_) {
    error_ = make_system_error(system_errno, "cannot {} '{}'",
                               io.operation == IoOperation::kSyncData ? "sync" : "write",
                               request.file->get_path())
                 .value();
  }
  if (request.caller_count != nullptr) --*std::exchange(request.caller_count, nullptr);
  unused_request_indexes_.push_back(completion.tag);
  --request.volume->in_flight_count;
  advance_closing(request.volume);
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
