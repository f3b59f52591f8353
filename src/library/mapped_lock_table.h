#pragma once

#include <memory>

#include "library/process_local.h"
#include "locks/lock_segment.h"

namespace pagepool::library {

// This process's mapping of a LockTable. Its lock owners share it, and the one that was used last
// stays for the next owner. A child of fork() may only destroy an inherited object.
struct MappedLockTable {
  // If the segment no longer exists, the error's errno is EIDRM.
  static Result<std::shared_ptr<MappedLockTable>> map_table(SegmentIdentity identity);
  // Whether this process or an ancestor has ever called that.
  [[nodiscard]] static bool has_mapped_any_table();

  MappedLockTable(LockSegment table_segment, ProcessToken process_token)
      : segment(std::move(table_segment)), token(process_token) {}
  ~MappedLockTable() {
    if (!process.is_current()) segment.abandon();
  }

  LockSegment segment;
  ProcessToken token;  // Of this process.
  ProcessIdentity process;
};

}  // namespace pagepool::library
