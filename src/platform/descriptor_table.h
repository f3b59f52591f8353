#pragma once

#include <vector>

#include "base/result.h"

namespace pagepool {

// Closes every descriptor of the calling thread's table but 0 to 2 and `kept_descriptors`.
Status close_other_descriptors(std::vector<int> kept_descriptors);

// Gives the calling thread its own table, with only 0 to 2 and `kept_descriptor`. If the kernel
// refuses that, the thread keeps sharing the table.
void unshare_descriptor_table(int kept_descriptor);

}  // namespace pagepool
