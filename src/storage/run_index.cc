#include "storage/run_index.h"

#include <algorithm>

#include "base/units.h"
#include "storage/encoding.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kRunIndexMagic = 0x49525050;  // "PPRI"

struct RunIndexHeader {
  [[nodiscard]] std::uint64_t get_index_size() const {
    return sizeof(RunIndexHeader) + segment_count * sizeof(std::uint32_t) +
           (std::uint64_t{image_count} + in_place_page_count) * sizeof(RunPage) +
           truncation_count * sizeof(Truncation);
  }

  std::uint32_t magic;
  std::uint32_t format_version;
  Lsn first_lsn;
  Lsn end_lsn;
  SweepPosition start_position;
  RunIndexLocation previous_index;
  std::uint32_t image_count;
  std::uint32_t in_place_page_count;
  std::uint32_t segment_count;
  std::uint32_t truncation_count;
};

bool are_pages_valid(const RunIndex& index, std::span<const RunPage> pages) {
  SweepKey min_key = 0;
  for (const RunPage& page : pages) {
    if (get_sweep_key(page.key) < min_key || index.get_version(page).lsn >= index.end_lsn) {
      return false;
    }
    min_key = get_sweep_key(page.key) + 1;
  }
  return true;
}

}  // namespace

std::uint64_t get_run_index_size(std::uint32_t page_count, std::uint32_t segment_count,
                                 std::uint32_t truncation_count) {
  const RunIndexHeader header{.image_count = page_count,
                              .segment_count = segment_count,
                              .truncation_count = truncation_count};
  return round_up(header.get_index_size(), kBlockSizeBytes);
}

AlignedBuffer encode_run_index(const RunIndex& index) {
  const RunIndexHeader header{kRunIndexMagic,
                              kRunFormatVersion,
                              index.first_lsn,
                              index.end_lsn,
                              index.start_position,
                              index.previous_index,
                              static_cast<std::uint32_t>(index.images.size()),
                              static_cast<std::uint32_t>(index.in_place_pages.size()),
                              static_cast<std::uint32_t>(index.segments.size()),
                              static_cast<std::uint32_t>(index.truncations.size())};
  AlignedBuffer buffer(round_up(header.get_index_size(), kBlockSizeBytes));
  auto output = buffer.get_bytes().begin();
  for (const std::span<const std::byte> part :
       {get_record_bytes(header), std::as_bytes(std::span(index.images)),
        std::as_bytes(std::span(index.in_place_pages)), std::as_bytes(std::span(index.segments)),
        std::as_bytes(std::span(index.truncations))}) {
    output = std::copy(part.begin(), part.end(), output);
  }
  std::fill(output, buffer.get_bytes().end(), std::byte{0});
  return buffer;
}

std::optional<RunIndex> decode_run_index(std::span<const std::byte> bytes,
                                         std::uint32_t segment_page_count) {
  if (bytes.size() < sizeof(RunIndexHeader) || segment_page_count == 0) return std::nullopt;
  const auto header = load_record<RunIndexHeader>(bytes);
  if (header.magic != kRunIndexMagic || header.format_version != kRunFormatVersion ||
      header.get_index_size() > bytes.size() || header.first_lsn < kFirstLsn ||
      header.first_lsn >= header.end_lsn || header.end_lsn >> kLsnBitCount != 0 ||
      header.segment_count != divide_rounding_up(header.image_count, segment_page_count)) {
    return std::nullopt;
  }
  RunIndex index{header.first_lsn, header.end_lsn, header.start_position, header.previous_index};
  index.images.resize(header.image_count);
  index.in_place_pages.resize(header.in_place_page_count);
  index.segments.resize(header.segment_count);
  index.truncations.resize(header.truncation_count);
  bytes = bytes.subspan(sizeof(header));
  for (const std::span<std::byte> part : {std::as_writable_bytes(std::span(index.images)),
                                          std::as_writable_bytes(std::span(index.in_place_pages)),
                                          std::as_writable_bytes(std::span(index.segments)),
                                          std::as_writable_bytes(std::span(index.truncations))}) {
    std::copy_n(bytes.begin(), part.size(), part.begin());
    bytes = bytes.subspan(part.size());
  }
  if (!are_pages_valid(index, index.images) || !are_pages_valid(index, index.in_place_pages)) {
    return std::nullopt;
  }
  return index;
}

}  // namespace pagepool
