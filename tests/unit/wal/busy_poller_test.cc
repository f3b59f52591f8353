#include "wal/busy_poller.h"

#include <fmt/format.h>
#include <sched.h>

#include "platform/wait.h"
#include "support/kernel_files_fixture.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;

class BusyPollerTest : public KernelFilesFixture {
 protected:
  void SetUp() override { poller_.emplace(now_, root_.get_path()); }

  // Lets one second pass in which `idle_percent` of one CPU are idle.
  void pass_second(int idle_percent) {
    idle_tick_count_ += idle_percent;
    write_file("proc/stat", fmt::format("cpu{} 1 1 1 {} 0\n", ::sched_getcpu(), idle_tick_count_));
    poller_->sample_idle_cpus(now_ += 1s);
  }

  bool poll_events(Duration timeout) {
    return poller_->poll_events(ticket_, event_.get(), timeout);
  }

  std::optional<BusyPoller> poller_;
  TimePoint now_;
  int idle_tick_count_ = 0;
  Waiter waiter_{};
  WaitTicket ticket_{waiter_};
  FileDescriptor event_ = create_wake_event().value();
};

TEST_F(BusyPollerTest, PollEndsAtATimeoutACompletionOrAWake) {
  pass_second(800);
  EXPECT_FALSE(poll_events(1ms));
  signal_wake_descriptor(event_.get());
  EXPECT_TRUE(poll_events(1h));
  drain_wake_descriptor(event_.get());
  waiter_.wake_count.fetch_add(1);
  EXPECT_TRUE(poll_events(1h));
}

TEST_F(BusyPollerTest, PollsOnlyBesideIdleCpusAndCountsItsOwn) {
  signal_wake_descriptor(event_.get());
  using Case = std::pair<int, bool>;
  for (const auto& [idle_percent, should_poll] :
       {Case{200, false}, {300, true}, {200, true}, {100, false}, {200, false}}) {
    pass_second(idle_percent);
    EXPECT_EQ(poll_events(1h), should_poll) << idle_percent;
  }
}

}  // namespace
}  // namespace pagepool
