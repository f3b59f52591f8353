#include "resize/admission.h"

#include <algorithm>

#include "pool/log_index.h"
#include "sizing/memory_budget.h"

namespace pagepool {
namespace {

// Costs on an idle host. They are optimistic, because an estimate above the timeout refuses a
// resize, whereas one that is too low only lets it run into the timeout.
constexpr double kPopulateSecondsPerGib = 0.15;  // On one CPU.
constexpr double kDrainSecondsPerFrame = 100e-9;
constexpr double kBarrierSecondsPerProcess = 150e-6;
constexpr double kReleaseSecondsPerGib = 0.02;
// Until the checkpointer has measured a forced checkpoint.
constexpr std::uint64_t kAssumedCheckpointPagesPerSecond = 50'000;

constexpr Duration kMinDefaultTimeout = std::chrono::seconds(60);
constexpr int kDefaultTimeoutFactor = 20;
// A VM can need 7 s of CPU time per GiB of new memory. Without this extension, the default timeout
// would hurry such a grow beyond the delay budget (journal/decisions/delay-budget.md).
constexpr double kPacedSecondsPerGib = 60;
constexpr double kMaxPacedSeconds = 480;
constexpr Duration kMaxTimeout = std::chrono::hours(24 * 365);  // Keeps deadlines representable.

Status check_grow_memory(const SharedState& shared, std::uint32_t added_extent_count) {
  PAGEPOOL_ASSIGN(const MemoryLimits limits, read_memory_limits());
  return check_pool_memory(shared.get_config(), limits, added_extent_count,
                           count_active_slots(shared));
}

std::optional<ResizeFailure> estimate_duration(const SharedState& shared,
                                               ResizeOperation& operation) {
  const InstanceConfig& config = shared.get_config();
  const std::uint32_t extent_count = operation.get_changed_extents().get_count();
  const double size_gib = 1.0 * extent_count * config.extent_size_bytes / kGiB;
  double seconds = count_active_slots(shared) * kBarrierSecondsPerProcess;
  std::string detail;
  if (operation.is_grow()) {
    seconds += size_gib * kPopulateSecondsPerGib / get_population_thread_count(config.pool_backing);
  } else {
    seconds += config.get_frame_count(extent_count) * kDrainSecondsPerFrame;
    if (config.drain_mode == DrainMode::kCheckpoint) {
      const std::uint64_t page_count = LogIndex(shared).count_dirty_pages();
      const std::uint64_t rate = shared.header->log.forced_checkpoint_rate.load();
      seconds += 1.0 * page_count / (rate != 0 ? rate : kAssumedCheckpointPagesPerSecond);
      detail = fmt::format(" with dirty_page_count={}", page_count);
    }
  }
  const Duration time_to_commit = from_seconds(seconds);
  operation.estimated_duration =
      operation.is_grow()
          ? std::max(time_to_commit,
                     extent_count * shared.header->resize.grow_duration_per_extent.load())
          : time_to_commit + from_seconds(size_gib * kReleaseSecondsPerGib);
  const Duration default_timeout =
      kMinDefaultTimeout + kDefaultTimeoutFactor * time_to_commit +
      from_seconds(std::min(size_gib * kPacedSecondsPerGib, kMaxPacedSeconds));
  operation.timeout = std::min(kMaxTimeout, operation.request.timeout.value_or(default_timeout));
  if (time_to_commit <= operation.timeout) return std::nullopt;
  return ResizeFailure{
      ReasonCode::kTimeoutTooShort,
      fmt::format("the estimated {} until the commit{} exceeds timeout={}; increase the timeout or "
                  "request a smaller change",
                  format_duration(time_to_commit), detail, format_duration(operation.timeout))};
}

}  // namespace

std::uint32_t count_active_slots(const SharedState& shared) {
  return std::ranges::count_if(shared.get_used_slots(), [](const ProcessSlot& slot) {
    return slot.state.load() == SlotState::kActive;
  });
}

std::optional<ResizeFailure> admit_resize(const SharedState& shared, ResizeOperation& operation) {
  const InstanceConfig& config = shared.get_config();
  const std::uint64_t generation = operation.old_size.generation;
  const std::uint64_t expected = operation.request.expected_generation.value_or(generation);
  if (expected != generation) {
    return ResizeFailure{
        ReasonCode::kGenerationMismatch,
        fmt::format("the request expects generation {}; read the status and decide again",
                    expected)};
  }
  if (operation.target_extent_count == operation.old_size.extent_count) return std::nullopt;
  if (operation.target_extent_count < config.min_extent_count ||
      operation.target_extent_count > config.max_extent_count) {
    return ResizeFailure{
        ReasonCode::kSizeOutOfRange,
        fmt::format("the size must be between --min-pool-size {} and --max-pool-size {}",
                    format_size(config.min_extent_count * config.extent_size_bytes),
                    format_size(config.max_extent_count * config.extent_size_bytes))};
  }
  // A resumed grow checks the memory after it has released what it had populated before.
  if (operation.is_grow() && !operation.request.is_resumed) {
    const Status status = check_grow_memory(shared, operation.get_changed_extents().get_count());
    if (!status) return ResizeFailure{ReasonCode::kInsufficientMemory, status.error().message};
  }
  return estimate_duration(shared, operation);
}

}  // namespace pagepool
