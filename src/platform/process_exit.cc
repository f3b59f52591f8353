#include "platform/process_exit.h"

#include <cerrno>
#include <csignal>

namespace pagepool {

bool has_process_exited(int pid) { return ::kill(pid, 0) != 0 && errno == ESRCH; }

bool has_thread_exited(int pid, int thread_id) {
  return ::tgkill(pid, thread_id, 0) != 0 && errno == ESRCH;
}

}  // namespace pagepool
