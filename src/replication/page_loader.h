#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "replication/stream_context.h"

namespace pagepool {

// Reads local pages with their versions, in order, without blocking and without caching them.
class PageLoader {
 public:
  explicit PageLoader(StreamContext& context)
      : context_(context),
        client_(context.reader.get_fetcher()),
        image_(context.shared.get_config().page_size_bytes) {}

  void add_page(PageKey key) { keys_.push_back(key); }
  [[nodiscard]] std::size_t count_pages() const { return keys_.size(); }

  // Calls `handle` for each page that is ready. It omits a page that no longer exists, and gives
  // one that fails its checksum or is on an unreadable sector the version kDamagedLsn. An error
  // drops only its page.
  Status load_pages(const std::function<void(const StreamedPage&)>& handle);

 private:
  StreamContext& context_;
  ReadClient client_;
  std::deque<PageKey> keys_;
  std::size_t prefetched_count_ = 0;
  std::size_t sector_error_count_ = 0;
  std::vector<std::byte> image_;
};

}  // namespace pagepool
