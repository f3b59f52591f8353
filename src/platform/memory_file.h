#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/result.h"
#include "platform/file_descriptor.h"

// A memory file is shared memory whose size grows under existing mappings. An access beyond its
// size raises SIGBUS, and mlockall() stops there. Only its allocated pages count against the
// commit limit.

namespace pagepool {

// Returns an empty file that cannot shrink. /proc/PID/maps shows it as "memfd:pagepool-NAME".
Result<FileDescriptor> create_memory_file(const char* name);

// Makes the file at least `size_bytes` long. With `preallocates`, it also allocates the added part,
// so that an exhausted commit limit is an error here instead of a SIGBUS at the first access.
Status extend_memory_file(int descriptor, std::uint64_t size_bytes, bool preallocates);

// Maps the file at `range`, which is part of an AddressRange and may be longer than the file.
Status map_memory_file(int descriptor, std::span<std::byte> range);

}  // namespace pagepool
