#include "storage/log_file.h"

#include <algorithm>
#include <functional>

#include "platform/file_extents.h"
#include "storage/durable_file.h"
#include "storage/mirrored_record.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kFillBlockCount = 8 * kMiB / kBlockSizeBytes;

// Written blocks need no extent conversion, which would slow the first durable write to each.
Status fill_ring(const File& file, std::uint64_t size_bytes) {
  PAGEPOOL_TRY(file.allocate_range(0, size_bytes + MirroredRecord::kSizeBytes));
  const std::uint64_t block_count = size_bytes / kBlockSizeBytes;
  return block_count == 0 ? Status() : erase_log_range(file, block_count, 0, block_count);
}

// Calls visit_part(offset_bytes, buffer) for each contiguous part. The buffer starts as zeros.
template <typename Visitor>
Status visit_log_range(std::uint64_t log_block_count, Lsn first_lsn, Lsn end_lsn,
                       Visitor visit_part) {
  const AlignedBuffer buffer(std::min(kFillBlockCount, end_lsn - first_lsn) * kBlockSizeBytes);
  std::memset(buffer.get_bytes().data(), 0, buffer.get_bytes().size());
  for (Lsn lsn = first_lsn; lsn < end_lsn;) {
    const std::uint64_t block_index = lsn % log_block_count;
    const std::uint64_t block_count =
        std::min({kFillBlockCount, end_lsn - lsn, log_block_count - block_index});
    PAGEPOOL_TRY(visit_part(block_index * kBlockSizeBytes,
                            buffer.get_bytes().first(block_count * kBlockSizeBytes)));
    lsn += block_count;
  }
  return {};
}

Result<std::uint64_t> find_identity_offset(const File& file) {
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  return round_down(size_bytes - std::min(size_bytes, MirroredRecord::kSizeBytes), kBlockSizeBytes);
}

}  // namespace

Status erase_log_range(const File& file, std::uint64_t log_block_count, Lsn first_lsn,
                       Lsn end_lsn) {
  PAGEPOOL_TRY(visit_log_range(log_block_count, first_lsn, end_lsn,
                               std::bind_front(&File::write_at, &file)));
  return file.sync_data();
}

Status check_log_range_is_erased(const File& file, std::uint64_t log_block_count, Lsn first_lsn,
                                 Lsn end_lsn) {
  const auto check_part = [&](std::uint64_t offset_bytes, std::span<std::byte> bytes) -> Status {
    PAGEPOOL_TRY(file.read_at(offset_bytes, bytes));
    if (std::ranges::count(bytes, std::byte{0}) == std::ssize(bytes)) return {};
    return make_system_error(EIO, "cannot erase '{}' at offset {}", file.get_path(), offset_bytes);
  };
  return visit_log_range(log_block_count, first_lsn, end_lsn, check_part);
}

Status create_log_file(const std::string& path, const InstanceRecord& instance,
                       const std::string& data_directory, std::uint64_t segment_bytes) {
  PAGEPOOL_ASSIGN(const FileAttributes directory_attributes, get_file_attributes(data_directory));
  PAGEPOOL_TRY(remove_file(path));
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR | O_DIRECT | O_CREAT | O_EXCL));
  disable_copy_on_write(file);
  Status status = copy_file_owner(directory_attributes, file);
  if (status)
    status = fill_ring(file, instance.has_feature(TestFeature::kSegments)
                                 ? segment_bytes
                                 : instance.log_block_count * kBlockSizeBytes);
  if (status) status = persist_log_identity(path, instance, data_directory);
  if (status) status = sync_directory(get_parent_directory(path));
  if (!status) std::ignore = remove_file(path);
  return status;
}

Result<LogIdentity> read_log_identity(const std::string& path) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDONLY | O_DIRECT));
  PAGEPOOL_ASSIGN(const std::uint64_t offset_bytes, find_identity_offset(file));
  return MirroredRecord(file, RecordKind::kLogIdentity, offset_bytes).read_value<LogIdentity>();
}

Status persist_log_identity(const std::string& path, const InstanceRecord& instance,
                            const std::string& data_directory, HeaderTag header_tag) {
  PAGEPOOL_ASSIGN(const DirectoryRecord directory, make_directory_record(data_directory));
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR | O_DIRECT));
  std::uint64_t offset_bytes = instance.log_block_count * kBlockSizeBytes;
  if (instance.has_feature(TestFeature::kSegments)) {
    PAGEPOOL_ASSIGN(offset_bytes, find_identity_offset(file));
  }
  return MirroredRecord(file, RecordKind::kLogIdentity, offset_bytes)
      .write_value(LogIdentity{instance.instance_id, instance.log_block_count, instance.start_epoch,
                               directory, header_tag},
                   instance.get_format_version());
}

Status check_log_file(const std::string& path, const InstanceRecord& instance) {
  const Result<LogIdentity> identity = read_log_identity(path);
  std::string reason;
  if (!identity) {
    reason = identity.error().message;
  } else if (identity->instance_id != instance.instance_id) {
    reason = fmt::format("'{}' belongs to another instance", path);
  } else if (identity->block_count != instance.log_block_count ||
             identity->epoch - instance.start_epoch > 1) {
    reason = fmt::format("'{}' was last used in epoch {}, but the data directory in epoch {}", path,
                         identity->epoch, instance.start_epoch);
  } else {
    return {};
  }
  return make_error(identity ? ErrorCode::kCorruption : identity.error().code,
                    "cannot use the write-ahead log: {}; pass the directory of this instance's log "
                    "as --wal-dir; if the log is lost, run 'pagepool salvage' or restore a backup",
                    reason);
}

}  // namespace pagepool
