#pragma once

#include <fuse.h>

#include "fault_file_system/fault_rules.h"
#include "fault_file_system/volatile_disk.h"

namespace pagepool {

// Each delayed request occupies one thread.
inline constexpr unsigned kMaxConcurrentRequestCount = 1024;

struct FileSystemState {
  FaultRules rules;
  VolatileDisk disk;
};

// The callbacks expect a FileSystemState as the private data of fuse_new(). There are none for
// file locks, so the kernel implements those as it does on a local file system.
fuse_operations make_fuse_operations();

}  // namespace pagepool
