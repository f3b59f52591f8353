#include "resize/admission.h"

#include <algorithm>
#include <utility>

#include "platform/commit_limit.h"
#include "pool/log_index.h"
#include "resize/population.h"
#include "storage/manifest.h"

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

// The available memory varies by a few MiB, which must not fail the grow to the largest size.
constexpr std::uint64_t kLargestSizeMarginBytes = 8 * kMiB;

Status check_grow_memory(const SharedState& shared, const ResizeOperation& operation) {
  PAGEPOOL_ASSIGN(const MemoryLimits limits, read_memory_limits());
  return check_pool_memory(shared.get_config(), limits, operation.get_changed_extents().get_count(),
                           count_active_slots(shared),
                           get_grow_terms(shared, limits, operation.target_extent_count));
}

// The commit could neither complete nor roll back. This blocks only while a file is lost.
std::optional<ResizeFailure> check_manifest(const SharedState& shared, const DataPaths& paths) {
  if (shared.header->log.files.fault.load() != FileFault::kLostRequiredFile) return std::nullopt;
  const Result<Manifest> manifest = read_manifest(paths);
  if (manifest) return std::nullopt;
  return ResizeFailure{ReasonCode::kManifestLost,
                       manifest.error().message + "; see file_error in the status"};
}

// Under strict overcommit, each new chunk counts with its whole size.
bool fits_commit_limit(const SharedState& shared, const std::optional<CommitLimit>& limit,
                       std::uint32_t extent_count) {
  const InstanceConfig& config = shared.get_config();
  if (!limit || config.pool_backing == PageBacking::kHugetlb) return true;
  const std::uint32_t old_count = shared.header->barrier.committed.load().extent_count;
  return std::cmp_less_equal(
      config.get_pool_range_bytes(extent_count) - config.get_pool_range_bytes(old_count),
      std::max<std::int64_t>(limit->headroom_bytes, 0));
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
    if (config.drain_mode == DrainMode::kCheckpoint && !operation.is_automatic()) {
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

ResizeOperation make_operation(const SharedState& shared, ResizeRequest request,
                               ResizeCause cause) {
  const std::uint64_t extent_size_bytes = shared.get_config().extent_size_bytes;
  const CommittedSize size = shared.header->barrier.committed.load();
  if (request.is_largest) {
    request.size_bytes =
        find_largest_extent_count(shared, read_memory_limits().value_or(MemoryLimits())) *
        extent_size_bytes;
  }
  ResizeOperation operation{
      .cause = cause,
      .is_hurried = cause == ResizeCause::kMemoryPressure,
      .request = request,
      .old_size = size,
      .old_usable_extent_count = count_allocatable_extents(shared),
      .target_extent_count = request.size_bytes / extent_size_bytes,
      .requested_extent_count = std::max<std::uint32_t>(
          shared.header->resize.requested_extent_count.load(), size.extent_count)};
  operation.phase = operation.is_grow() ? ResizePhase::kStartBarrier : ResizePhase::kPrepare;
  if (!operation.changes_size()) operation.phase = ResizePhase::kRecord;
  return operation;
}

AdmissionTerms get_grow_terms(const SharedState& shared, const MemoryLimits& limits,
                              std::uint32_t extent_count) {
  const InstanceConfig& config = shared.get_config();
  const ResizeState& state = shared.header->resize;
  const std::uint32_t committed_count = shared.header->barrier.committed.load().extent_count;
  AdmissionTerms terms{.reserve_bytes = get_memory_reserve(config, limits)};
  // Without automatic shrinks, nothing makes room for the sort buffers later.
  terms.is_regrowth =
      terms.reserve_bytes != 0 &&
      extent_count <= std::max(state.peak_extent_count.load(), state.requested_extent_count.load());
  const auto get_sort_bytes = [&](std::uint32_t count) {
    return estimate_sort_memory(
        config, shared.header->spare.limit_bytes.load() / config.spare_segment_bytes,
        count * config.extent_size_bytes);
  };
  if (!terms.is_regrowth) {
    terms.auxiliary_bytes =
        subtract_saturating(get_sort_bytes(extent_count), get_sort_bytes(committed_count));
  }
  return terms;
}

std::uint32_t find_largest_extent_count(const SharedState& shared, const MemoryLimits& limits) {
  const InstanceConfig& config = shared.get_config();
  const std::uint32_t process_count = count_active_slots(shared);
  const std::optional<CommitLimit> commit_limit = read_commit_limit();
  std::uint32_t low_count = shared.header->barrier.committed.load().extent_count;
  const std::uint32_t populated_count = std::min(low_count, count_allocatable_extents(shared));
  for (std::uint32_t high_count = config.max_extent_count; low_count < high_count;) {
    const std::uint32_t count = high_count - (high_count - low_count) / 2;
    AdmissionTerms terms = get_grow_terms(shared, limits, count);
    terms.auxiliary_bytes += std::max(terms.reserve_bytes / 8, kLargestSizeMarginBytes);
    if (check_pool_memory(config, limits, count - populated_count, process_count, terms) &&
        fits_commit_limit(shared, commit_limit, count)) {
      low_count = count;
    } else {
      high_count = count - 1;
    }
  }
  return low_count;
}

std::optional<ResizeFailure> admit_resize(const SharedState& shared, const DataPaths& paths,
                                          ResizeOperation& operation) {
  const InstanceConfig& config = shared.get_config();
  const std::uint64_t generation = operation.old_size.generation;
  const std::uint64_t expected = operation.request.expected_generation.value_or(generation);
  if (expected != generation) {
    return ResizeFailure{
        ReasonCode::kGenerationMismatch,
        fmt::format("the request expects generation {}; read the status and decide again",
                    expected)};
  }
  if (!operation.changes_size())
    return operation.lowers_requested_size() ? check_manifest(shared, paths) : std::nullopt;
  if (operation.target_extent_count < config.min_extent_count ||
      operation.target_extent_count > config.max_extent_count) {
    return ResizeFailure{
        ReasonCode::kSizeOutOfRange,
        fmt::format("the size must be between --min-pool-size {} and --max-pool-size {}",
                    format_size(config.min_extent_count * config.extent_size_bytes),
                    format_size(config.max_extent_count * config.extent_size_bytes))};
  }
  if (auto failure = check_manifest(shared, paths)) return failure;
  // A resumed grow checks the memory after it has released what it had populated before.
  if (operation.is_grow() && !operation.request.is_resumed) {
    const Status status = check_grow_memory(shared, operation);
    if (!status) return ResizeFailure{ReasonCode::kInsufficientMemory, status.error().message};
  }
  return estimate_duration(shared, operation);
}

}  // namespace pagepool
