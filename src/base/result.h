#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace pagepool {

// The values are stored in shared memory: append new ones, never renumber.
enum class ErrorCode : std::uint8_t {
  kOk = 0,
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kOutOfRange,
  kConflict,           // The expected version of a conditional write did not match.
  kCorruption,         // Stored data failed its checksum.
  kIo,                 // A system call failed, and the operation had no effect.
  kOutcomeUnknown,     // A write may or may not have taken effect.
  kResourceExhausted,  // Memory, disk space or a table is full.
  kBusy,
  kTimeout,
  kPermissionDenied,
  kUnavailable,  // The server is not running, or the connection was lost.
  kUnsupportedVersion,
  kProtocol,
  kInterrupted,
  // The instance is not its group's serving primary, and the request had no effect. The C API
  // reports kUnavailable instead.
  kReadOnly = 64,
};

struct Error {
  ErrorCode code = ErrorCode::kIo;
  std::string message;
  int system_errno = 0;  // 0 unless a system call failed.
};

template <typename T>
class [[nodiscard]] Result : public tl::expected<T, Error> {
 public:
  using tl::expected<T, Error>::expected;
};

// `return {};` reports success.
using Status = Result<void>;
using Failure = tl::unexpected<Error>;

template <typename... Arguments>
[[nodiscard]] Failure make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return Failure(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Returns an error whose message is `context` followed by the description of `system_errno`.
[[nodiscard]] Failure convert_errno(int system_errno, const std::string& context);

template <typename... Arguments>
[[nodiscard]] Failure make_system_error(int system_errno, fmt::format_string<Arguments...> format,
                                        Arguments&&... arguments) {
  return convert_errno(system_errno, fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace pagepool

#define PAGEPOOL_CONCATENATE_TOKENS(left, right) left##right
#define PAGEPOOL_CONCATENATE(left, right) PAGEPOOL_CONCATENATE_TOKENS(left, right)

// Returns the error of `expression` from the enclosing function.
#define PAGEPOOL_TRY(expression)                                 \
  do {                                                           \
    if (auto try_result = (expression); !try_result) {           \
      return ::pagepool::Failure(std::move(try_result.error())); \
    }                                                            \
  } while (false)

// Moves the value of `expression` into `target`, which may be a declaration, or returns its error.
#define PAGEPOOL_ASSIGN(target, expression) \
  PAGEPOOL_ASSIGN_THROUGH(PAGEPOOL_CONCATENATE(assign_result_, __COUNTER__), target, expression)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` and `result` are declarations.
#define PAGEPOOL_ASSIGN_THROUGH(result, target, expression)           \
  auto result = (expression);                                         \
  if (!result) return ::pagepool::Failure(std::move(result.error())); \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)
