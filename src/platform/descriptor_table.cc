#include "platform/descriptor_table.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

namespace pagepool {

Status close_other_descriptors(std::vector<int> kept_descriptors) {
  kept_descriptors.push_back(INT_MAX);
  std::sort(kept_descriptors.begin(), kept_descriptors.end());
  int previous = STDERR_FILENO;
  for (const int descriptor : kept_descriptors) {
    if (descriptor > previous + 1 && ::close_range(previous + 1, descriptor - 1, 0) != 0) {
      return make_system_error(errno, "close_range({}, {})", previous + 1, descriptor - 1);
    }
    previous = std::max(previous, descriptor);
  }
  return {};
}

}  // namespace pagepool
