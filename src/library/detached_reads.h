#pragma once

#include "access/page_fetcher.h"

namespace pagepool::library {

// Call it directly before `fetcher` is destroyed. The process keeps the buffers and engines of
// reads that do not end within a few milliseconds, and a later call frees them once they have
// ended.
void detach_slow_reads(PageFetcher& fetcher) noexcept;

}  // namespace pagepool::library
