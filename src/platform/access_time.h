#pragma once

#include <fcntl.h>

#include "platform/file.h"

namespace pagepool {

// Even an asynchronous read updates the access time in the submitting thread, where it can wait for
// the file system's journal. `file` must have O_DIRECT. This has no effect on another user's file.
inline void disable_access_time_updates(const File& file) {
  ::fcntl(file.get_descriptor(), F_SETFL, O_DIRECT | O_NOATIME);
}

}  // namespace pagepool
