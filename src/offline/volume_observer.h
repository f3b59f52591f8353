#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "storage/catalog.h"

namespace pagepool {

// Receives the events of an operation that reads whole volumes.
struct VolumeObserver {
  std::function<void(std::uint64_t completed_bytes, std::uint64_t total_bytes)> report_progress =
      [](std::uint64_t, std::uint64_t) {};
  std::function<void(std::string_view volume_name, std::uint32_t page_number)> report_damaged_page =
      [](std::string_view, std::uint32_t) {};
  // One line that the operator must read, such as which writes are missing.
  std::function<void(std::string_view text)> report_note = [](std::string_view) {};
};

struct VolumeSummary {
  std::uint64_t volume_count = 0;
  std::uint64_t page_count = 0;
  std::uint64_t damaged_page_count = 0;
  Lsn lsn = 0;  // The pages reflect the writes below it, unless a note says otherwise.
};

[[nodiscard]] inline VolumeSummary summarize_volumes(std::span<const CatalogEntry> volumes,
                                                     Lsn lsn) {
  VolumeSummary summary{.volume_count = volumes.size(), .lsn = lsn};
  for (const CatalogEntry& volume : volumes) summary.page_count += volume.page_count;
  return summary;
}

}  // namespace pagepool
