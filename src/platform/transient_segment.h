#pragma once

#include <cstddef>
#include <functional>

#include "base/result.h"

namespace pagepool {

// Creates a System V segment with mode 0600 that disappears with its last attachment, and returns
// its id. `attach` makes the first attachment. If it fails with the errno EIDRM, it is called again
// with another segment.
//
// The kernel needs three calls for this, and keeps the segment of a process that is killed between
// them. That segment has no memory, and the next call of the same user removes it.
Result<int> create_transient_segment(std::size_t size_bytes, int shmget_flags,
                                     const std::function<Status(int segment_id)>& attach);

}  // namespace pagepool
