#include "library/read_ahead.h"

#include <algorithm>

namespace pagepool::library {

void ReadAhead::handle_miss(PageReader& reader, PageKey key, ReadMode mode) {
  constexpr std::uint32_t kMaxWindowPageCount = 255;
  auto* sequence = std::ranges::find_if(sequences_, [key](const Sequence& candidate) {
    return candidate.last_miss.volume_id == key.volume_id &&
           key.page_number - candidate.last_miss.page_number <= candidate.window_page_count + 1;
  });
  if (sequence == sequences_.end()) *--sequence = {key};
  std::rotate(sequences_.begin(), sequence, sequence + 1);
  auto& [last_miss, window_page_count] = sequences_.front();
  // The window moves, and grows, once half of it has been read.
  if (key.page_number - last_miss.page_number <= window_page_count / 2) return;
  last_miss = key;
  window_page_count = std::min(2 * window_page_count + 1, kMaxWindowPageCount);
  if (window_page_count == 1) return;  // Two adjacent misses are common without a scan.
  for (std::uint32_t count = window_page_count; count != 0; --count) {
    ++key.page_number;
    if (!reader.prefetch_page(key, mode)) return;
  }
}

}  // namespace pagepool::library
