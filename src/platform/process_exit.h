#pragma once

namespace pagepool {

// Whether no process of this PID namespace has `pid`. False for one that has not been reaped.
[[nodiscard]] bool has_process_exited(int pid);

}  // namespace pagepool
