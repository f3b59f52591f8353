#include "platform/cpu_load.h"

#include <fmt/format.h>
#include <sched.h>

#include "support/kernel_files_fixture.h"

namespace pagepool {
namespace {

using std::chrono::milliseconds;

class IdleCpuMeterTest : public KernelFilesFixture {
 protected:
  // The second CPU is in no affinity mask.
  void write_idle_ticks(int tick_count) {
    write_file("proc/stat", fmt::format("cpu  1 1 1 {0} {0}\ncpu{1} 1 1 1 {0} {0} 7\n"
                                        "cpu{2} 1 1 1 {0} {0} 7\nintr 5\n",
                                        tick_count, ::sched_getcpu(), CPU_SETSIZE));
  }
};

TEST_F(IdleCpuMeterTest, CountsIdleAndIoWaitTimeOfTheUsableCpusOnce) {
  write_idle_ticks(100);
  IdleCpuMeter meter(TimePoint(), root_.get_path());
  write_idle_ticks(102);
  EXPECT_EQ(meter.take_idle_time(TimePoint(milliseconds(50))), milliseconds(40));
  EXPECT_EQ(meter.take_idle_time(TimePoint(milliseconds(100))), milliseconds(0));
}

TEST_F(IdleCpuMeterTest, StallTimeIsThatOfSomeThreadsOrZeroWithoutKernelSupport) {
  EXPECT_EQ(read_cpu_stall_time(root_.get_path()), milliseconds(0));
  write_file("proc/pressure/cpu", "some avg10=1.50 total=7000\nfull avg10=0.00 total=2000\n");
  EXPECT_EQ(read_cpu_stall_time(root_.get_path()), milliseconds(7));
}

using DiskCompletionCpuTest = KernelFilesFixture;

TEST_F(DiskCompletionCpuTest, ThreadLeavesOnlyACpuWithMostCompletions) {
  const int cpu_index = ::sched_getcpu();
  const std::uint32_t cpu_count = count_usable_cpus();
  const auto count_remaining_cpus = [&](int completion_count) {
    std::vector<int> counts(cpu_index + 3);
    counts[cpu_index] = completion_count;
    counts[cpu_index + 1] = counts[cpu_index + 2] = 5;
    write_file("proc/softirqs",
               fmt::format(" CPU0\n BLOCK: {}\n IRQ_POLL: 99\n", fmt::join(counts, " ")));
    const ScopedDiskCpuExclusion exclusion(root_.get_path());
    return count_usable_cpus();
  };
  EXPECT_EQ(count_remaining_cpus(10), cpu_count);
  EXPECT_EQ(count_remaining_cpus(11), std::max(cpu_count - 1, 1U));
  EXPECT_EQ(count_usable_cpus(), cpu_count);
}

TEST_F(IdleCpuMeterTest, ThrottledPartOfAnAncestorsPeriodIsNotIdle) {
  write_file("proc/self/cgroup", "0::/parent/child\n");
  write_file("proc/self/mountinfo", "30 1 0:2 / /cgroup rw - cgroup2 cgroup2 rw\n");
  write_file("cgroup/parent/child/cpu.max", "max 100000\n");
  write_file("cgroup/parent/cpu.max", "200000 100000\n");
  IdleCpuMeter meter(TimePoint(), root_.get_path());
  EXPECT_LE(meter.get_cpu_count(), 2);
  write_file("cgroup/parent/cpu.stat", "usage_usec 200000\n");
  for (const auto& [time_ms, expected_ms] : {std::pair(25, 0), {100, 0}, {110, 20}}) {
    write_idle_ticks(time_ms);
    EXPECT_EQ(meter.take_idle_time(TimePoint(milliseconds(time_ms))), milliseconds(expected_ms));
  }
}

TEST_F(IdleCpuMeterTest, ChangedQuotaAppliesFromTheNextSample) {
  write_file("proc/self/cgroup", "0::/child\n");
  write_file("proc/self/mountinfo", "30 1 0:2 / /cgroup rw - cgroup2 cgroup2 rw\n");
  IdleCpuMeter meter(TimePoint(), root_.get_path());
  write_file("cgroup/child/cpu.stat", "usage_usec 9000000\n");
  int time_ms = 0;
  for (const auto& [quota, expected_ms] : {std::pair("50000 100000\n", 2000),
                                           {"20000 100000\n", 50},
                                           {"max 100000\n", 20},
                                           {"max 100000\n", 2000}}) {
    write_file("cgroup/child/cpu.max", quota);
    time_ms += 100;
    write_idle_ticks(time_ms);
    EXPECT_EQ(meter.take_idle_time(TimePoint(milliseconds(time_ms))), milliseconds(expected_ms));
  }
}

TEST_F(IdleCpuMeterTest, Version1QuotaLimitsTheIdleTime) {
  write_file("proc/self/cgroup", "4:cpu,cpuacct:/child\n");
  write_file("proc/self/mountinfo", "31 1 0:3 / /cpu rw - cgroup cgroup rw,cpu,cpuacct\n");
  write_file("cpu/cpu.cfs_quota_us", "-1\n");
  write_file("cpu/child/cpu.cfs_quota_us", "50000\n");
  write_file("cpu/child/cpu.cfs_period_us", "100000\n");
  IdleCpuMeter meter(TimePoint(), root_.get_path());
  write_file("cpu/child/cpuacct.usage", "400000000\n");
  write_idle_ticks(30);
  EXPECT_EQ(meter.take_idle_time(TimePoint(milliseconds(1000))), milliseconds(100));
}

}  // namespace
}  // namespace pagepool
