#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "storage/data_paths.h"
#include "storage/io_pipeline.h"
#include "storage/log_format.h"

// The log of an instance with segments; see "Log" in spec/store-format.md.
namespace pagepool {

// Returns the tag of the headers in a slot with `generation`. `log_tag` is the log identity's.
[[nodiscard]] inline HeaderTag get_slot_tag(HeaderTag log_tag, std::uint64_t generation) {
  return {log_tag.value ^ generation};
}

// Changes the tag of each batch in `blocks`, which are the LSNs of one slot from `first_lsn` up to
// a batch boundary. Fails unless they are a chain of headers with `old_tag`.
Status retag_batches(std::span<std::byte> blocks, Lsn first_lsn, HeaderTag old_tag,
                     HeaderTag new_tag);

// Each wal_writer holds one of these locks, which are beyond those of all segments, through every
// file that it writes or syncs. So the lock shows whether its I/O can outlast it.
inline constexpr std::uint32_t kFirstLogWriterLockIndex = 1U << 30;
inline constexpr std::uint32_t kLogWriterLockCount = 64;

struct LogWriterLock {
  SharedFile file;
  std::uint32_t lock_index;
};

// Returns those that are held, in `wal_segments` and in all files of the store.
Result<std::vector<LogWriterLock>> list_log_writer_locks(const DataPaths& paths);

}  // namespace pagepool
