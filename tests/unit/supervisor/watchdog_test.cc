#include "supervisor/watchdog.h"

#include <gmock/gmock.h>

#include "supervisor/restart_backoff.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;
using testing::Optional;

class WatchdogTest : public testing::Test {
 protected:
  struct Process {
    ProcessObservation observation;
    ThreadSample sample;
    double cpu_share = 0;
    double kernel_share = 0;
    bool advances_when_woken = false;
    int sample_count = 0;
    TimePoint start_time;
    std::optional<Duration> lifetime;  // Set by the kill.
  };

  // The process has work and does not advance.
  Process& add_process(ProcessKind kind, ThreadState state) {
    const auto index = static_cast<std::uint32_t>(processes.size());
    return processes.emplace_back(
        Process{.observation = {.index = index, .kind = kind, .has_work = true},
                .sample = {state},
                .start_time = now});
  }

  Process& add_awaited_process(ProcessKind kind, ThreadState state) {
    Process& process = add_process(kind, state);
    process.observation.delays_requests = true;
    process.observation.is_stopped = state == ThreadState::kStopped;
    return process;
  }

  void run_checks(Duration duration, Duration interval = kWatchdogInterval) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += interval;
      std::vector<ProcessObservation> observations;
      for (Process& process : processes) {
        process.sample.cpu_time += from_seconds(to_seconds(interval) * process.cpu_share);
        process.sample.kernel_time += from_seconds(to_seconds(interval) * process.kernel_share);
        if (!process.lifetime) observations.push_back(process.observation);
      }
      const WatchdogActions actions = watchdog.check_processes(now, observations);
      for (const ProcessObservation& woken : actions.wakeups) {
        Process& process = processes[woken.index];
        if (process.advances_when_woken) ++process.observation.progress_count;
      }
      for (const Stall& stall : actions.kills) {
        Process& process = processes[stall.process.index];
        process.lifetime = now - process.start_time;
      }
    }
  }

  Duration run_until_killed(ProcessKind kind, ThreadState state = ThreadState::kStopped) {
    const Process& process = add_process(kind, state);
    while (!process.lifetime && now - process.start_time < 1min) run_checks(kWatchdogInterval);
    return now - process.start_time;
  }

  TimePoint now{1h};
  std::deque<Process> processes;
  Watchdog watchdog{1s, [this](std::uint32_t index) {
                      ++processes[index].sample_count;
                      return processes[index].sample;
                    }};
};

TEST_F(WatchdogTest, CountsNoTimeInMemoryReclaim) {
  for (const ProcessKind kind : {ProcessKind::kAttached, ProcessKind::kWorker,
                                 ProcessKind::kWalWriter, ProcessKind::kCoordinator}) {
    Process& process = add_awaited_process(kind, ThreadState::kReclaim);
    process.cpu_share = process.kernel_share = 1;
  }
  run_checks(5min);
  for (Process& process : processes) {
    EXPECT_EQ(process.lifetime, std::nullopt);
    process.sample.state = ThreadState::kBlocked;
  }
  run_checks(3s);
  for (const Process& process : processes) EXPECT_NE(process.lifetime, std::nullopt);
}

TEST_F(WatchdogTest, StalledProcessIsKilledAfterItsTimeout) {
  for (const ProcessKind kind : {ProcessKind::kWorker, ProcessKind::kWalWriter}) {
    for (const ThreadState state : {ThreadState::kStopped, ThreadState::kBlocked}) {
      EXPECT_THAT(run_until_killed(kind, state), AllOf(Ge(1s), Le(1050ms)));
      run_checks(2s);
    }
  }
}

TEST_F(WatchdogTest, WalWriterGetsHalfTheTimeoutWhileWritesWait) {
  Process& process = add_process(ProcessKind::kWalWriter, ThreadState::kBlocked);
  process.observation.delays_requests = true;
  run_checks(1s);
  EXPECT_THAT(process.lifetime, Optional(AllOf(Ge(500ms), Le(550ms))));
}

TEST_F(WatchdogTest, TwoStallsOfAnAwaitedCheckpointerShareOneTimeout) {
  for (const Duration max_lifetime : {1040ms, 300ms}) {
    const Process& process =
        add_awaited_process(ProcessKind::kCheckpointer, ThreadState::kPageFault);
    run_checks(max_lifetime);
    EXPECT_TRUE(process.lifetime);
  }
}

TEST_F(WatchdogTest, OnlyAStoppedOrSleepingProcessIsKilledEarly) {
  using enum ThreadState;
  for (const ProcessKind kind : {ProcessKind::kWorker, ProcessKind::kWalWriter}) {
    for (const ThreadState state :
         {kStopped, kSleeping, kRunnable, kLockWait, kDiskWait, kPageFault, kBlocked}) {
      Process& process = add_awaited_process(kind, state);
      run_checks(400ms);
      EXPECT_EQ(process.lifetime,
                state == kStopped || state == kSleeping ? std::optional(60ms) : std::nullopt);
      process.lifetime = 0s;
      run_checks(2s);
    }
  }
}

TEST_F(WatchdogTest, SleepingProcessThatRunsBetweenTheProbesIsNotKilledEarly) {
  add_awaited_process(ProcessKind::kWorker, ThreadState::kSleeping).advances_when_woken = true;
  add_awaited_process(ProcessKind::kWorker, ThreadState::kSleeping).cpu_share = 0.001;
  run_checks(900ms);
  EXPECT_FALSE(processes[0].lifetime || processes[1].lifetime);
}

TEST_F(WatchdogTest, OverloadBoundsTheProbesAndHidesNoStoppedWorker) {
  for (int count = 0; count < 1500; ++count)
    add_awaited_process(ProcessKind::kWorker, ThreadState::kRunnable);
  const Process& stopped = add_awaited_process(ProcessKind::kWorker, ThreadState::kStopped);
  run_checks(60ms);
  EXPECT_TRUE(stopped.lifetime);
  EXPECT_LT(std::ranges::count_if(processes, &Process::sample_count), 100);
}

TEST_F(WatchdogTest, PausingAndResumingAllProcessesInTurnKillsNone) {
  for (int count = 0; count < 20; ++count) {
    add_awaited_process(ProcessKind::kWorker, ThreadState::kStopped);
    run_checks(kWatchdogInterval);
  }
  now += 300ms;
  run_checks(300ms);
  EXPECT_THAT(processes, Each(testing::Field(&Process::lifetime, std::nullopt)));
}

TEST_F(WatchdogTest, GapInTheChecksDoesNotProtectOneStoppedProcess) {
  for (int count = 0; count < 3; ++count) add_process(ProcessKind::kWorker, ThreadState::kRunnable);
  run_checks(kWatchdogInterval);
  now += 150ms;
  const Process& stopped = add_awaited_process(ProcessKind::kWorker, ThreadState::kStopped);
  Process& frozen = add_awaited_process(ProcessKind::kWorker, ThreadState::kStopped);
  frozen.observation.is_stopped = false;
  run_checks(500ms);
  EXPECT_THAT(stopped.lifetime, Optional(Le(100ms)));
  EXPECT_FALSE(frozen.lifetime);
}

TEST_F(WatchdogTest, WorkersAreNotKilledWhileSeveralWaitForTheDisk) {
  EXPECT_LE(run_until_killed(ProcessKind::kWorker, ThreadState::kDiskWait), 1050ms);
  for (int count = 0; count < 2; ++count) add_process(ProcessKind::kWorker, ThreadState::kDiskWait);
  run_checks(30s);
  EXPECT_FALSE(processes[1].lifetime || processes[2].lifetime);
}

TEST_F(WatchdogTest, AttachedProcessGetsTwoSecondsEvenAfterAnotherStall) {
  run_until_killed(ProcessKind::kWorker);
  EXPECT_THAT(run_until_killed(ProcessKind::kAttached), AllOf(Ge(2s), Le(2050ms)));
}

TEST_F(WatchdogTest, EndlessLoopIsKilled) {
  Process& process = add_process(ProcessKind::kWorker, ThreadState::kRunnable);
  process.cpu_share = 1;
  run_checks(5s);
  EXPECT_THAT(process.lifetime, Optional(AllOf(Ge(1s), Le(1200ms))));
}

TEST_F(WatchdogTest, EachSuccessorOfARunningServiceGetsTwiceTheTime) {
  const auto expect_lifetime = [this](Duration timeout) {
    Process& process = add_process(ProcessKind::kWalWriter, ThreadState::kRunnable);
    process.cpu_share = 1;
    process.observation.delays_requests = true;
    run_checks(timeout + 1s);
    EXPECT_THAT(process.lifetime, Optional(AllOf(Ge(timeout), Le(timeout + 200ms))));
  };
  for (const Duration timeout : {1s, 2s, 4s}) expect_lifetime(timeout);
  run_checks(3s);
  EXPECT_LE(run_until_killed(ProcessKind::kWalWriter, ThreadState::kStopped), 1050ms);
  run_checks(10min);
  expect_lifetime(1s);
}

TEST_F(WatchdogTest, CpuTimeInTheKernelGetsTenTimeouts) {
  Process& process = add_process(ProcessKind::kWorker, ThreadState::kRunnable);
  process.cpu_share = process.kernel_share = 1;
  run_checks(20s);
  EXPECT_THAT(process.lifetime, Optional(AllOf(Ge(10s), Le(11s))));
}

TEST_F(WatchdogTest, AttachedProcessIsNotKilledAfterTheResizeHasStoppedWaiting) {
  Process& process = add_process(ProcessKind::kAttached, ThreadState::kStopped);
  for (const bool blocks_resize : {true, false, true, false}) {
    process.observation.has_work = blocks_resize;
    run_checks(1500ms);
  }
  EXPECT_FALSE(process.lifetime);
}

TEST_F(WatchdogTest, IdleProcessIsNotEvenSampled) {
  Process& process = add_process(ProcessKind::kAttached, ThreadState::kStopped);
  process.observation.has_work = false;
  run_checks(1min);
  EXPECT_EQ(process.sample_count, 0);
  EXPECT_FALSE(process.lifetime);
}

TEST_F(WatchdogTest, WorkThatWasSeenOnceCountsUntilTheProcessAdvances) {
  Process& process = add_process(ProcessKind::kWorker, ThreadState::kBlocked);
  run_checks(kWatchdogInterval);
  process.observation.has_work = false;
  run_checks(200ms);
  EXPECT_TRUE(watchdog.is_suspect(0));
  ++process.observation.progress_count;
  run_checks(5s);
  EXPECT_FALSE(watchdog.is_suspect(0));
  EXPECT_FALSE(process.lifetime);
}

TEST_F(WatchdogTest, HealthyProcessesSurviveASeriesOfStalls) {
  add_process(ProcessKind::kWorker, ThreadState::kBlocked).advances_when_woken = true;
  add_process(ProcessKind::kWorker, ThreadState::kRunnable).cpu_share = 0.001;
  add_process(ProcessKind::kAttached, ThreadState::kRunnable);
  add_process(ProcessKind::kWalWriter, ThreadState::kDiskWait);
  for (int count = 0; count < 100; ++count) run_until_killed(ProcessKind::kWorker);
  for (int index = 0; index < 4; ++index) EXPECT_FALSE(processes[index].lifetime) << index;
}

TEST_F(WatchdogTest, HealthyProcessesDoNotShortenTheTimeout) {
  for (int count = 0; count < 10; ++count) {
    add_process(ProcessKind::kWorker, ThreadState::kBlocked).advances_when_woken = true;
    add_process(ProcessKind::kWorker, ThreadState::kRunnable);
    run_checks(350ms);
  }
  EXPECT_GE(run_until_killed(ProcessKind::kWorker), 1s);
}

TEST_F(WatchdogTest, WaitForAKernelMemoryLockGetsTenTimeouts) {
  EXPECT_THAT(run_until_killed(ProcessKind::kWorker, ThreadState::kLockWait),
              AllOf(Ge(10s), Le(11s)));
}

TEST_F(WatchdogTest, OnlyAQueueOfPageFaultsExtendsTheTimeoutOfAttachedProcesses) {
  EXPECT_LE(run_until_killed(ProcessKind::kAttached, ThreadState::kPageFault), 2500ms);
  for (int count = 0; count < 3; ++count) {
    add_process(ProcessKind::kAttached, ThreadState::kPageFault);
  }
  EXPECT_LE(run_until_killed(ProcessKind::kWorker, ThreadState::kPageFault), 1500ms);
  EXPECT_THAT(run_until_killed(ProcessKind::kAttached, ThreadState::kPageFault),
              AllOf(Ge(19s), Le(21s)));
}

TEST_F(WatchdogTest, TwoStallsAndABarrierPauseTakeLessThanTwoSeconds) {
  const TimePoint start_time = now;
  run_until_killed(ProcessKind::kWorker);
  run_checks(500ms);
  run_until_killed(ProcessKind::kWalWriter);
  EXPECT_LE(now - start_time, 1900ms);
}

TEST_F(WatchdogTest, StallThatEndedByItselfShortensTheNextOne) {
  Process& first = add_process(ProcessKind::kWorker, ThreadState::kStopped);
  run_checks(700ms);
  first.observation = {.progress_count = 1};
  EXPECT_THAT(run_until_killed(ProcessKind::kWalWriter), AllOf(Ge(250ms), Le(700ms)));
  EXPECT_FALSE(first.lifetime);
}

TEST_F(WatchdogTest, SeriesOfKillsDoesNotKeepTheTimeoutShort) {
  std::vector<Duration> lifetimes(50);
  std::ranges::generate(lifetimes, [this] { return run_until_killed(ProcessKind::kWalWriter); });
  for (std::span rest(lifetimes); rest.size() >= 5; rest = rest.subspan(1)) {
    EXPECT_GE(*std::max_element(rest.begin(), rest.begin() + 5), 1s);
    EXPECT_LE(rest[0] + rest[1], 1400ms);
  }
}

TEST_F(WatchdogTest, BackgroundServiceNeitherCausesNorGetsAShortTimeout) {
  run_until_killed(ProcessKind::kCoordinator);
  EXPECT_GE(run_until_killed(ProcessKind::kWorker), 1s);
  EXPECT_THAT(run_until_killed(ProcessKind::kCoordinator), AllOf(Ge(1s), Le(1050ms)));
}

TEST_F(WatchdogTest, SimultaneousStallsEachGetTheWholeTimeout) {
  for (int count = 0; count < 10; ++count) add_process(ProcessKind::kWorker, ThreadState::kStopped);
  run_checks(5s);
  EXPECT_THAT(processes, Each(testing::Field(&Process::lifetime, Optional(Ge(1s)))));
}

TEST_F(WatchdogTest, PauseOfTheWatchdogRestartsEveryTimeout) {
  run_until_killed(ProcessKind::kWorker);
  const Process& process = add_process(ProcessKind::kWalWriter, ThreadState::kStopped);
  run_checks(200ms);
  now += 10s;
  run_checks(1s);
  EXPECT_FALSE(process.lifetime);
  run_checks(100ms);
  EXPECT_TRUE(process.lifetime);
}

TEST_F(WatchdogTest, StarvedWatchdogKillsLaterButStillKills) {
  const Process& process = add_process(ProcessKind::kWorker, ThreadState::kStopped);
  run_checks(1min, /*interval=*/600ms);
  EXPECT_THAT(process.lifetime, Optional(Ge(3s)));
}

TEST(RestartBackoffTest, DelayGrowsToOneSecondAndEndsWithTheFailures) {
  RestartBackoff backoff;
  const TimePoint now{1h};
  for (int count = 0; count < 3; ++count) backoff.record_failure(now);
  EXPECT_TRUE(backoff.allows_start(now));
  for (int count = 0; count < 100; ++count) backoff.record_failure(now);
  EXPECT_FALSE(backoff.allows_start(now + 1s));
  EXPECT_TRUE(backoff.allows_start(now + 1100ms));
  EXPECT_TRUE(backoff.has_crash_loop(now + 1100ms));
  backoff.record_failure(now + 10s);
  EXPECT_TRUE(backoff.allows_start(now + 10s));
}

}  // namespace
}  // namespace pagepool
