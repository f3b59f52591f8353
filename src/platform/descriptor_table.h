#pragma once

#include <vector>

#include "base/result.h"

namespace pagepool {

// Closes every descriptor of the calling thread's table but 0 to 2 and `kept_descriptors`.
Status close_other_descriptors(std::vector<int> kept_descriptors);

}  // namespace pagepool
