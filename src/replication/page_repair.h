#pragma once

#include <map>
#include <vector>

#include "replication/stream_context.h"

// A member asks the others for a page that fails its checksum. The primary writes a good copy
// again, on the condition that the page has not changed, which replaces it on every member.
namespace pagepool {

class DamageReports {
 public:
  explicit DamageReports(StreamContext& context) : context_(context) {}

  // Returns the pages that local reads have found damaged, except those that it returned recently.
  [[nodiscard]] std::vector<PageKey> take_keys();

 private:
  StreamContext& context_;
  TimePoint poll_time_;
  std::map<PageKey, TimePoint> retry_times_;
};

// For the primary. `page` is from itself or from a member that has every committed batch.
void rewrite_page(StreamContext& context, const StreamedPage& page);

}  // namespace pagepool
