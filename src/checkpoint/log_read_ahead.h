#pragma once

#include <array>
#include <optional>
#include <span>

#include "checkpoint/buffer_pool.h"
#include "layout/shared_state.h"
#include "storage/io_queue.h"

namespace pagepool {

// Reads the published part of the log in large requests, for a caller that visits page images in
// LSN order. No call blocks. See journal/decisions/checkpoint-order.md.
class LogReadAhead {
 public:
  LogReadAhead(const SharedState& shared, const File& log_file, IoQueue& queue, BufferPool& buffers)
      : shared_(shared), log_file_(log_file), queue_(queue), buffers_(buffers) {}

  // Returns the unverified record of version `lsn`, which is at least LogState::tail_lsn, or
  // nothing while it is being read. After a failed or overdue read the image is empty, and the
  // caller reads the page by itself. The image is valid until the next call.
  [[nodiscard]] std::optional<std::span<const std::byte>> read_image(Lsn lsn);

 private:
  static constexpr std::uint32_t kWindowCount = 8;

  struct Window {
    std::optional<Lsn> first_lsn;
    PooledBuffer buffer;  // Empty after a failed or overdue read.
    bool is_in_flight = false;
  };

  Window& load_window(std::uint64_t window_number);

  const SharedState& shared_;
  const bool is_packed_ = shared_.get_config().has_feature(TestFeature::kPackedLog);
  const File& log_file_;
  IoQueue& queue_;
  BufferPool& buffers_;
  std::array<Window, kWindowCount> windows_;
};

}  // namespace pagepool
