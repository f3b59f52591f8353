#pragma once

#include "base/result.h"
#include "locks/lock_table.h"

// A token is a System V segment without memory that only its process has attached, and that a child
// of fork() does not inherit. So the kernel removes it exactly when the process's last thread ends
// or one calls exec. Unlike a file lock it depends on no descriptor and no file system, and unlike
// a robust mutex on no single thread.

namespace pagepool {

// The token lasts as long as the calling process.
Result<ProcessToken> create_process_token();

// For a process of any user in this IPC and PID namespace. It makes one system call, and returns
// true if that is refused.
[[nodiscard]] bool is_process_alive(ProcessToken token);

}  // namespace pagepool
