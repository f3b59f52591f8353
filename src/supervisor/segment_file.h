#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "storage/data_paths.h"

// The file `segment` has the ids of control segments, one per line, the last start's first.
namespace pagepool {

// Returns each id once.
Result<std::vector<int>> read_segment_file(const DataPaths& paths);

Status write_segment_file(const DataPaths& paths, std::span<const int> segment_ids);

}  // namespace pagepool
