// Runs OwnerRecord in simulated processes, which a seeded scheduler stops or kills before any
// atomic operation.

#include <gtest/gtest.h>
#include <ucontext.h>

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <random>
#include <vector>

#include "locks/owner_record.h"
#include "locks/process_token.h"
#include "platform/wait.h"

namespace pagepool {
namespace {

constexpr LockMask kAllLocks = 0b11;
// These two share a bucket, and so their records and request counts.
constexpr std::array<VolumeId, 2> kVolumeIds = {1, 988};

struct Process {
  ProcessToken token{};
  ucontext_t context{};
  std::vector<std::byte> stack = std::vector<std::byte>(64 * kKiB);
  VolumeId volume_id = 0;
  OwnerRecord::Masks held;  // From the return of an acquisition to the start of a release.
};

struct Simulation {
  std::unique_ptr<LockTable> table = std::make_unique<LockTable>();
  std::mt19937 random;
  std::array<Process, 4> processes;
  Process* current_process = nullptr;
  ucontext_t scheduler_context{};
  std::uint32_t last_pid = 0;
  int remaining_step_count = 0;
  // By volume index: the locks under which a killed process's write is still in flight.
  std::array<LockMask, kVolumeIds.size()> unfenced_masks{};
  std::uint64_t acquisition_count = 0;
  std::uint64_t fence_count = 0;
  std::uint64_t overlap_count = 0;
  std::uint64_t missed_fence_count = 0;
};

Simulation* simulation = nullptr;

std::uint32_t draw_number(std::size_t bound) { return simulation->random() % bound; }

LockMask& get_unfenced_mask(VolumeId volume_id) {
  return simulation->unfenced_masks[volume_id == kVolumeIds[0] ? 0 : 1];
}

void acquire_locks(Process& process, OwnerRecord& record, LockMask mask, LockMode mode) {
  if (mode == LockMode::kShared) {
    process.held.shared |= process.held.exclusive & mask;
    process.held.exclusive &= ~mask;
  }
  if (!record.try_acquire(mask, mode)) {
    // A failed downgrade has changed nothing.
    process.held.exclusive = record.get_masks().exclusive;
    return;
  }
  (mode == LockMode::kShared ? process.held.shared : process.held.exclusive) |= mask;
  ++simulation->acquisition_count;
  for (const Process& other : simulation->processes) {
    if (&other == &process || other.volume_id != process.volume_id) continue;
    const LockMask excluded =
        other.held.exclusive | (mode == LockMode::kShared ? 0 : other.held.shared);
    if ((excluded & mask) != 0) ++simulation->overlap_count;
  }
  if (const auto fence = record.begin_fence()) {
    simulation->unfenced_masks = {};
    ++simulation->fence_count;
    record.finish_fence(*fence);
  }
  if ((get_unfenced_mask(process.volume_id) & mask) != 0) ++simulation->missed_fence_count;
}

void run_process() {
  Process& process = *simulation->current_process;
  while (true) {
    process.volume_id = kVolumeIds[draw_number(4) == 0 ? 1 : 0];
    OwnerRecord record =
        OwnerRecord::open(*simulation->table, process.token, process.volume_id).value();
    while (draw_number(16) != 0) {
      const LockMask mask = 1 + draw_number(kAllLocks);
      if (draw_number(2) == 0) {
        acquire_locks(process, record, mask,
                      draw_number(2) == 0 ? LockMode::kShared : LockMode::kExclusive);
        continue;
      }
      process.held = {process.held.shared & ~mask, process.held.exclusive & ~mask};
      const OwnerRecord::Masks masks = record.get_masks();
      record.reduce_locks({masks.shared & ~mask, masks.exclusive & ~mask});
    }
    process.held = {};
    record.close();
  }
}

// Kills the previous process in that element.
void start_process(Process& process) {
  get_unfenced_mask(process.volume_id) |= process.held.exclusive;
  process.held = {};
  process.token = {.segment_id = 1, .pid = ++simulation->last_pid};
  ::getcontext(&process.context);
  process.context.uc_stack = {.ss_sp = process.stack.data(), .ss_size = process.stack.size()};
  ::makecontext(&process.context, run_process, 0);
}

void run_schedule(int switch_count) {
  for (Process& process : simulation->processes) start_process(process);
  for (int index = 0; index < switch_count; ++index) {
    // The last process runs rarely, so it stays stopped while the others reuse its records.
    Process& process = simulation->processes[draw_number(32) == 0 ? 3 : draw_number(3)];
    if (draw_number(64) == 0) start_process(process);
    simulation->current_process = &process;
    simulation->remaining_step_count = 1 << draw_number(6);
    ::swapcontext(&simulation->scheduler_context, &process.context);
  }
  simulation->current_process = nullptr;
}

class LockInterleavingsTest : public testing::Test {
 protected:
  LockInterleavingsTest() { simulation = &simulation_; }

  Simulation simulation_;
};

TEST_F(LockInterleavingsTest, LocksExcludeAndFenceAndEndWithTheirProcesses) {
  for (unsigned seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    simulation_.random.seed(seed);
    run_schedule(/*switch_count=*/20'000);
    ASSERT_EQ(simulation_.overlap_count, 0);
    ASSERT_EQ(simulation_.missed_fence_count, 0);
    for (Process& process : simulation_.processes) start_process(process);
    for (const VolumeId volume_id : kVolumeIds) {
      OwnerRecord record =
          OwnerRecord::open(*simulation_.table, simulation_.processes[0].token, volume_id).value();
      ASSERT_TRUE(record.try_acquire(kAllLocks, LockMode::kExclusive));
      record.close();
    }
  }
  EXPECT_GT(simulation_.acquisition_count, 100'000);
  EXPECT_GT(simulation_.fence_count, 10'000);
  const auto is_used = [](const LockBucket& bucket) { return bucket.record_count.load() != 0; };
  ASSERT_EQ(std::ranges::count_if(simulation_.table->buckets, is_used), 1);
  // Over 30,000 processes were killed, and their records are reused.
  EXPECT_LT(std::ranges::find_if(simulation_.table->buckets, is_used)->record_count.load(), 32);
}

TEST_F(LockInterleavingsTest, FullTableReusesOnlyTheRecordsOfDeadProcesses) {
  start_process(simulation_.processes[0]);
  start_process(simulation_.processes[1]);
  for (LockRecord& record : simulation_.table->records)
    record.holder.store(simulation_.processes[0].token);
  EXPECT_FALSE(OwnerRecord::open(*simulation_.table, simulation_.processes[1].token, 7));
  start_process(simulation_.processes[0]);
  EXPECT_TRUE(OwnerRecord::open(*simulation_.table, simulation_.processes[1].token, 8));
}

}  // namespace

void reach_preemption_point() {
  if (simulation->current_process != nullptr && --simulation->remaining_step_count == 0)
    ::swapcontext(&simulation->current_process->context, &simulation->scheduler_context);
}

void reach_atomic_store(const void* /*address*/, Owner /*owner*/) { reach_preemption_point(); }

bool is_process_alive(ProcessToken token) {
  reach_preemption_point();
  return std::ranges::any_of(simulation->processes, [&](const Process& process) {
    return process.token.pid == token.pid;
  });
}

void wait_on_futex(const Atomic<std::uint32_t>& /*word*/, std::uint32_t /*expected_value*/,
                   Duration /*timeout*/) {}
void wake_futex(const Atomic<std::uint32_t>& /*word*/) {}

}  // namespace pagepool
