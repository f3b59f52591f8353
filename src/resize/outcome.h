#pragma once

#include <string>
#include <string_view>

#include "layout/shared_state.h"
#include "resize/activity.h"

namespace pagepool {

// The texts that users see: replies, and entries of the history.

[[nodiscard]] std::string_view get_phase_name(ResizePhase phase);

// Returns "request", "memory_pressure" or "memory_recovered".
[[nodiscard]] std::string_view get_cause_name(ResizeCause cause);

// Returns "committed", "refused", "rolled_back" or "busy".
[[nodiscard]] std::string_view get_outcome_name(ReasonCode reason_code);

// Returns a sentence such as "cannot shrink pool from 2 GiB to 1 GiB: ...".
[[nodiscard]] std::string describe_outcome(const InstanceConfig& config,
                                           const ResizeOperation& operation);

// For an operation that has reached ResizePhase::kRecord.
[[nodiscard]] HistoryEntry make_resize_entry(const SharedState& shared,
                                             const ResizeOperation& operation);

// Returns the reply to the request whose outcome is `entry`, and to each repetition of its id.
[[nodiscard]] ControlReply make_outcome_reply(const HistoryEntry& entry);
[[nodiscard]] ControlReply make_error_reply(ReasonCode reason_code, std::string_view sentence,
                                            std::optional<Duration> retry_after = std::nullopt);
// For a dry run or a resize that has started. `outcome` says which.
[[nodiscard]] ControlReply make_estimate_reply(const SharedState& shared,
                                               const ResizeOperation& operation,
                                               std::string_view outcome);

}  // namespace pagepool
