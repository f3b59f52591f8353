#pragma once

namespace pagepool {

// Whether no process of this PID namespace has `pid`. False for one that has not been reaped.
[[nodiscard]] bool has_process_exited(int pid);

// Whether process `pid` has no thread `thread_id`. execve(2) gives its caller the id `pid`.
[[nodiscard]] bool has_thread_exited(int pid, int thread_id);

}  // namespace pagepool
