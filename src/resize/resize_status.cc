#include "resize/resize_status.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

#include "history/history_entry.h"
#include "resize/admission.h"
#include "resize/outcome.h"
#include "resize/resumed_resize.h"
#include "resize/retained_memory.h"
#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

using nlohmann::ordered_json;

constexpr Duration kRemappingReportDuration = std::chrono::milliseconds(100);

// Values that held at one moment.
struct Snapshot {
  ResizeOperation operation;
  ResizeProgress progress;  // Empty unless it describes the operation's phase.
  CommittedSize committed{};
  std::uint32_t usable_extent_count = 0;
  HistoryEntry last_resize;
  std::uint32_t requested_extent_count = 0;
};

Snapshot take_snapshot(const SharedState& shared) {
  const ResizeState& state = shared.header->resize;
  while (true) {
    const std::uint64_t version = state.operation.get_version();
    Snapshot snapshot{find_resumed_resize(shared).value_or(state.operation.load()),
                      state.progress.load(), shared.header->barrier.committed.load(),
                      shared.header->mapping.usable_extent_count.load()};
    const ResizeOperation& operation = snapshot.operation;
    if (!snapshot.progress.describes_phase(operation)) snapshot.progress = {};
    snapshot.last_resize = operation.phase == ResizePhase::kRecord &&
                                   state.history.count_outcomes() == operation.history_position
                               ? make_resize_entry(shared, operation)
                               : find_last_outcome(state.history);
    snapshot.requested_extent_count = std::max<std::uint32_t>(state.requested_extent_count.load(),
                                                              snapshot.committed.extent_count);
    if (state.operation.get_version() == version) return snapshot;
  }
}

ordered_json describe_resize(const InstanceConfig& config, const Snapshot& snapshot) {
  const ResizeOperation& operation = snapshot.operation;
  if (operation.phase == ResizePhase::kIdle || operation.phase >= ResizePhase::kRecord) return {};
  const std::span<const std::int32_t> pids = snapshot.progress.get_waiting_pids();
  ordered_json fields = {
      {"phase", get_phase_name(operation.phase)},
      {"target_bytes", operation.target_extent_count * config.extent_size_bytes},
      {"usable_bytes", snapshot.usable_extent_count * config.extent_size_bytes},
      {"activity", snapshot.progress.activity.get_text()},
      {"progress_percent", static_cast<int>(100 * snapshot.progress.completed_share)},
      {"elapsed_ms", to_milliseconds(get_time() - operation.start_time)},
      {"waiting_pids", std::vector(pids.begin(), pids.end())},
      {"waiting_process_count", snapshot.progress.waiting_process_count},
      {"timeout_ms", to_milliseconds(operation.timeout)}};
  if (const auto id = operation.request.request_id.get_text(); !id.empty())
    fields["request_id"] = id;
  if (operation.is_automatic()) fields["cause"] = get_cause_name(operation.cause);
  return fields;
}

std::uint64_t get_release_pending_bytes(const SharedState& shared, const Snapshot& snapshot) {
  const ResizeOperation& operation = snapshot.operation;
  const bool is_growing =
      operation.is_grow() && (operation.is_reversible() || operation.phase == ResizePhase::kCommit);
  return count_retained_bytes(
      shared, is_growing ? operation.target_extent_count : snapshot.committed.extent_count);
}

}  // namespace

std::string format_resize_status(const SharedState& shared) {
  const InstanceConfig& config = shared.get_config();
  const ResizeState& state = shared.header->resize;
  const Snapshot snapshot = take_snapshot(shared);
  const std::uint32_t extent_count = snapshot.committed.extent_count;
  // A shrink lowers the usable size just before the committed one.
  const std::uint32_t populated_count =
      std::max(snapshot.usable_extent_count, snapshot.operation.phase == ResizePhase::kCommit
                                                 ? snapshot.operation.old_usable_extent_count
                                                 : 0);
  std::uint64_t small_page_bytes = 0;
  for (std::uint32_t index = 0; index < extent_count; ++index) {
    small_page_bytes += config.pool_backing == PageBacking::kSmallPages
                            ? config.extent_size_bytes
                            : state.missing_huge_page_counts[index].load() * kHugePageSizeBytes;
  }
  const SizingSignals signals = state.sizing_signals.load();
  ordered_json curve = ordered_json::array();
  for (const auto& point : std::span(signals.miss_ratio_curve).first(signals.point_count)) {
    curve.push_back({{"pool_bytes", point.pool_bytes}, {"miss_ratio", point.miss_ratio}});
  }
  const std::string_view last_resize = snapshot.last_resize.json.get_text();
  const ordered_json fields = {
      {"generation", std::uint64_t{snapshot.committed.generation}},
      {"pool_bytes", extent_count * config.extent_size_bytes},
      {"requested_pool_bytes", snapshot.requested_extent_count * config.extent_size_bytes},
      {"resize", describe_resize(config, snapshot)},
      {"last_resize", ordered_json::parse(last_resize.empty() ? "null" : last_resize)},
      {"release_pending_bytes", get_release_pending_bytes(shared, snapshot)},
      {"unpopulated_bytes",
       (extent_count - std::min(extent_count, populated_count)) * config.extent_size_bytes},
      {"is_remapping",
       get_time() < shared.header->mapping.lease_end_time.load() + kRemappingReportDuration},
      {"required_memory_bytes",
       estimate_pool_memory(config, extent_count, count_active_slots(shared))},
      {"small_page_bytes", small_page_bytes},
      {"available_memory_bytes", signals.available_memory_bytes},
      {"memory_reserve_bytes", signals.memory_reserve_bytes},
      {"memory_pressure_percent", signals.memory_pressure_percent
                                      ? ordered_json(*signals.memory_pressure_percent)
                                      : ordered_json()},
      {"miss_ratio_curve", std::move(curve)}};
  return fields.dump(-1, ' ', false, ordered_json::error_handler_t::replace);
}

}  // namespace pagepool
