#pragma once

#include <memory>

#include "platform/io_engine.h"

namespace pagepool {

// Moves `engine` to a thread that does nothing else, or returns it if no thread can start.
//
// io_uring ends a request, and releases its file, on the thread that submitted it. So if that
// thread is in an uninterruptible sleep elsewhere, finished writes keep their file locks.
[[nodiscard]] std::unique_ptr<IoEngine> delegate_to_thread(std::unique_ptr<IoEngine> engine);

}  // namespace pagepool
