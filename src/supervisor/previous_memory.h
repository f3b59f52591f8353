#pragma once

#include "storage/data_paths.h"

namespace pagepool {

// An idle attached process keeps the segments of a dead instance allocated. These functions let the
// next start free that memory. They log failures, which never prevent a start.

void record_control_segment(const DataPaths& paths, int segment_id);

// Frees the recorded instance's page table and frames, except huge pages that contain a pinned one.
void release_previous_memory(const DataPaths& paths, const InstanceId& instance_id);

}  // namespace pagepool
