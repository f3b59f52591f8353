#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "access/page_fetcher.h"
#include "support/pool_fixture.h"
#include "wal/disk_queue_controller.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;

class DiskQueueTest : public PoolFixture {
 protected:
  static constexpr std::uint32_t kLimit = 4;

  void SetUp() override {
    config_.min_read_limit = config_.max_read_limit = kLimit;
    create_pool(1);
    constexpr ReadTicket kFirstTicket = UINT32_MAX - 2;  // Each test crosses the wrap-around.
    DiskQueueState& state = shared_.header->disk_queue;
    state.next_ticket.store(kFirstTicket);
    state.release_counts.store(std::uint64_t{kFirstTicket} << 32);
    state.window.store({kFirstTicket, kFirstTicket});
    queue_.emplace(shared_);
    controller_.emplace(shared_, waker_, now_);
  }

  DiskTicket take_ticket() { return queue_->take_ticket(); }

  std::deque<DiskTicket> take_tickets(std::uint32_t count) {
    std::deque<DiskTicket> tickets;
    while (tickets.size() < count) tickets.push_back(take_ticket());
    return tickets;
  }

  bool poll_ticket(DiskTicket ticket) {
    return queue_->poll_ticket(ticket, participant_->get_slot_index());
  }

  std::size_t count_admitted(const std::deque<DiskTicket>& tickets) {
    return std::ranges::count_if(tickets,
                                 [this](DiskTicket ticket) { return poll_ticket(ticket); });
  }

  void run_controller(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) controller_->run_step(now_ += 1ms);
  }

  std::uint32_t get_wake_count() { return participant_->get_slot().waiter.wake_count.load(); }

  Waker waker_{shared_, {-1, -1, -1}};
  std::optional<DiskQueue> queue_;
  std::optional<DiskQueueController> controller_;
  TimePoint now_;
};

TEST_F(DiskQueueTest, ReleaseAdmitsAndWakesOnlyTheOldestWaiter) {
  const std::deque<DiskTicket> tickets = take_tickets(kLimit + 2);
  ASSERT_EQ(count_admitted(tickets), kLimit);
  EXPECT_TRUE(queue_->is_congested());
  queue_->release_ticket(tickets[2]);
  EXPECT_EQ(get_wake_count(), 1);
  EXPECT_TRUE(poll_ticket(tickets[kLimit]));
  EXPECT_FALSE(poll_ticket(tickets[kLimit + 1]));
}

TEST_F(DiskQueueTest, WarmUpWaitsForAdmissionAndACheckpointDoesNot) {
  take_tickets(kLimit);
  const auto slot_index = reserve_slot(shared_, Role::kCheckpointer, ::getpid(), -1);
  const PageFiles files;
  PageFetcher fetcher(shared_, shared_.slots[slot_index.value()], files);
  fetcher.prefetch_page({kVolumeId, 1}, {.lsn = kFirstLsn}, ReadMode::kMaintenance);
  EXPECT_EQ(fetcher.count_requested_reads(), 1);
  EXPECT_FALSE(fetcher.awaits_admission());
  fetcher.prefetch_page({kVolumeId, 3}, {.lsn = kFirstLsn}, ReadMode::kCached);
  EXPECT_TRUE(fetcher.awaits_admission());
}

TEST_F(DiskQueueTest, WaitingTicketsOfAnEndedProcessNeedNotExpire) {
  const std::deque<DiskTicket> old_tickets = take_tickets(kLimit + 32);
  ASSERT_EQ(count_admitted(old_tickets), kLimit);
  participant_->get_slot().incarnation.fetch_add(1);
  const std::deque<DiskTicket> new_tickets = take_tickets(2);
  ASSERT_EQ(count_admitted(new_tickets), 0);
  queue_->release_ticket(old_tickets[0]);
  run_controller(1ms);
  EXPECT_EQ(count_admitted(new_tickets), 1);
}

TEST_F(DiskQueueTest, UnreleasedTicketsExpireAndTheirLateReleaseAdmitsNobody) {
  const std::deque<DiskTicket> held_tickets = take_tickets(kLimit);
  const std::deque<DiskTicket> waiting_tickets = take_tickets(3 * kLimit);
  ASSERT_EQ(count_admitted(waiting_tickets), 0);
  run_controller(60ms);
  EXPECT_EQ(get_wake_count(), kLimit);
  for (const DiskTicket ticket : held_tickets) queue_->release_ticket(ticket);
  EXPECT_EQ(count_admitted(waiting_tickets), kLimit);
}

TEST_F(DiskQueueTest, TimedOutTicketsDoNotDelayLaterOnes) {
  queue_->abandon_ticket(take_tickets(100 * kLimit).back());
  const std::deque<DiskTicket> waiting_tickets = take_tickets(2 * kLimit);
  run_controller(10ms);
  EXPECT_EQ(count_admitted(waiting_tickets), kLimit);
}

TEST_F(DiskQueueTest, TicketTimesOutOnlyAfterTheDiskHasStoppedCompletingReads) {
  const TimePoint take_time = now_;
  std::deque<DiskTicket> tickets = take_tickets(4000);
  for (; tickets.size() > 1000; tickets.pop_front()) {
    queue_->release_ticket(tickets.front());
    run_controller(1ms);
    ASSERT_GT(queue_->get_admission_deadline(take_time), now_ + 400ms);
  }
  run_controller(560ms);
  EXPECT_LE(queue_->get_admission_deadline(take_time), now_);
}

TEST_F(DiskQueueTest, TicketBeyondTheWaitingSlotsDoesNotReplaceAnEarlierWaiter) {
  const std::deque<DiskTicket> tickets = take_tickets(kLimit + kWaitingSlotCount + 1);
  ASSERT_FALSE(poll_ticket(tickets[kLimit]));
  ASSERT_FALSE(queue_->poll_ticket(tickets.back(), participant_->get_slot_index() + 1));
  queue_->release_ticket(tickets[0]);
  EXPECT_EQ(get_wake_count(), 1);
}

TEST_F(DiskQueueTest, ExpiredReadsAreNoLoadButSuggestAStallUntilAReadEnds) {
  take_tickets(kLimit);
  run_controller(1s);
  EXPECT_EQ(queue_->count_reads(), 0);
  EXPECT_FALSE(queue_->is_congested());
  EXPECT_TRUE(queue_->may_be_stalled());
  queue_->release_ticket(take_ticket());
  run_controller(60ms);
  EXPECT_FALSE(queue_->may_be_stalled());
}

TEST_F(DiskQueueTest, LimitIsExactAfterHoldersAndControllersHaveDiedOrStopped) {
  std::mt19937 generator(1);
  std::deque<DiskTicket> waiting_tickets = take_tickets(20);
  std::multimap<TimePoint, DiskTicket> held_tickets;  // By the time of their release.
  std::uint32_t started_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    for (; poll_ticket(waiting_tickets.front()); waiting_tickets.pop_front(), ++started_count) {
      constexpr std::array<Duration, 3> kFaultDurations = {45ms, 2s, 1h};
      const bool has_fault = step < 19'000 && generator() % 50 == 0;
      held_tickets.emplace(now_ + (has_fault ? kFaultDurations[generator() % 3] : 1ms),
                           waiting_tickets.front());
      waiting_tickets.push_back(take_ticket());
    }
    if (step < 19'000 && generator() % 500 == 0) controller_.emplace(shared_, waker_, now_);
    run_controller(1ms);
    for (; !held_tickets.empty() && held_tickets.begin()->first <= now_;
         held_tickets.erase(held_tickets.begin())) {
      queue_->release_ticket(held_tickets.begin()->second);
    }
  }
  EXPECT_EQ(count_admitted(waiting_tickets), kLimit);
  // 49 reads of 1 ms and one expiry after at most 60 ms.
  EXPECT_GE(started_count, kLimit * 20'000 * 50 / 109);
}

// Returns the limits of the steady state in ascending order, while there are 1,000 reads and a log
// write takes `base_latency` plus `latency_per_read` for each admitted read.
std::vector<std::uint32_t> list_limits(ReadLimit& limit, Duration base_latency,
                                       Duration latency_per_read) {
  std::vector<std::uint32_t> limits;
  for (int step = 0; step < 2000; ++step) {
    limit.update_limit(1000, base_latency + std::min(limit.get_limit(), 1000U) * latency_per_read,
                       std::nullopt);
    if (step >= 1000) limits.push_back(limit.get_limit());
  }
  std::ranges::sort(limits);
  return limits;
}

TEST(ReadLimitTest, NeverThrottlesAFastDisk) {
  ReadLimit limit(32, 65536);
  EXPECT_GE(list_limits(limit, 50us, 2us).front(), 1000);
}

TEST(ReadLimitTest, BoundsTheDelayOfReadsWhileTheLogIsIdle) {
  ReadLimit limit(32, 65536);
  for (int step = 0; step < 100; ++step)
    limit.update_limit(1000, std::nullopt, limit.get_limit() * 10us);
  EXPECT_THAT(limit.get_limit(), testing::AllOf(testing::Ge(100), testing::Le(300)));
}

TEST(ReadLimitTest, LogIsSlowDuringASlowPeriodWithoutReadsButNotForEver) {
  ReadLimit limit(32, 65536);
  const auto count_slow_intervals = [&](int interval_count, Duration latency) {
    int slow_count = 0;
    for (; interval_count != 0; --interval_count) {
      limit.update_limit(0, latency, std::nullopt);
      slow_count += limit.is_log_slow() ? 1 : 0;
    }
    return slow_count;
  };
  EXPECT_EQ(count_slow_intervals(6000, 1ms), 0);
  EXPECT_EQ(count_slow_intervals(2000, 15ms), 2000);
  EXPECT_EQ(limit.get_limit(), 256);
  count_slow_intervals(6000, 15ms);
  EXPECT_EQ(count_slow_intervals(100, 15ms), 0);
}

TEST(ReadLimitTest, OnlyProbesBesideASlowSeparateLogDisk) {
  ReadLimit limit(32, 65536);
  const std::vector<std::uint32_t> limits = list_limits(limit, 30ms, 0us);
  EXPECT_GE(limits[limits.size() / 2], 256);
}

TEST(ReadLimitTest, KeepsTheLogFastAlsoAfterASlowPeriod) {
  for (const Duration earlier_latency : std::array<Duration, 3>{1ms, 30ms, 10s}) {
    ReadLimit limit(32, 65536);
    list_limits(limit, earlier_latency, 0us);
    const std::vector<std::uint32_t> limits = list_limits(limit, 300us, 50us);
    EXPECT_GE(limits.front(), 48);
    EXPECT_LE(limits.back() * 50us, 12ms);
  }
}

}  // namespace
}  // namespace pagepool
