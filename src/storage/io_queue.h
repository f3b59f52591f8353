#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "platform/file.h"
#include "platform/io_engine.h"

namespace pagepool {

// Transfers that have ended, and the time during which at least one was in flight.
struct IoActivity {
  std::uint64_t operation_count = 0;
  std::uint64_t size_bytes = 0;
  Duration busy_time{};
};

// The completion queue of all background I/O: asynchronous transfers with a handler each. No call
// blocks. Destruction waits for the transfers in flight, and calls no handler.
class IoQueue {
 public:
  // Receives 0 or an errno value. It may enqueue transfers.
  using Handler = std::function<void(int)>;

  static constexpr int kOverdue = -1;

  explicit IoQueue(std::unique_ptr<IoEngine> engine) : engine_(std::move(engine)) {}

  // `file` and `bytes` must stay valid until the transfer has ended. After `timeout`, the handler
  // gets kOverdue instead of the result; what it has captured still lives until that end.
  void enqueue_transfer(IoOperation operation, const File& file, std::uint64_t offset_bytes,
                        std::span<std::byte> bytes, Handler handler,
                        Duration timeout = Duration::max());
  // Call it before each sleep.
  void submit_transfers() { engine_->submit_requests(); }
  // Returns whether a transfer has ended.
  bool process_completions();

  // Counts the transfers whose handler has not been called.
  [[nodiscard]] std::size_t count_pending() const { return all_meter_.pending_count; }
  [[nodiscard]] bool has_pending_writes() const { return write_meter_.pending_count != 0; }
  [[nodiscard]] int get_descriptor() const { return engine_->get_descriptor(); }

  // Each returns the activity since its previous call.
  IoActivity take_activity() { return std::exchange(all_meter_.activity, {}); }
  IoActivity take_write_activity() { return std::exchange(write_meter_.activity, {}); }

 private:
  struct Transfer {
    IoOperation operation;
    std::size_t size_bytes;
    Handler handler;
    TimePoint deadline;
    bool is_reported = false;
  };
  struct Meter {
    void begin_transfer(TimePoint now);
    void end_transfer(std::size_t size_bytes, TimePoint now);

    IoActivity activity;
    std::size_t pending_count = 0;
    TimePoint counted_time;  // The end of the last interval in `activity.busy_time`.
  };

  void report_result(Transfer& transfer, int system_errno);

  std::map<std::uint64_t, Transfer> transfers_;  // By tag.
  std::uint64_t next_tag_ = 0;
  std::vector<IoCompletion> completions_;
  Meter all_meter_;
  Meter write_meter_;
  std::unique_ptr<IoEngine> engine_;  // Last, so that it is destroyed before the handlers.
};

}  // namespace pagepool
