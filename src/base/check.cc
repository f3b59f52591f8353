#include "base/check.h"

#include <cstdlib>

#include "base/log.h"

namespace pagepool {

void fail_check(const char* file, int line, const char* condition, const std::string& message) {
  log_error("{}:{}: check failed: {}: {}", file, line, condition, message);
  std::abort();
}

}  // namespace pagepool
