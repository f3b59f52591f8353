#pragma once

#include "layout/shared_state.h"
#include "storage/data_paths.h"

namespace pagepool {

// An idle attached process keeps the segments of a dead instance allocated. These functions free
// that memory, except huge pages that contain a pinned frame. They log failures, which never
// prevent a start or a stop.

void record_control_segment(const DataPaths& paths, int segment_id);

// For a start after a crash. Frees the recorded instance's frames and descriptors.
void release_previous_memory(const DataPaths& paths, const InstanceId& instance_id);

// For a supervisor that has released its liveness lock and killed its processes. Frees the frames,
// the descriptors and the page table.
void release_instance_memory(const SharedState& shared);

}  // namespace pagepool
