#pragma once

#include <chrono>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace pagepool {

// Makes SIGTERM and SIGINT end the process with exit code 0, and ignores the signals that would
// otherwise end it although they report no fault. Children inherit the latter.
void set_startup_signal_actions();

// Blocks those signals and SIGCHLD, and returns a descriptor that receives them.
Result<FileDescriptor> open_signal_descriptor();

// Takes the pending signals from that descriptor and logs them. Returns true if one asks the
// process to stop.
[[nodiscard]] bool receive_stop_signal(const FileDescriptor& descriptor);

// Makes the kernel end the calling process after `timeout`. It is async-signal-safe.
void terminate_process_after(std::chrono::seconds timeout);

}  // namespace pagepool
