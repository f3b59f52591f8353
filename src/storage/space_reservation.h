#pragma once

#include <span>

#include "base/result.h"
#include "base/volume_record.h"
#include "storage/data_paths.h"

// The instance allocates its files when it creates them, so that no write needs free disk space. A
// sparse copy, a reflink or a snapshot takes that away.
namespace pagepool {

// Replaces the copy-on-write files of a stopped instance with copies that are overwritten in place,
// within the same limits as reserve_instance_space(). An attached process keeps its locks on volume
// files across a restart, so pass `includes_volumes` only for a directory that no server has used.
void convert_copy_on_write_files(const DataPaths& paths, bool includes_volumes);

// Frees the space past the end of each volume. Then it fills the holes in the instance's files and
// gives them their own copies of shared blocks, as far as the free space and a bound on the copied
// bytes allow, and returns the size of the rest. No other process may write to the files.
std::uint64_t reserve_instance_space(const DataPaths& paths, std::span<const VolumeRecord> volumes,
                                     std::uint32_t page_size_bytes);

// Returns the free space that overwriting the whole file would need, as far as it is known.
[[nodiscard]] std::uint64_t count_unreserved_bytes(const std::string& path);

}  // namespace pagepool
