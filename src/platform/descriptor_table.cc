#include "platform/descriptor_table.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <tuple>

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

void unshare_descriptor_table(int kept_descriptor) {
  if (::close_range(INT_MAX, INT_MAX, CLOSE_RANGE_UNSHARE) == 0)
    std::ignore = close_other_descriptors({kept_descriptor});
}

}  // namespace pagepool
