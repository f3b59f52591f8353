#include "resize/outcome.h"

#include <array>
#include <nlohmann/json.hpp>

#include "history/history_entry.h"
#include "resize/admission.h"
#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;
using ReplyText = decltype(ControlReply::text);

// With this limit the longest entry fits into HistoryEntry::json.
constexpr std::size_t kMaxKilledPidCount = 16;

struct ReasonInfo {
  std::string_view name;
  std::string_view outcome;
  std::int64_t retry_after_ms;  // 0 if waiting does not help the same request.
};

// By ReasonCode. Programs depend on these names: add to them, never rename them.
constexpr std::array kReasons = std::to_array<ReasonInfo>({
    {"", "committed", 0},
    {"resize_in_progress", "busy", 100},
    {"coordinator_starting", "busy", 1000},
    {"size_out_of_range", "refused", 0},
    {"generation_mismatch", "refused", 0},
    {"insufficient_memory", "refused", 10'000},
    {"timeout_too_short", "refused", 5000},
    {"pin_timeout", "refused", 5000},
    {"no_resize_in_progress", "refused", 0},
    {"commit_started", "refused", 0},
    {"timeout", "rolled_back", 5000},
    {"cancelled", "rolled_back", 0},
    {"kill_not_permitted", "rolled_back", 10'000},
    {"checkpoint_failed", "rolled_back", 30'000},
    {"manifest_lost", "refused", 30'000},
    {"memory_pressure", "rolled_back", 1000},
});
static_assert(kReasons.size() == static_cast<std::size_t>(ReasonCode::kMemoryPressure) + 1);

const ReasonInfo& get_reason_info(ReasonCode reason_code) {
  return kReasons.at(static_cast<std::size_t>(reason_code));
}

ControlReply format_error_reply(std::string_view outcome, std::string_view reason_name,
                                std::int64_t retry_after_ms, std::string_view sentence) {
  std::string prefix;  // "rolled_back" becomes "ROLLEDBACK".
  for (const char letter : outcome) {
    if (letter != '_') prefix += static_cast<char>(letter - 'a' + 'A');
  }
  return {.code = ErrorCode::kBusy,
          .text = ReplyText(fmt::format("{} reason_code={} retry_after_ms={} {}", prefix,
                                        reason_name, retry_after_ms, sentence))};
}

std::string describe_rounding(const InstanceConfig& config, const ResizeRequest& request) {
  if (request.size_bytes % config.extent_size_bytes == 0) return "";
  return fmt::format(" ({} bytes rounded down to a multiple of {})", request.size_bytes,
                     format_size(config.extent_size_bytes));
}

// Returns "pool from 2 GiB to 1 GiB".
std::string describe_change(const InstanceConfig& config, const ResizeOperation& operation) {
  return fmt::format("pool from {} to {}{}",
                     format_size(operation.old_size.extent_count * config.extent_size_bytes),
                     format_size(operation.target_extent_count * config.extent_size_bytes),
                     describe_rounding(config, operation.request));
}

std::string describe_cause(const ResizeOperation& operation) {
  if (!operation.is_automatic()) return "";
  return fmt::format(" because {}", operation.is_grow() ? "memory is available again"
                                                        : operation.shortage.get_text());
}

void add_kills(const SharedState& shared, const ResizeOperation& operation, ordered_json& fields) {
  const auto& kills = shared.header->resize.kills;
  const std::uint64_t end_position = kills.get_count();
  ordered_json pids = ordered_json::array();
  for (std::uint64_t position = std::max(operation.first_kill_position, kills.get_first_position());
       position < end_position && pids.size() < kMaxKilledPidCount; ++position) {
    if (const auto kill = kills.load_element(position)) pids.push_back(kill->pid);
  }
  if (const std::uint64_t count = end_position - operation.first_kill_position;
      count > pids.size()) {
    fields["killed_process_count"] = count;
  }
  fields["killed_pids"] = std::move(pids);
}

std::int64_t round_up_to_milliseconds(Duration duration) {
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

}  // namespace

std::string_view get_phase_name(ResizePhase phase) {
  constexpr std::array<std::string_view, kResizePhaseCount> kNames = {
      "idle",    "prepare",  "start_barrier", "switch_barrier", "commit",
      "release", "rollback", "record",        "reply"};
  return kNames.at(static_cast<std::size_t>(phase));
}

std::string_view get_cause_name(ResizeCause cause) {
  constexpr std::array kNames = {"request", "memory_pressure", "memory_recovered"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string_view get_outcome_name(ReasonCode reason_code) {
  return get_reason_info(reason_code).outcome;
}

std::string describe_outcome(const InstanceConfig& config, const ResizeOperation& operation) {
  const std::string old_size =
      format_size(operation.old_size.extent_count * config.extent_size_bytes);
  const std::string new_size =
      format_size(operation.target_extent_count * config.extent_size_bytes);
  if (operation.reason_code != ReasonCode::kNone) {
    const char* verb = operation.is_grow() ? "grow" : "shrink";
    return fmt::format(
        "cannot {} {}: {}; the pool remains at generation {} ({}){}",
        operation.changes_size() ? verb : "resize", describe_change(config, operation),
        operation.reason.get_text(), std::uint64_t{operation.old_size.generation}, old_size,
        operation.lowers_requested_size() ? ", and later grows back to only " + new_size : "");
  }
  if (!operation.changes_size()) {
    return fmt::format(
        "the pool already has {}{}; {}", old_size, describe_rounding(config, operation.request),
        operation.lowers_requested_size() ? "it no longer grows back" : "nothing changed");
  }
  return fmt::format("{} {}{}", operation.is_grow() ? "grew" : "shrank",
                     describe_change(config, operation), describe_cause(operation));
}

HistoryEntry make_resize_entry(const SharedState& shared, const ResizeOperation& operation) {
  const InstanceConfig& config = shared.get_config();
  const ReasonInfo& reason = get_reason_info(operation.reason_code);
  const CommittedSize size = shared.header->barrier.committed.load();
  ordered_json fields = {
      {"type", "resize"},
      {"unix_time_ms", to_milliseconds(get_unix_time())},
      {"outcome", reason.outcome},
      {"generation", std::uint64_t{size.generation}},
      {"pool_bytes", size.extent_count * config.extent_size_bytes},
      {"previous_pool_bytes", operation.old_size.extent_count * config.extent_size_bytes},
      {"requested_bytes", operation.request.size_bytes},
      {"duration_ms", round_up_to_milliseconds(operation.phase_start_time - operation.start_time)},
      {"phase_ms", ordered_json::object()}};
  for (std::size_t index = 0; index < kResizePhaseCount; ++index) {
    if (operation.phase_durations[index] == Duration::zero()) continue;
    fields["phase_ms"][std::string(get_phase_name(static_cast<ResizePhase>(index)))] =
        to_milliseconds(operation.phase_durations[index]);
  }
  add_kills(shared, operation, fields);
  if (const auto id = operation.request.request_id.get_text(); !id.empty())
    fields["request_id"] = id;
  if (operation.is_automatic()) fields["cause"] = get_cause_name(operation.cause);
  if (operation.reason_code != ReasonCode::kNone) {
    fields["reason_code"] = reason.name;
    fields["retry_after_ms"] = reason.retry_after_ms;
  }
  fields["message"] = describe_outcome(config, operation);
  return make_history_entry(fields);
}

ControlReply make_outcome_reply(const HistoryEntry& entry) {
  const ordered_json fields = ordered_json::parse(entry.json.get_text());
  if (!fields.contains("reason_code")) return {.code = ErrorCode::kOk, .text = entry.json};
  return format_error_reply(fields.value("outcome", ""), fields.value("reason_code", ""),
                            fields.value("retry_after_ms", 0), fields.value("message", ""));
}

ControlReply make_error_reply(ReasonCode reason_code, std::string_view sentence,
                              std::optional<Duration> retry_after) {
  const ReasonInfo& reason = get_reason_info(reason_code);
  const std::int64_t retry_after_ms =
      std::max(reason.retry_after_ms, to_milliseconds(retry_after.value_or(Duration::zero())));
  return format_error_reply(reason.outcome, reason.name, retry_after_ms, sentence);
}

ControlReply make_estimate_reply(const SharedState& shared, const ResizeOperation& operation,
                                 std::string_view outcome) {
  const InstanceConfig& config = shared.get_config();
  const ordered_json fields = {
      {"outcome", outcome},
      {"generation", std::uint64_t{operation.old_size.generation}},
      {"pool_bytes", operation.old_size.extent_count * config.extent_size_bytes},
      {"target_bytes", operation.target_extent_count * config.extent_size_bytes},
      {"estimated_duration_ms", round_up_to_milliseconds(operation.estimated_duration)},
      {"timeout_ms", to_milliseconds(operation.timeout)},
      {"required_memory_bytes",
       estimate_pool_memory(config, operation.target_extent_count, count_active_slots(shared))},
      {"message", fmt::format("{} {}", operation.request.is_dry_run ? "would resize" : "resizing",
                              describe_change(config, operation))}};
  return {.code = ErrorCode::kOk, .text = encode_json(fields)};
}

}  // namespace pagepool
