#include "base/result.h"

#include <cerrno>
#include <system_error>

namespace pagepool {
namespace {

ErrorCode classify_errno(int system_errno) {
  switch (system_errno) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
      return ErrorCode::kAlreadyExists;
    case EACCES:
    case EPERM:
      return ErrorCode::kPermissionDenied;
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
    case ENOMEM:
    case EMFILE:
    case ENFILE:
      return ErrorCode::kResourceExhausted;
    case EADDRINUSE:
    case EWOULDBLOCK:
      return ErrorCode::kBusy;
    case ETIMEDOUT:
      return ErrorCode::kTimeout;
    case ECONNREFUSED:
    case ECONNRESET:
    case EPIPE:
      return ErrorCode::kUnavailable;
    default:
      return ErrorCode::kIo;
  }
}

}  // namespace

Failure convert_errno(int system_errno, const std::string& context) {
  return Failure(Error{classify_errno(system_errno),
                       context + ": " + std::generic_category().message(system_errno),
                       system_errno});
}

}  // namespace pagepool
