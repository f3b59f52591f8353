#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "latency/latency_recorder.h"
#include "server/commands/commands.h"
#include "server/worker/arrival_times.h"

namespace pagepool {

// Times the page requests of one connection. Those that are answered together count as one entry
// of the slow log, which names the first of them, because the others waited behind it.
class BatchTimer {
 public:
  BatchTimer(CommandEnvironment& environment, SlotIndex slot_index)
      : environment_(environment), recorder_(environment.shared, slot_index) {}

  // The input has `old_bytes` that earlier batches left unanswered, followed by `new_bytes`.
  void start_batch(std::uint64_t old_bytes, std::uint64_t new_bytes);

  // Call it before `command` runs. Returns nothing unless it is a page request. A transaction
  // counts as one write or one read, at its EXEC.
  [[nodiscard]] std::optional<RequestSummary> classify_request(const ServerCommand* command,
                                                               const Request& request) const;
  void add_answered_request(const RequestSummary& summary, Arguments arguments);

  // Records the answered requests, after their replies were passed to the socket. The arguments
  // show what the other requests now wait for.
  void finish_batch(CommandStatus status, bool is_output_blocked);

 private:
  CommandEnvironment& environment_;
  LatencyRecorder recorder_;
  ArrivalTimes arrival_times_;
  RequestTimer timer_;  // Of the oldest unanswered request.
  WaitCause next_wait_cause_ = WaitCause::kCpu;
  std::uint32_t read_count_ = 0;
  std::uint32_t write_count_ = 0;
  std::optional<RequestSummary> first_request_;
  std::string first_key_;  // Resolved only if the batch is slow.
};

}  // namespace pagepool
