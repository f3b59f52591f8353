#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "layout/shared_state.h"
#include "platform/aligned_buffer.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "platform/io_engine.h"

namespace pagepool {

// Reads the published part of the log in large requests, for a caller that visits page images in
// LSN order. No call blocks. See journal/checkpoint-order.md.
class LogReadAhead {
 public:
  static constexpr std::uint32_t kWindowCount = 8;

  LogReadAhead(const SharedState& shared, const File& log_file, std::unique_ptr<IoEngine> engine)
      : shared_(shared), log_file_(log_file), engine_(std::move(engine)) {}

  // Returns the unverified page image at `lsn`, which is at least LogState::tail_lsn, or nothing
  // while it is being read. After a failed or overdue read the image is empty, and the caller reads
  // the page by itself. The image is valid until the next call.
  [[nodiscard]] std::optional<std::span<const std::byte>> read_image(Lsn lsn);

  void submit_reads() { engine_->submit_requests(); }
  void process_completions();
  [[nodiscard]] int get_io_descriptor() const { return engine_->get_descriptor(); }

 private:
  struct Window {
    std::optional<Lsn> first_lsn;
    std::span<std::byte> bytes;  // A prefix of `buffer`; empty after a failed read.
    bool is_in_flight = false;
    TimePoint start_time;
    AlignedBuffer buffer;
  };

  Window& load_window(std::uint64_t window_number);

  const SharedState& shared_;
  const File& log_file_;
  std::array<Window, kWindowCount> windows_;
  std::vector<IoCompletion> completions_;
  std::unique_ptr<IoEngine> engine_;  // Last, so that it is destroyed before the buffers.
};

}  // namespace pagepool
