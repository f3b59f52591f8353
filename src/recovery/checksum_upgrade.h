#pragma once

#include <cstdint>
#include <set>

#include "layout/shared_state.h"
#include "storage/data_paths.h"

namespace pagepool {

// In formats 1 and 2, the checksum of every page that ends in its own CRC32C.
inline constexpr std::uint32_t kCrc32cResidue = 0x48674bc7;

// Reads the pages of `volume_ids` that have kCrc32cResidue, and gives them the checksum of format
// 3, in the page table and the checksum files. No service may be running. A failure is only logged,
// and the next start repeats the rest.
void upgrade_page_checksums(const DataPaths& paths, const SharedState& shared,
                            const std::set<VolumeId>& volume_ids);

}  // namespace pagepool
