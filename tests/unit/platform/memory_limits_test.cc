#include "platform/memory_limits.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/units.h"
#include "support/kernel_files_fixture.h"

namespace pagepool {
namespace {

class MemoryLimitsTest : public KernelFilesFixture {
 protected:
  MemoryLimitsTest() { write_file("proc/meminfo", "MemTotal: 9 kB\nMemAvailable:    8192 kB\n"); }

  MemoryLimits read_limits() { return read_memory_limits(root_.get_path()).value(); }
};

TEST_F(MemoryLimitsTest, HostWithoutCgroupsHasOnlyItsAvailableMemory) {
  const MemoryLimits limits = read_limits();
  EXPECT_EQ(limits.get_available_bytes(), 8 * kMiB);
  EXPECT_EQ(limits.cgroup_available_bytes, std::nullopt);
  EXPECT_EQ(limits.pressure_percent, std::nullopt);
  EXPECT_EQ(limits.hugetlb_available_bytes, 0);
}

TEST_F(MemoryLimitsTest, Version2TakesTheTightestAncestorAndIgnoresThePageCache) {
  write_file("proc/self/cgroup", "0::/parent/child\n");
  write_file("proc/self/mountinfo", "30 1 0:2 / /cgroup rw shared:4 - cgroup2 cgroup2 rw\n");
  write_file("proc/pressure/memory", "some avg10=1.50 avg60=0.00\n");
  write_file("cgroup/parent/child/memory.max", "max\n");
  write_file("cgroup/parent/child/memory.high", "5000\n");
  write_file("cgroup/parent/memory.max", "1000\n");
  write_file("cgroup/parent/memory.current", "900\n");
  write_file("cgroup/parent/memory.stat", "shmem 500\ninactive_file 200\nactive_file 30\n");
  write_file("cgroup/parent/memory.pressure", "some avg10=12.25 avg60=0.00\n");
  EXPECT_EQ(read_limits().get_available_bytes(), 330);
  EXPECT_EQ(read_limits().pressure_percent, 12.25);
}

TEST_F(MemoryLimitsTest, ScopesAreTheHostAndEachCgroupWithALimit) {
  write_file("proc/meminfo",
             "MemTotal: 9 kB\nMemFree: 2 kB\nMemAvailable: 5 kB\nAnonPages: 3 kB\n");
  write_file("proc/vmstat", "pgfault 99\npgmajfault 21\n");
  write_file("proc/pressure/memory", "some avg10=0.00 total=7\nfull avg10=0.00 total=6\n");
  write_file("proc/self/cgroup", "0::/parent/child\n");
  write_file("proc/self/mountinfo", "30 1 0:2 / /cgroup rw - cgroup2 cgroup2 rw\n");
  write_file("cgroup/parent/memory.max", "1000\n");
  write_file("cgroup/parent/memory.current", "900\n");
  write_file("cgroup/parent/memory.stat",
             "anon 40\nanon_thp 1\nactive_file 30\nslab_reclaimable 5\npgmajfault 8\n");
  write_file("cgroup/parent/memory.pressure", "some avg10=1.00 total=3000\n");
  using std::chrono::microseconds;
  EXPECT_THAT(read_limits().scopes,
              testing::ElementsAre(
                  testing::FieldsAre(9 * kKiB, 5 * kKiB, 2 * kKiB, 3 * kKiB, microseconds(7), 21),
                  testing::FieldsAre(1000, 135, 100, 40, microseconds(3000), 8)));
}

TEST_F(MemoryLimitsTest, Version1CountsKernelMemoryThatMustBeCaches) {
  write_file("proc/meminfo",
             "MemAvailable: 99 kB\nSReclaimable: 50 kB\nSUnreclaim: 2 kB\nPageTables: 1 kB\n");
  write_file("proc/self/cgroup", "4:memory:/\n");
  write_file("proc/self/mountinfo", "31 1 0:3 / /memory rw - cgroup cgroup rw,memory\n");
  write_file("memory/memory.limit_in_bytes", "20480\n");
  write_file("memory/memory.usage_in_bytes", "20480\n");
  write_file("memory/memory.kmem.usage_in_bytes", "10240\n");
  EXPECT_EQ(read_limits().cgroup_available_bytes, 7 * kKiB);
}

TEST_F(MemoryLimitsTest, Version1InAContainerIsMountedAtItsOwnCgroup) {
  write_file("proc/self/cgroup", "4:cpu,memory:/docker/a:b\n0::/\n");
  write_file("proc/self/mountinfo",
             "30 1 0:2 / /unified rw - cgroup2 cgroup2 rw\n"
             "31 1 0:3 /docker/a:b /memory rw - cgroup cgroup rw,cpu,memory\n");
  write_file("memory/memory.limit_in_bytes", "1000\n");
  write_file("memory/memory.usage_in_bytes", "700\n");
  write_file("memory/memory.stat", "inactive_file 1\ntotal_inactive_file 100\n");
  EXPECT_EQ(read_limits().cgroup_available_bytes, 400);
  write_file("memory/memory.limit_in_bytes", "9223372036854771712\n");
  EXPECT_EQ(read_limits().cgroup_available_bytes, std::nullopt);
}

TEST_F(MemoryLimitsTest, MountFromOutsideTheCgroupNamespaceIsSearchedForThisProcess) {
  write_file("proc/self/mountinfo",
             "29 1 0:2 /../other /sibling rw - cgroup2 cgroup2 rw\n"
             "30 1 0:2 /../.. /cgroup rw - cgroup2 cgroup2 rw\n");
  write_file("cgroup/slice/other/child/cgroup.procs", fmt::format("1{}\n", ::getpid()));
  write_file("cgroup/slice/other/memory.max", "10\n");
  write_file("cgroup/slice/own/child/cgroup.procs", fmt::format("0\n{}\n", ::getpid()));
  write_file("cgroup/slice/memory.max", "1000\n");
  for (const std::string path : {"/child", "/../own/child"}) {
    write_file("proc/self/cgroup", "0::" + path + "\n");
    EXPECT_EQ(read_limits().cgroup_available_bytes, 1000) << path;
    EXPECT_FALSE(read_limits().is_cgroup_hidden) << path;
  }
  write_file("proc/self/cgroup", "0::/../../../outside\n");
  EXPECT_TRUE(read_limits().is_cgroup_hidden);
}

TEST_F(MemoryLimitsTest, Version1ReportsTheLimitOfAnAncestorOutsideTheMount) {
  write_file("proc/self/cgroup", "4:memory:/\n");
  write_file("proc/self/mountinfo", "31 1 0:3 / /memory rw - cgroup cgroup rw,memory\n");
  write_file("memory/memory.limit_in_bytes", "9223372036854771712\n");
  write_file("memory/memory.usage_in_bytes", "700\n");
  write_file("memory/memory.stat", "hierarchical_memory_limit 1000\n");
  EXPECT_EQ(read_limits().cgroup_available_bytes, 300);
}

TEST_F(MemoryLimitsTest, HugetlbCountsFreeAndSurplusPagesWithinTheCgroupLimit) {
  const std::string directory = "sys/kernel/mm/hugepages/hugepages-2048kB/";
  write_file(directory + "free_hugepages", "5\n");
  write_file(directory + "resv_hugepages", "1\n");
  write_file(directory + "nr_overcommit_hugepages", "10\n");
  write_file(directory + "surplus_hugepages", "4\n");
  EXPECT_EQ(read_limits().hugetlb_free_bytes, 8 * kMiB);
  EXPECT_EQ(read_limits().hugetlb_available_bytes, 20 * kMiB);
  write_file("proc/self/cgroup", "0::/\n");
  write_file("proc/self/mountinfo", "30 1 0:2 / /cgroup rw - cgroup2 cgroup2 rw\n");
  write_file("cgroup/hugetlb.2MB.max", "6291456\n");
  write_file("cgroup/hugetlb.2MB.current", "2097152\n");
  EXPECT_EQ(read_limits().hugetlb_available_bytes, 4 * kMiB);
}

TEST_F(MemoryLimitsTest, MountsAreParsedAgainOnlyAfterAMoveToAnotherCgroup) {
  write_file("proc/self/cgroup", "0::/first\n");
  write_file("proc/self/mountinfo", "30 1 0:2 / /old rw - cgroup2 cgroup2 rw\n");
  write_file("old/first/memory.max", "1000\n");
  EXPECT_EQ(read_limits().cgroup_available_bytes, 1000);
  write_file("proc/self/mountinfo", "30 1 0:2 / /new rw - cgroup2 cgroup2 rw\n");
  write_file("old/first/memory.max", "2000\n");
  EXPECT_EQ(read_limits().cgroup_available_bytes, 2000);
  write_file("proc/self/cgroup", "0::/second\n");
  write_file("new/second/memory.max", "3000\n");
  EXPECT_EQ(read_limits().cgroup_available_bytes, 3000);
}

// Nodes 0, 1, 2 and 5 each have 2 MiB available and one free hugetlb page.
class NumaLimitsTest : public MemoryLimitsTest {
 protected:
  NumaLimitsTest() {
    write_file("sys/devices/system/node/has_memory", "0-2,5\n");
    write_file("sys/kernel/mm/hugepages/hugepages-2048kB/free_hugepages", "4\n");
    for (const int node : {0, 1, 2, 5}) {
      const std::string directory = fmt::format("sys/devices/system/node/node{}/", node);
      write_file(directory + "meminfo",
                 fmt::format("Node {0} MemTotal: 9000 kB\nNode {0} MemFree:   1024 kB\n"
                             "Node {0} Active(file): 512 kB\nNode {0} Inactive(file): 384 kB\n"
                             "Node {0} Shmem: 700 kB\nNode {0} KReclaimable: 128 kB\n",
                             node));
      write_file(directory + "hugepages/hugepages-2048kB/free_hugepages", "1\n");
    }
  }

  MemoryLimits read_restricted_limits(const std::string& cpuset_nodes, const std::string& policy) {
    write_file("proc/self/status", "Mems_allowed:\tff\nMems_allowed_list:\t" + cpuset_nodes + "\n");
    write_file("proc/self/numa_maps", "55d0c0a00000 " + policy + " file=/bind:2 N0=1\n");
    return read_limits();
  }
};

TEST_F(NumaLimitsTest, CpusetExcludesTheMemoryAndHugetlbPagesOfOtherNodes) {
  EXPECT_EQ(read_restricted_limits("0-2,5", "default").get_available_bytes(), 8 * kMiB);
  const MemoryLimits limits = read_restricted_limits("1,5", "default");
  EXPECT_EQ(limits.excluded_numa_nodes, (std::vector<std::uint32_t>{0, 2}));
  EXPECT_EQ(limits.get_available_bytes(), 4 * kMiB);
  EXPECT_EQ(limits.hugetlb_available_bytes, 4 * kMiB);
}

TEST_F(NumaLimitsTest, OnlyABindPolicyExcludesNodes) {
  EXPECT_EQ(read_restricted_limits("0-2,5", "bind:0-2").get_available_bytes(), 6 * kMiB);
  EXPECT_EQ(read_restricted_limits("0-1", "bind=static:1,5").get_available_bytes(), 2 * kMiB);
  for (const char* policy : {"interleave:0-1", "prefer:1", "prefer (many):0-1", "local"}) {
    EXPECT_EQ(read_restricted_limits("0-2,5", policy).get_available_bytes(), 8 * kMiB) << policy;
  }
}

}  // namespace
}  // namespace pagepool
