#pragma once

#include <fmt/core.h>

#include <string>

namespace pagepool {

// Logs the violated invariant and aborts the process.
[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             const std::string& message);

}  // namespace pagepool

// Aborts in every build if `condition` is false. The remaining arguments go to fmt::format.
#define PAGEPOOL_CHECK(condition, ...)                                                  \
  do {                                                                                  \
    if (!(condition)) [[unlikely]] {                                                    \
      ::pagepool::fail_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                   \
  } while (false)
