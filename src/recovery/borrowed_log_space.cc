#include "recovery/borrowed_log_space.h"

#include <algorithm>

#include "base/log.h"
#include "platform/file_extents.h"

namespace pagepool {
namespace {

// Stays allocated for the records of deletions, in case another program takes the freed space.
constexpr std::uint64_t kRetainedLogBlockCount = 64;
constexpr std::uint64_t kBorrowedLogBlockCount = 256;

// These are the next blocks to be overwritten, so they are the least useful to a restore.
std::vector<FileRange> select_unused_log_ranges(const SharedState& shared) {
  const LogState& log = shared.header->log;
  const std::uint64_t block_count = shared.get_config().log_block_count;
  const Lsn first_lsn = log.ordered_lsn.load() + kRetainedLogBlockCount;
  const Lsn end_lsn =
      std::min(first_lsn + kBorrowedLogBlockCount, log.tail_lsn.load() + block_count);
  std::vector<FileRange> ranges;
  for (Lsn lsn = first_lsn; lsn < end_lsn; ++lsn) {
    const std::uint64_t offset_bytes = lsn % block_count * kBlockSizeBytes;
    append_range(ranges, offset_bytes, offset_bytes + kBlockSizeBytes);
  }
  return ranges;
}

}  // namespace

Status run_with_log_space(const DataPaths& paths, const SharedState& shared,
                          const std::function<Status()>& operation) {
  Status status = operation();
  if (status || !is_full_disk_errno(status.error().system_errno)) return status;
  PAGEPOOL_ASSIGN(const File log, File::open_path(paths.get_log_path(), O_RDWR));
  const std::vector<FileRange> ranges = select_unused_log_ranges(shared);
  for (const FileRange& range : ranges)
    PAGEPOOL_TRY(log.deallocate_range(range.offset_bytes, range.size_bytes));
  PAGEPOOL_TRY(log.sync_data());
  commit_freed_space(paths.log_directory);
  status = operation();
  for (const FileRange& range : ranges) {
    if (log.allocate_range(range.offset_bytes, range.size_bytes)) continue;
    // A new entry can have given the directory another block. This optional file has at least one.
    std::ignore = remove_file(paths.get_hot_pages_path());
    commit_freed_space(paths.data_directory);
    if (const Status allocated = log.allocate_range(range.offset_bytes, range.size_bytes);
        !allocated)
      log_warning("{}; writes fail while the disk is full", allocated.error().message);
  }
  return status;
}

}  // namespace pagepool
