#include "storage/commit_file.h"

#include <algorithm>
#include <string>
#include <tuple>

#include "base/checksum.h"
#include "platform/aligned_buffer.h"
#include "platform/file_attributes.h"
#include "platform/file_extents.h"
#include "storage/durable_file.h"
#include "storage/encoding.h"
#include "storage/log_file.h"
#include "storage/manifest.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

struct EncodedCommitRecord {
  CommitRecord record;
  std::uint32_t checksum;
  std::uint32_t format_version;
};

std::vector<CommitRecord> read_commit_records(const DataPaths& paths, std::uint64_t header_tag) {
  const Result<File> file = File::open_path(paths.get_commit_path(), O_RDONLY | O_DIRECT);
  if (!file) return {};
  const AlignedBuffer slots(
      std::min(kCommitFileSizeBytes, round_down(file->get_size().value_or(0), kBlockSizeBytes)));
  if (slots.get_bytes().empty() || !read_or_zero_blocks(*file, 0, slots.get_bytes())) return {};
  std::vector<CommitRecord> records;
  for (std::size_t offset = 0; offset < slots.get_bytes().size(); offset += kBlockSizeBytes) {
    const auto [record, checksum, format_version] =
        load_record<EncodedCommitRecord>(slots.get_bytes().subspan(offset));
    if (checksum == compute_crc32c(get_record_bytes(record)) && format_version == kFormatVersion &&
        record.header_tag == header_tag) {
      records.push_back(record);
    }
  }
  return records;
}

Lsn read_commit_lsn(const DataPaths& paths, std::uint64_t header_tag, std::uint64_t epoch) {
  Lsn lsn = 0;
  for (const CommitRecord& record : read_commit_records(paths, header_tag)) {
    if (record.epoch == epoch) lsn = std::max(lsn, record.durable_lsn);
  }
  return lsn;
}

std::string find_recorded_log_directory(const DataPaths& paths) {
  const Result<Manifest> manifest = read_manifest(paths);
  if (!manifest) return paths.log_directory;
  const std::string recorded(manifest->instance.log_directory.get_text());
  return recorded.empty() ? paths.data_directory : recorded;
}

// The original of a copy has the same tag and epoch, and may have later writes.
bool has_other_log(const DataPaths& previous, const DataPaths& paths) {
  const Result<FileAttributes> previous_log = get_file_attributes(previous.get_log_path());
  if (!previous_log) return previous_log.error().code != ErrorCode::kNotFound;
  const Result<FileAttributes> log = get_file_attributes(paths.get_log_path());
  return !log || !log->is_same_file(*previous_log);
}

Result<File> create_commit_file(const std::string& path) {
  // A copy on btrfs would need new space for each write.
  if (const Result<File> old_file = File::open_path(path, O_RDONLY);
      old_file && is_copy_on_write(*old_file))
    PAGEPOOL_TRY(remove_file(path));
  PAGEPOOL_ASSIGN(File file, File::open_path(path, O_RDWR | O_DIRECT | O_CREAT));
  disable_copy_on_write(file);
  return file;
}

}  // namespace

void encode_commit_record(const CommitRecord& record, std::span<std::byte> slot,
                          const SequencedMemberRecord* member) {
  std::ranges::fill(slot, std::byte{0});
  if (member != nullptr) encode_member_record(*member, slot);
  store_record(
      EncodedCommitRecord{record, compute_crc32c(get_record_bytes(record)), kFormatVersion}, slot);
}

Status reset_commit_slots(const File& file, const CommitRecord& record, CommitSlotSet skipped_slots,
                          const SequencedMemberRecord* member) {
  const AlignedBuffer slots(kCommitFileSizeBytes);
  for (std::uint32_t index = 0; index < kCommitSlotCount; ++index) {
    encode_commit_record(
        record, slots.get_bytes().subspan(index * kBlockSizeBytes, kBlockSizeBytes), member);
    PAGEPOOL_ASSIGN(const bool is_locked, file.is_locked_by_others(index / kSlotsPerCommitRange));
    if (is_locked) skipped_slots.set(index);
  }
  for (std::uint32_t first_index = 0; first_index < kCommitSlotCount;) {
    std::uint32_t count = 0;
    while (first_index + count < kCommitSlotCount && !skipped_slots[first_index + count]) ++count;
    if (count != 0) {
      PAGEPOOL_TRY(write_durably(file, first_index * kBlockSizeBytes,
                                 slots.get_bytes().first(count * kBlockSizeBytes)));
    }
    first_index += count + 1;
  }
  return {};
}

Status reset_commit_file(const DataPaths& paths, const CommitRecord& record) {
  const std::string path = paths.get_commit_path();
  PAGEPOOL_ASSIGN(const File file, create_commit_file(path));
  const Status status = reset_commit_slots(file, record);
  if (!status && is_full_disk_errno(status.error().system_errno)) std::ignore = remove_file(path);
  return status ? sync_directory(paths.log_directory) : status;
}

Status store_member_record(const DataPaths& paths, std::uint64_t header_tag,
                           const SequencedMemberRecord& member) {
  PAGEPOOL_ASSIGN(const File file, create_commit_file(paths.get_commit_path()));
  PAGEPOOL_TRY(file.sync_data());
  PAGEPOOL_ASSIGN(const auto previous, read_member_record(file.get_path(), member.instance_id));
  const CommitRecord record{header_tag, member.epoch, member.record.committed.lsn};
  CommitSlotSet skipped_slots;
  if (previous) skipped_slots.set(previous->block_index);
  PAGEPOOL_TRY(reset_commit_slots(file, record, skipped_slots, &member));
  return sync_directory(paths.log_directory);
}

std::uint64_t read_commit_epoch(const DataPaths& paths) {
  const Result<LogIdentity> identity = read_log_identity(paths.get_log_path());
  std::uint64_t epoch = 0;
  if (!identity) return epoch;
  for (const CommitRecord& record : read_commit_records(paths, identity->header_tag.value))
    epoch = std::max(epoch, record.epoch);
  return epoch;
}

StoredCommit read_stored_commit(const DataPaths& paths, std::uint64_t epoch,
                                const std::string& link_directory) {
  const Result<LogIdentity> identity = read_log_identity(paths.get_log_path());
  if (!identity) return {};
  const std::uint64_t header_tag = identity->header_tag.value;
  if (const Lsn lsn = read_commit_lsn(paths, header_tag, epoch); lsn != 0)
    return {lsn, paths.get_commit_path()};
  const DataPaths previous{paths.data_directory, link_directory.empty()
                                                     ? find_recorded_log_directory(paths)
                                                     : link_directory};
  if (previous.log_directory == paths.log_directory || has_other_log(previous, paths)) return {};
  return {read_commit_lsn(previous, header_tag, epoch), previous.get_commit_path()};
}

}  // namespace pagepool
