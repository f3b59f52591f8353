#include "checkpoint/log_read_ahead.h"

#include <algorithm>

#include "access/page_fetcher.h"
#include "pool/log_index.h"

namespace pagepool {
namespace {

// A log write can queue behind all windows, so together they take about 1 ms at 2 GB/s.
constexpr std::uint64_t kWindowBlockCount = 256 * kKiB / kBlockSizeBytes;

}  // namespace

// Starts reading the window, unless its buffer has it already or is in flight. A window includes
// the whole of each image that starts in it.
LogReadAhead::Window& LogReadAhead::load_window(std::uint64_t window_number) {
  Window& window = windows_[window_number % kWindowCount];
  const Lsn first_lsn = window_number * kWindowBlockCount;
  const Lsn published_lsn = shared_.header->log.published_lsn.load();
  if (window.first_lsn == first_lsn || window.is_in_flight || first_lsn >= published_lsn) {
    return window;
  }
  const InstanceConfig& config = shared_.get_config();
  const std::uint64_t max_block_count =
      kWindowBlockCount + config.get_blocks_per_page() - (is_packed_ ? 0 : 1);
  const std::uint64_t block_count =
      std::min({max_block_count, published_lsn - first_lsn,
                config.log_block_count - first_lsn % config.log_block_count});
  window = {first_lsn, buffers_.allocate_buffer(block_count * kBlockSizeBytes),
            /*is_in_flight=*/true};
  const auto finish_read = [&window, buffer = window.buffer](int system_errno) {
    window.is_in_flight = false;
    window.buffer = system_errno == 0 ? buffer : PooledBuffer();
  };
  queue_.enqueue_transfer(IoOperation::kRead, log_file_, config.get_log_offset_bytes(first_lsn),
                          window.buffer.bytes, finish_read, kIoReissueDelay);
  return window;
}

std::optional<std::span<const std::byte>> LogReadAhead::read_image(Lsn lsn) {
  const auto [position_bytes, size_bytes] = LogIndex(shared_).get_extent(lsn);
  const std::uint64_t window_number = position_bytes / kBlockSizeBytes / kWindowBlockCount;
  const Window& window = load_window(window_number);
  // The records of a packed batch are not in LSN order, so the previous windows are still of use.
  for (std::uint32_t distance = 1; distance < kWindowCount / (is_packed_ ? 2 : 1); ++distance) {
    load_window(window_number + distance);
  }
  if (window.is_in_flight) return std::nullopt;
  const std::size_t offset_bytes = position_bytes % (kWindowBlockCount * kBlockSizeBytes);
  if (offset_bytes + size_bytes > window.buffer.bytes.size()) return std::span<const std::byte>();
  return window.buffer.bytes.subspan(offset_bytes, size_bytes);
}

}  // namespace pagepool
