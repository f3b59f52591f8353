#pragma once

#include <cstdint>

#include "platform/file.h"
#include "platform/file_attributes.h"

namespace pagepool {

// kOn takes every file system for one whose sync flushes the whole device.
enum class SharedFlushPolicy : std::uint8_t { kAuto, kOn, kOff };

// Whether a sync of the file with the attributes `log` also makes the direct overwrites of `file`
// durable that have ended before it. Such a write must need no metadata, and the sync must flush
// the whole device, as on ext4 and XFS. It can block.
[[nodiscard]] bool can_share_flush(const File& file, const FileAttributes& log,
                                   SharedFlushPolicy policy);

}  // namespace pagepool
