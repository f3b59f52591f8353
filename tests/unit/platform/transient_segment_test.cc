#include "platform/transient_segment.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "platform/shared_memory.h"

namespace pagepool {
namespace {

TEST(TransientSegmentTest, NextCreationRemovesTheSegmentOfAKilledCreator) {
  const int pid = ::fork();
  if (pid == 0) {
    std::ignore = create_transient_segment(kMiB, 0, [](int) {
      ::raise(SIGKILL);
      return Status();
    });
    ::_exit(1);
  }
  int wait_status = 0;
  ASSERT_EQ(::waitpid(pid, &wait_status, 0), pid);
  ASSERT_TRUE(WIFSIGNALED(wait_status));
  ASSERT_TRUE(SharedSegment::create(kMiB, PageBacking::kSmallPages));
  EXPECT_TRUE(std::ranges::none_of(list_segment_usage(), [&](const SegmentUsage& segment) {
    return segment.identity.creator_pid == pid;
  }));
}

TEST(TransientSegmentTest, PausedCreatorBlocksNobodyAndRepeatsItsCreation) {
  int attach_count = 0;
  EXPECT_TRUE(create_transient_segment(kMiB, 0, [&](int segment_id) -> Status {
    if (++attach_count == 1) PAGEPOOL_TRY(SharedSegment::create(kMiB, PageBacking::kSmallPages));
    PAGEPOOL_TRY(query_segment(segment_id));
    return {};
  }));
  EXPECT_GE(attach_count, 2);
}

TEST(TransientSegmentTest, ConcurrentCreatorsEachGetTheirOwnSegment) {
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      for (int count = 0; count < 200; ++count) {
        const Result<SharedSegment> segment = SharedSegment::create(kMiB, PageBacking::kSmallPages);
        ASSERT_TRUE(segment) << segment.error().message;
        ASSERT_EQ(std::exchange(segment->get_range()[0], std::byte{1}), std::byte{0});
      }
    });
  }
}

}  // namespace
}  // namespace pagepool
