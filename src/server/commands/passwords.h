#pragma once

#include <string>

namespace pagepool {

// An empty password is not configured, and matches nothing.
struct Passwords {
  std::string full;
  std::string control;
};

}  // namespace pagepool
