#pragma once

#include <functional>

#include "base/result.h"

namespace pagepool {

// One thread in uninterruptible sleep keeps every descriptor of a killed process open, and so every
// file lock. This starts a process that shares the caller's descriptor table. Once no thread of the
// caller can run another instruction or is in a ScopedUnreferencedCall, it runs `close_descriptors`
// and exits. The kernel then keeps exactly the locks of the files that a system call or an I/O
// request in flight still uses.
//
// The calling process must have one thread.
Status start_lock_releaser(const std::function<void()>& close_descriptors);

}  // namespace pagepool
