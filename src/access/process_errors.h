#pragma once

#include <cerrno>
#include <optional>

#include "base/result.h"

namespace pagepool {

// Returns the code of an errno value that the calling process's own limits, credentials or seccomp
// filter cause. In an attached process, such an error says nothing about the server or its disks.
[[nodiscard]] inline std::optional<ErrorCode> classify_process_errno(int system_errno) {
  switch (system_errno) {
    case EMFILE:
    case ENFILE:
    case ENOMEM:
      return ErrorCode::kResourceExhausted;
    case EACCES:
    case EPERM:
    case ENOSYS:
      return ErrorCode::kPermissionDenied;
    default:
      return std::nullopt;
  }
}

}  // namespace pagepool
