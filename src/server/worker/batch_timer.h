#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "latency/latency_recorder.h"
#include "server/commands/commands.h"

namespace pagepool {

// Times the page requests of one connection. Those that are answered together count as one entry
// of the slow log, which names the first of them, because the others waited behind it.
class BatchTimer {
 public:
  BatchTimer(CommandEnvironment& environment, SlotIndex slot_index)
      : environment_(environment), recorder_(environment.shared, slot_index) {}

  void restart_timer(TimePoint arrival_time) { timer_ = RequestTimer(arrival_time); }

  // Attributes the time since the previous batch, which left requests unanswered.
  void resume_timer() { timer_.add_wait(next_wait_cause_); }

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
  RequestTimer timer_;
  WaitCause next_wait_cause_ = WaitCause::kCpu;
  std::uint32_t read_count_ = 0;
  std::uint32_t write_count_ = 0;
  std::optional<RequestSummary> first_request_;
  std::string first_key_;  // Resolved only if the batch is slow.
};

}  // namespace pagepool
