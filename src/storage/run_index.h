#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/sorted_run.h"
#include "base/volume_record.h"
#include "platform/aligned_buffer.h"

namespace pagepool {

struct RunPage {
  PageKey key;
  std::uint32_t lsn_offset;  // From the run's first_lsn.
  std::uint32_t checksum;
};

// Lists every page whose newest version was in one range of the log when it was checkpointed.
struct RunIndex {
  [[nodiscard]] PageVersion get_version(const RunPage& page) const {
    return {first_lsn + page.lsn_offset, page.checksum};
  }
  [[nodiscard]] RunPage make_page(PageKey key, PageVersion version) const {
    return {key, static_cast<std::uint32_t>(version.lsn - first_lsn), version.checksum};
  }

  Lsn first_lsn = 0;
  Lsn end_lsn = 0;
  SweepPosition start_position = 0;
  RunIndexLocation previous_index{};
  std::vector<std::uint32_t> segments;  // Of the spare file; `images` fill them in order.
  std::vector<RunPage> images;          // This and the next are in sweep key order.
  // They went to their volume files, and take precedence over the images of older runs.
  std::vector<RunPage> in_place_pages;
  // Those of this range, in LSN order. They void images of this run and of older ones.
  std::vector<Truncation> truncations;
};

// Returns the size of encode_run_index() for an index with these numbers of elements.
[[nodiscard]] std::uint64_t get_run_index_size(std::uint32_t page_count,
                                               std::uint32_t segment_count,
                                               std::uint32_t truncation_count);

// The result is padded to whole blocks.
[[nodiscard]] AlignedBuffer encode_run_index(const RunIndex& index);

// Returns nothing unless `bytes` are a well-formed index.
[[nodiscard]] std::optional<RunIndex> decode_run_index(std::span<const std::byte> bytes,
                                                       std::uint32_t segment_page_count);

}  // namespace pagepool
