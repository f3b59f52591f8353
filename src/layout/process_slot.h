#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "layout/frame.h"
#include "layout/instance_config.h"
#include "platform/atomic.h"
#include "platform/clock.h"
#include "platform/liveness_lock.h"

namespace pagepool {

using SlotIndex = std::uint32_t;

enum class Role : std::uint8_t {
  kWorker,
  kWalWriter,
  kCheckpointer,
  kCoordinator,
  kAttached,
  kReplicator
};

constexpr std::string_view get_role_name(Role role) {
  constexpr std::array kNames = {"worker",      "wal_writer", "checkpointer",
                                 "coordinator", "attached",   "replicator"};
  return kNames.at(static_cast<std::size_t>(role));
}

enum class SlotState : std::uint8_t {
  kFree,
  kReserved,  // Set by the supervisor. The process has not touched the pool.
  kActive,    // Set by the owner, which holds `liveness`. Only these slots count at a barrier.
  kFenced,    // Set by the supervisor: the owner executes no further user-space instruction.
  kLeft,      // Set by the owner when it leaves.
};

enum class WaitMode : std::uint8_t { kAwake, kFutex, kDescriptor };

// The sleeper stores `mode` and then loads `wake_count`; a waker increments `wake_count` and then
// loads `mode`. A waker never resets `mode`, so one that is stopped suppresses nobody's wake-up.
struct Waiter {
  Atomic<std::uint32_t> wake_count;
  Atomic<WaitMode> mode;
};

// One server process, or one handle of an attached process. The supervisor writes the first group
// of fields before it stores kReserved, and frees the slot only once `liveness` is not held.
struct alignas(64) ProcessSlot {
  // A joining process stores kActive and then loads the barrier; the coordinator stores the
  // barrier and then loads this. At least one observes the other.
  Atomic<SlotState> state;
  Atomic<Role, Owner::kSupervisor> role;
  Atomic<std::int32_t, Owner::kSupervisor> pid;
  Atomic<std::uint32_t, Owner::kSupervisor>
      incarnation;  // Increases when the slot is reserved and when it is freed.
  Atomic<std::int32_t, Owner::kSupervisor>
      wake_pipe_descriptor;  // In the supervisor's descriptor table, or -1.
  LivenessLock liveness;

  // Odd during a step, in which the owner may use frames; even at a safe point. The owner makes it
  // odd and then loads the barrier; the coordinator stores the barrier and then loads this.
  alignas(64) Atomic<std::uint64_t> step_count;
  // Incremented by the owner inside a long step. The watchdog treats it like `step_count`.
  Atomic<std::uint64_t> progress_count;
  // These accumulate over all owners of the slot, so their sums never decrease.
  Atomic<std::uint64_t> hit_count;
  Atomic<std::uint64_t> miss_count;
  Atomic<std::uint64_t> log_read_count;
  Atomic<std::uint64_t> read_error_count;
  // The owner's disk reads that are still in flight after kIoReissueDelay.
  Atomic<std::int32_t> overdue_read_count;

  alignas(64) Waiter waiter;
  Atomic<bool> has_timer;  // Written by a worker: its current sleep has a timeout.
  // The last barrier epoch, and its generation, that the owner arrived at or that the coordinator
  // acknowledged for an attached process at a safe point.
  Atomic<std::uint64_t> arrived_epoch;
  Atomic<std::uint64_t> arrived_generation;
  // The generation that the owner itself has seen. Like `arrived_generation`, it is one more than
  // the committed generation between the switch and the commit.
  Atomic<std::uint64_t> mapped_generation;
  // PoolMapping::get_applied_sequence() at the start of the owner's last step.
  Atomic<std::uint32_t> mapping_sequence;
  // Written by the coordinator: a resize cannot continue until the owner advances or ends.
  Atomic<bool> blocks_resize;
  // For Role::kAttached, the supervisor stores these before its reply.
  Atomic<std::uint32_t, Owner::kSupervisor> channel_index;
  Atomic<BootTime, Owner::kSupervisor> attach_time;
};

// The frames that a slot's owner holds or is about to claim, so that reclaiming them takes no scan
// of the pool. An element counts only if the frame's status shows that slot and version.
struct alignas(64) HeldFrames {
  Atomic<std::uint32_t> count;
  // While `submitting_count` is not 0, the frames belong to the wal_writer if and only if the
  // channel's submitted_count has reached it.
  Atomic<std::uint32_t> submitting_channel_index;
  Atomic<std::uint64_t> submitting_count;
  // A written page can take a second frame for its compressed record.
  std::array<Atomic<FrameReference>, 2 * kMaxWritePageCount + 1> frames;
};

inline constexpr std::uint32_t kPinsPerGroup = 16;
inline constexpr std::uint32_t kPinGroupsPerSlot = 16;
inline constexpr std::uint32_t kMaxPinCount = kPinsPerGroup * kPinGroupsPerSlot;

// Hazard pointers of one slot: a frame index plus 1, or 0. Group g of all slots is contiguous, and
// a scan covers only the groups that were ever used.
struct alignas(64) PinGroup {
  std::array<Atomic<std::uint32_t>, kPinsPerGroup> pins;
};

}  // namespace pagepool
