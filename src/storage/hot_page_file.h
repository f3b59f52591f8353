#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/page_key.h"
#include "base/result.h"
#include "storage/data_paths.h"

namespace pagepool {

inline constexpr std::uint64_t kMaxHotPageCount = 1 << 30;  // The frames of the largest pool.

// The keys of cached pages, indexed by their usage count.
using HotPageList = std::array<std::vector<PageKey>, 16>;

[[nodiscard]] std::uint64_t count_hot_pages(const HotPageList& list);

// Replaces the file atomically. `list` has at most kMaxHotPageCount pages.
Status save_hot_page_file(const std::string& path, const InstanceId& instance_id,
                          const HotPageList& list);

// Fails with kNotFound if there is no file.
Result<HotPageList> load_hot_page_file(const std::string& path, const InstanceId& instance_id);

}  // namespace pagepool
