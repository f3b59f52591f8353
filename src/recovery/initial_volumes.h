#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "storage/volume_store.h"

// The volumes of --volume. The file `initial_volumes` has the id that each name had at the last
// start, so that a renamed volume is not replaced by an empty one.
namespace pagepool {

struct InitialVolume {
  std::string name;
  std::uint64_t size_bytes = 0;  // Rounded up to whole pages.
};

// Creates each volume unless it exists under this or a new name. With `is_restart`, a deleted one
// is not created either.
// `create_volume` gets the name and the page count, and adds the volume to `catalog`.
Status create_initial_volumes(
    const DataPaths& paths, const Catalog& catalog,
    const std::function<Status(std::string_view, std::uint32_t)>& create_volume,
    std::uint32_t page_size_bytes, const std::vector<InitialVolume>& volumes, bool is_restart);

// For a backup and a restore. Does nothing if `source` has no readable file.
Status copy_initial_volume_ids(const DataPaths& source, const DataPaths& target);

// Returns the bytes of disk space that create_initial_volumes() needs at most.
[[nodiscard]] std::uint64_t estimate_initial_volume_space(const DataPaths& paths,
                                                          const Catalog& catalog,
                                                          const std::vector<InitialVolume>& volumes,
                                                          bool is_restart);

}  // namespace pagepool
