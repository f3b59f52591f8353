#include "supervisor/file_monitor/checksum_scrubber.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/log.h"
#include "checkpoint/checksum_snapshot.h"
#include "platform/pinned_path.h"
#include "pool/run_table.h"
#include "pool/volume_table.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kScrubbedBlocksPerCall = 32;
constexpr std::uint32_t kRepairedBlocksPerCall = 1024;  // Writes have stopped by then.

// Returns 0 if the file is missing.
Duration get_change_time(const std::string& path) {
  const ResolvedPath resolved = resolve_pinned_path(path);
  struct stat status {};
  if (::fstatat(resolved.get_directory_descriptor(), resolved.name, &status, 0) != 0) return {};
  return std::chrono::seconds(status.st_ctim.tv_sec) + Duration(status.st_ctim.tv_nsec);
}

// Returns the blocks with a valid record that is older than a version which is no longer logged.
Result<std::vector<std::uint32_t>> find_outdated_blocks(const SharedState& shared, const File& file,
                                                        VolumeId volume_id,
                                                        std::uint32_t first_index,
                                                        std::uint32_t block_count) {
  // The tail is loaded first, because a commit can add a run during get_merged_lsn().
  const Lsn tail_lsn = shared.header->log.tail_lsn.load();
  const Lsn merged_lsn = std::min(tail_lsn, RunTable(shared).get_merged_lsn());
  const AlignedBuffer buffer(block_count * kBlockSizeBytes);
  PAGEPOOL_TRY(file.read_at(first_index * kBlockSizeBytes, buffer.get_bytes()));
  const auto is_acceptable = [&](PageVersion stored, PageVersion current) {
    return stored.lsn >= current.lsn || current.lsn >= merged_lsn || stored.lsn == kDamagedLsn ||
           current.lsn == kDamagedLsn;
  };
  std::vector<std::uint32_t> outdated_indexes;
  for (std::uint32_t index = first_index; index < first_index + block_count; ++index) {
    const auto block =
        buffer.get_bytes().subspan((index - first_index) * kBlockSizeBytes, kBlockSizeBytes);
    if (!std::ranges::equal(decode_checksum_block(volume_id, index, block),
                            load_checksum_block(PageTable(shared), volume_id, index),
                            is_acceptable)) {
      outdated_indexes.push_back(index);
    }
  }
  return outdated_indexes;
}

}  // namespace

void ChecksumScrubber::schedule_volume(VolumeId volume_id, const FileAttributes& expected) {
  const Duration change_time = get_change_time(paths_.get_checksums_path(volume_id));
  if (change_time < start_unix_time_) return;
  FileState& file = files_[get_volume_index(volume_id)];
  if (change_time == file.change_time || file.is_scheduled) return;
  file.change_time = change_time;
  file.is_scheduled = true;
  passes_.push_back({volume_id, expected});
}

std::vector<VolumeId> ChecksumScrubber::scrub_next_blocks() {
  std::vector<VolumeId> outdated_ids;
  std::uint32_t remaining_count = kScrubbedBlocksPerCall;
  for (std::size_t count = passes_.size(); count != 0 && remaining_count != 0; --count) {
    Pass pass = passes_.front();
    passes_.pop_front();
    const std::uint32_t index = get_volume_index(pass.volume_id);
    const VolumeStatus volume = shared_.volumes[index].status.load();
    const std::uint32_t end_index =
        volume.id == pass.volume_id ? divide_rounding_up(volume.page_count, kChecksumsPerBlock) : 0;
    const std::uint32_t block_count =
        std::min(files_[index].is_under_repair ? kRepairedBlocksPerCall : remaining_count,
                 end_index - std::min(end_index, pass.next_block_index));
    remaining_count -= std::min(remaining_count, block_count);
    const Status status = block_count == 0 ? Status() : scrub_blocks(pass, block_count);
    if (pass.has_outdated_block) {
      files_[index].is_under_repair = true;
      outdated_ids.push_back(pass.volume_id);
    }
    if (status && pass.next_block_index < end_index) {
      passes_.push_back(pass);
    } else {
      finish_pass(pass, status);
    }
  }
  return outdated_ids;
}

// The other checks, or the checkpointer, report a file that is short or unreadable.
void ChecksumScrubber::finish_pass(const Pass& pass, const Status& status) {
  FileState& file = files_[get_volume_index(pass.volume_id)];
  if (status && !pass.has_outdated_block && std::exchange(file.is_under_repair, false)) {
    log_warning("restored '{}'; the pages that were overwritten are now damaged",
                paths_.get_checksums_path(pass.volume_id));
  }
  // The file can have been modified behind the position of the pass.
  file.is_scheduled = false;
  if (pass.has_outdated_block) file.change_time = {};
  schedule_volume(pass.volume_id, pass.expected);
}

Status ChecksumScrubber::scrub_blocks(Pass& pass, std::uint32_t block_count) const {
  const std::string path = paths_.get_checksums_path(pass.volume_id);
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR | O_DIRECT));
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(file));
  if (!attributes.is_same_file(pass.expected)) {
    return make_error(ErrorCode::kIo, "'{}' was replaced", path);
  }
  const auto find_blocks = [&] {
    return find_outdated_blocks(shared_, file, pass.volume_id, pass.next_block_index, block_count);
  };
  PAGEPOOL_ASSIGN(std::vector<std::uint32_t> outdated_indexes, find_blocks());
  if (!outdated_indexes.empty()) {
    pass.has_outdated_block = true;
    PAGEPOOL_ASSIGN(const bool is_locked, file.try_lock(File::LockMode::kExclusive));
    if (!is_locked) return {};
    PAGEPOOL_ASSIGN(outdated_indexes, find_blocks());  // The volume may have been truncated.
    const AlignedBuffer block(kBlockSizeBytes);
    for (const std::uint32_t index : outdated_indexes) {
      encode_checksum_block(pass.volume_id, index,
                            load_checksum_block(PageTable(shared_), pass.volume_id, index),
                            block.get_bytes());
      PAGEPOOL_TRY(file.write_at(index * kBlockSizeBytes, block.get_bytes()));
    }
    PAGEPOOL_TRY(file.sync_data());
  }
  pass.next_block_index += block_count;
  return {};
}

}  // namespace pagepool
