#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <span>

#include "base/fixed_string.h"
#include "base/units.h"
#include "layout/barrier_state.h"
#include "layout/instance_config.h"
#include "layout/process_slot.h"
#include "layout/single_writer.h"
#include "platform/clock.h"

namespace pagepool {

inline constexpr std::size_t kMaxRequestIdLength = 63;
using RequestId = FixedString<kMaxRequestIdLength>;

// A control request for ServiceId::kCoordinator.
struct ResizeRequest {
  bool is_cancellation = false;     // Only `request_id` applies: it selects the resize to cancel.
  bool is_dry_run = false;          // Make the checks and reply with an estimate.
  bool is_asynchronous = false;     // Reply as soon as the resize has started.
  bool is_resumed = false;          // The instance before a restart has accepted it.
  bool is_largest = false;          // The coordinator sets `size_bytes` to what fits.
  std::uint64_t size_bytes = 0;     // As requested; the coordinator rounds it down.
  std::optional<Duration> timeout;  // By default it follows from the estimated duration.
  std::optional<std::uint64_t> expected_generation;
  RequestId request_id;  // May be empty.
};

// One owner of a process slot. All-zero bytes name nobody.
struct alignas(8) SlotOwner {
  bool operator==(const SlotOwner&) const = default;

  SlotIndex slot_index;
  std::uint32_t incarnation;
};

// A committed resize passes through all of these but kRollback, in order, except that a grow
// has kPrepare after its barriers. A failure before kCommit continues with kRollback, and a refusal
// by the first checks starts at kRecord.
enum class ResizePhase : std::uint8_t {
  kIdle,
  kPrepare,
  kStartBarrier,
  kSwitchBarrier,
  kCommit,
  kRelease,
  kRollback,
  kRecord,  // The pool is final. The outcome is being added to the history.
  kReply,   // The requests that wait for the outcome are being answered.
};
inline constexpr std::size_t kResizePhaseCount = 9;

// Why a request did not commit. resize/outcome.cc has the names that users see.
enum class ReasonCode : std::uint8_t {
  kNone,
  kResizeInProgress,
  kCoordinatorStarting,
  kSizeOutOfRange,
  kGenerationMismatch,
  kInsufficientMemory,
  kTimeoutTooShort,
  kPinTimeout,
  kNoResizeInProgress,
  kCommitStarted,
  kTimeout,
  kCancelled,
  kKillNotPermitted,
  kCheckpointFailed,
  kManifestLost,
  kMemoryPressure,
};

// Who has started a resize. An automatic one has no channel and no request id.
enum class ResizeCause : std::uint8_t { kRequest, kMemoryPressure, kMemoryRecovered };

// The current resize, or the last one. It is published at each change of phase, before the first
// action of the new phase, and every phase can be repeated from its start.
struct ResizeOperation {
  [[nodiscard]] bool is_grow() const { return target_extent_count > old_size.extent_count; }
  [[nodiscard]] bool is_automatic() const { return cause != ResizeCause::kRequest; }
  [[nodiscard]] bool changes_size() const { return target_extent_count != old_size.extent_count; }
  // Whether the target replaces the size to which the pool was to grow back, without a commit.
  [[nodiscard]] bool lowers_requested_size() const {
    return !is_automatic() && !request.is_dry_run && target_extent_count < requested_extent_count &&
           (reason_code == ReasonCode::kNone ? !changes_size()
                                             : reason_code == ReasonCode::kInsufficientMemory);
  }
  [[nodiscard]] bool is_reversible() const {
    return phase != ResizePhase::kIdle && phase < ResizePhase::kCommit;
  }
  [[nodiscard]] TimePoint get_deadline() const { return start_time + timeout; }
  void set_failure(ReasonCode code, std::string_view text) {
    reason_code = code;
    reason = decltype(reason)(text);
  }
  // Returns the extents that a resize to a valid size adds or removes. They include those that
  // the start has not populated yet.
  [[nodiscard]] ExtentRange get_changed_extents() const {
    const std::uint32_t old_count = old_size.extent_count;
    const std::uint32_t new_count = target_extent_count;
    return {std::min({old_count, new_count, old_usable_extent_count}),
            std::max(old_count, new_count)};
  }
  [[nodiscard]] ExtentRange get_unpopulated_extents() const {
    return {get_changed_extents().first + populated_extent_count, get_changed_extents().end};
  }

  ResizePhase phase = ResizePhase::kIdle;
  ResizeCause cause = ResizeCause::kRequest;
  bool is_hurried = false;  // Its drain and release are not paced.
  ResizeRequest request;
  std::uint32_t channel_index = 0;
  std::uint64_t request_position = 0;  // In the channel's mailbox.
  CommittedSize old_size{};
  std::uint32_t old_usable_extent_count = 0;
  std::uint64_t target_extent_count = 0;
  // ResizeState::requested_extent_count at the start, or the old size if that is larger.
  std::uint32_t requested_extent_count = 0;
  // A replacement coordinator keeps this many extents of a grow. They include the usable ones.
  std::uint32_t populated_extent_count = 0;

  TimePoint start_time;
  TimePoint phase_start_time;
  Duration timeout{};
  bool kills_pin_holders = false;  // The timeout expired in a PinWait, and has been extended.
  Duration estimated_duration{};
  std::array<Duration, kResizePhaseCount> phase_durations{};

  std::uint64_t first_kill_position = 0;  // ResizeState::kills had this many elements at the start.
  std::uint64_t history_position = 0;     // HistoryState::count_outcomes() at the start.
  ReasonCode reason_code = ReasonCode::kNone;
  FixedString<383> reason;    // The cause and the remedy, as a clause.
  FixedString<127> shortage;  // What ResizeCause::kMemoryPressure has found, as a clause.
};

// Hints for the status.
struct ResizeProgress {
  [[nodiscard]] bool describes_phase(const ResizeOperation& operation) const {
    return history_position == operation.history_position && phase == operation.phase;
  }
  [[nodiscard]] std::span<const std::int32_t> get_waiting_pids() const {
    return {waiting_pids.data(), std::min<std::size_t>(waiting_process_count, waiting_pids.size())};
  }

  std::uint64_t history_position = 0;
  ResizePhase phase = ResizePhase::kIdle;
  FixedString<31> activity;
  double completed_share = 0;  // Of the activity, from 0 to 1.
  std::uint32_t waiting_process_count = 0;
  std::array<std::int32_t, 16> waiting_pids{};
};

struct KillRecord {
  Duration unix_time{};
  std::int32_t pid = 0;
  Role role = Role::kWorker;
  FixedString<63> cause;
};

struct HistoryEntry {
  std::int64_t unix_time_ms = 0;
  RequestId request_id;
  FixedString<1535> json;        // Empty if the entry was lost in the file.
  std::uint64_t generation = 0;  // After a resize.
};

template <std::size_t kCapacity>
struct HistoryRing : RecordRing<HistoryEntry, kCapacity, Owner::kCoordinator> {
  [[nodiscard]] std::optional<HistoryEntry> load_last_element() const {
    return this->load_element(this->get_count() - 1);
  }

  Atomic<std::uint64_t, Owner::kCoordinator> persisted_count;
};

// The contents of the history file. Kills and automatic resizes have their own rings, so they
// displace no request id.
struct HistoryState {
  [[nodiscard]] std::uint64_t count_outcomes() const {
    return resizes.get_count() + automatic_resizes.get_count();
  }

  // Until this is set, a coordinator fills the rest from the file.
  Atomic<bool, Owner::kCoordinator> is_loaded;
  // Element n of ResizeState::kills becomes element loaded_kill_count + n of `kills`.
  Atomic<std::uint64_t, Owner::kCoordinator> loaded_kill_count;
  HistoryRing<500> resizes;
  HistoryRing<250> kills;
  HistoryRing<250> automatic_resizes;
};

// Totals since the start of the instance.
struct ResizeStatistics {
  std::uint64_t next_history_position = 0;  // Outcomes before this position have been counted.
  std::uint64_t committed_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t rolled_back_count = 0;
  std::uint64_t pressure_shrink_count = 0;  // A part of `committed_count`.
  std::array<Duration, kResizePhaseCount> phase_durations{};
};

struct MissRatioPoint {
  std::uint64_t pool_bytes = 0;
  double miss_ratio = 0;
};

// What an autoscaler needs to choose a size. Refreshed about once a second.
struct SizingSignals {
  std::uint64_t available_memory_bytes = 0;
  std::optional<double> memory_pressure_percent;
  std::uint64_t memory_reserve_bytes = 0;
  std::uint32_t point_count = 0;
  std::array<MissRatioPoint, 16> miss_ratio_curve;
};

// Which memory beyond the pool may still be allocated: it awaits its release, or is pinned. A
// shrink sets all bits of its range before the commit. The bits of extents in use mean nothing.
struct RetainedMemory {
  Atomic<std::uint32_t, Owner::kCoordinator> end_extent;  // No later extent ever had a bit set.
  std::array<Atomic<std::uint32_t, Owner::kCoordinator>, kMaxPoolSizeBytes / kExtentSizeBytes>
      huge_page_masks;
};

static_assert(kExtentSizeBytes / kHugePageSizeBytes <= 32);

// Beside the main thread. This many copy pages about as fast as one socket's memory allows.
inline constexpr std::uint32_t kMaxDrainThreadCount = 15;

// Written by the coordinator unless a comment says otherwise. Its successor needs nothing else.
struct alignas(64) ResizeState {
  PublishedValue<ResizeOperation, Owner::kCoordinator> operation;
  // Written by the supervisor before any other process attaches; see resize/resumed_resize.h.
  ResizeOperation resumed_operation;
  Atomic<bool, Owner::kCoordinator> is_resumed_request_taken;
  PublishedValue<ResizeProgress, Owner::kCoordinator> progress;
  PublishedValue<ResizeStatistics, Owner::kCoordinator> statistics;
  PublishedValue<SizingSignals, Owner::kCoordinator> sizing_signals;
  Atomic<Duration, Owner::kCoordinator> grow_duration_per_extent;  // Of the last grow, or 0.
  // PoolRecord::requested_pool_bytes. The supervisor sets its first value.
  Atomic<std::uint32_t> requested_extent_count;
  // The largest size from which the pool has shrunk since the start.
  Atomic<std::uint32_t, Owner::kCoordinator> peak_extent_count;

  // See resize/kill_requests.h. The supervisor clears `kill_requests`.
  Atomic<bool, Owner::kCoordinator> is_barrier_due;
  std::array<Atomic<SlotOwner>, 64> kill_requests;
  // The same by pid for the holders of inherited pins, and the last one whose kill was denied.
  std::array<Atomic<std::int32_t>, 64> inherited_kill_requests;
  Atomic<std::int32_t, Owner::kSupervisor> denied_inherited_pid;
  // By slot index: the last incarnation that the supervisor was not permitted to kill.
  std::array<Atomic<std::uint32_t, Owner::kSupervisor>, InstanceConfig{}.slot_capacity>
      denied_kills;
  RecordRing<KillRecord, 250, Owner::kSupervisor> kills;

  HistoryState history;
  RetainedMemory retained_memory;
  // See resize/drain_threads.h. The count is raised before a thread starts.
  Atomic<std::uint32_t> drain_thread_count;
  std::array<HeldFrames, kMaxDrainThreadCount> drain_held_frames;
  // Per extent: how many of its 2 MiB ranges did not get the transparent huge page they asked for.
  std::array<Atomic<std::uint8_t, Owner::kCoordinator>, kMaxPoolSizeBytes / kExtentSizeBytes>
      missing_huge_page_counts;
};

}  // namespace pagepool
