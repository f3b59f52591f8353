#pragma once

#include <new>
#include <string>
#include <string_view>

#include "base/result.h"

// The result of a submitted request must keep its code when memory is exhausted, because
// kResourceExhausted would tell the application that the request had no effect.

namespace pagepool::library {

// Returns `create_failure()`, or `code` with no message if that cannot allocate.
template <typename Function>
[[nodiscard]] Failure describe_failure(ErrorCode code, Function create_failure) try {
  return create_failure();
} catch (const std::bad_alloc&) {
  return Failure(Error{code});
}

[[nodiscard]] inline Failure copy_failure(ErrorCode code, std::string_view message) {
  return describe_failure(code, [&] { return Failure(Error{code, std::string(message)}); });
}

}  // namespace pagepool::library
