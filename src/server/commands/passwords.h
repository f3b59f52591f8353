#pragma once

#include <string>

namespace pagepool {

// An empty password is not configured, and matches nothing.
struct Passwords {
  [[nodiscard]] bool is_any_set() const { return !full.empty() || !control.empty(); }

  std::string full;
  std::string control;
};

}  // namespace pagepool
