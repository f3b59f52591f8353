#pragma once

#include <atomic>
#include <cstdint>
#include <span>

#include "bench/page_contents.h"
#include "bench/shared_array.h"

namespace pagepool::bench {

// The number of writes begun so far, which orders events: if a < b, then a was read before b.
using LogicalTime = std::uint32_t;

// A completed read or write of a page.
struct alignas(8) Observation {
  LogicalTime start_time = 0;
  WriteId write_id = 0;
};

struct ReadTicket {
  LogicalTime start_time = 0;
  Observation previous;  // The page's latest observation when the read began.
};

// Decides whether a read may return a given write, with any number of concurrent readers and
// writers of a page. A read of write W is stale if an operation with another value began after W
// was first acknowledged or read, and completed before the read began.
//
// The state is in shared memory and every update is one atomic operation. A write whose process is
// killed, or whose outcome is unknown for another reason, is simply never completed.
class WriteRecord {
 public:
  static Result<WriteRecord> create(std::uint32_t page_count, LogicalTime initial_time = 0);

  // Call begin_*() before the request is sent, and complete_*() after the reply has arrived.
  [[nodiscard]] WriteId begin_write();
  void complete_write(PageLabel label);
  [[nodiscard]] ReadTicket begin_read(std::uint32_t page_number) const;
  // Returns false if the read is stale. `label.write_id` is at most get_logical_time().
  [[nodiscard]] bool complete_read(const ReadTicket& ticket, PageLabel label);

  [[nodiscard]] LogicalTime get_logical_time() const { return clock_[0].load(); }

  // The whole state besides the logical time, for a file. No operation may be in progress.
  [[nodiscard]] std::array<std::span<std::byte>, 2> get_storage() const;

 private:
  using TimeArray = SharedArray<std::atomic<LogicalTime>>;
  using ObservationArray = SharedArray<std::atomic<Observation>>;

  WriteRecord(TimeArray clock, TimeArray end_times, ObservationArray observations);
  void add_observation(std::uint32_t page_number, Observation observation);

  TimeArray clock_;                // One element.
  TimeArray end_times_;            // By WriteId: its first completion, or 0 before that.
  ObservationArray observations_;  // By page number: the one with the latest start.
};

static_assert(std::atomic<Observation>::is_always_lock_free);

}  // namespace pagepool::bench
