// The controller beside models of disks and of clients that read one page at a time.

#include "access/disk_shares.h"

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <random>

#include "wal/disk_share_controller.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kPageCost = kReadOperationCost + 2;
constexpr Duration kStep = 100us;

struct ModelDisk {
  // Returns when a read that arrives at `now` ends.
  TimePoint add_read(TimePoint now) {
    if (period == Duration()) {
      idle_time = std::max(idle_time, now) + from_seconds(1 / rate);
      return idle_time + latency;
    }
    if (now >= idle_time + period) {
      idle_time = now - now.time_since_epoch() % period;
      used_count = 0;
    }
    if (++used_count > rate * to_seconds(period)) {
      idle_time += period;
      used_count = 1;
    }
    return std::max(idle_time, now) + latency;
  }

  double rate;
  Duration period{};  // Unless 0, the disk serves the reads of each such period at its start.
  Duration latency = 200us;
  TimePoint idle_time{};
  double used_count = 0;
};

struct ModelClients {
  [[nodiscard]] Duration get_p99() {
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100);
  }

  FlowIndex flow;
  int idle_count;
  double rate = 0;                    // Of an open loop, or 0.
  std::deque<TimePoint> due_times{};  // Of the requests that wait for an idle client.
  std::vector<Duration> latencies{};
};

class DiskSharesTest : public testing::TestWithParam<Duration> {
 protected:
  struct Read {
    ModelClients* clients;
    TimePoint due_time;
    TimePoint start_time{};
  };

  ModelClients& add_clients(VolumeId volume_id, TrafficClass traffic_class, int count,
                            double rate = 0) {
    return clients_.emplace_back(
        ModelClients{get_flow_index(volume_id, traffic_class), count, rate});
  }

  void run_for(Duration duration) {
    for (ModelClients& clients : clients_) clients.latencies.clear();
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      for (ModelClients& clients : clients_) send_requests(clients);
      advance_reads();
      if ((now_ + kStep).time_since_epoch() % 100ms != 30ms) continue;
      controller_.measure_flows(now_);
      std::optional<Duration> delay;
      if (ended_count_ != 0) delay = std::exchange(total_delay_, {}) / ended_count_;
      ended_count_ = 0;
      controller_.update_shares(delay, is_enabled_ && clients_.size() > 1);
    }
  }

  void send_requests(ModelClients& clients) {
    const int new_count =
        clients.rate == 0 ? clients.idle_count
                          : std::poisson_distribution(clients.rate * to_seconds(kStep))(generator_);
    clients.due_times.insert(clients.due_times.end(), new_count, now_);
    for (; clients.idle_count != 0 && !clients.due_times.empty(); --clients.idle_count) {
      delayed_reads_.emplace(shares_.reserve_start_time(clients.flow, kPageCost, now_),
                             Read{&clients, clients.due_times.front()});
      clients.due_times.pop_front();
    }
  }

  void advance_reads() {
    while (!delayed_reads_.empty() && delayed_reads_.begin()->first <= now_) {
      Read read = delayed_reads_.extract(delayed_reads_.begin()).mapped();
      read.start_time = now_;
      started_reads_.emplace(disk_.add_read(now_), read);
    }
    while (!started_reads_.empty() && started_reads_.begin()->first <= now_) {
      const Read read = started_reads_.extract(started_reads_.begin()).mapped();
      shares_.record_completion(read.clients->flow, kPageCost);
      read.clients->latencies.push_back(now_ - read.due_time);
      ++read.clients->idle_count;
      total_delay_ += now_ - read.start_time;
      ++ended_count_;
    }
  }

  ModelDisk disk_{.rate = 3000, .period = GetParam()};
  TimePoint now_ = TimePoint() + 1h;
  std::unique_ptr<DiskShareState> state_ = std::make_unique<DiskShareState>();
  DiskShares shares_{*state_};
  DiskShareController controller_{*state_, DiskCapacity(4, 2ms), now_};
  bool is_enabled_ = true;
  std::deque<ModelClients> clients_;
  std::multimap<TimePoint, Read> delayed_reads_;
  std::multimap<TimePoint, Read> started_reads_;
  Duration total_delay_{};
  std::int64_t ended_count_ = 0;
  std::mt19937 generator_{1};
};

TEST_P(DiskSharesTest, LightClientKeepsItsLatencyAndTheOthersGetTheRest) {
  ModelClients& light = add_clients(1, TrafficClass::kNormal, 50, 500);
  run_for(2s);
  ModelClients& heavy = add_clients(2, TrafficClass::kNormal, 100);
  run_for(15s);
  run_for(60s);
  // A periodic limit shows each excess as a pause of the whole disk.
  EXPECT_LT(light.get_p99(), GetParam() == Duration() ? 10ms : 20ms);
  EXPECT_GT(heavy.latencies.size(), 0.8 * 2500 * 60);

  is_enabled_ = false;
  run_for(5s);
  EXPECT_GT(light.get_p99(), 30ms);
}

TEST_P(DiskSharesTest, SaturatingFlowsGetRatesByClassAndNotByClientCount) {
  add_clients(1, TrafficClass::kNormal, 1, 100);
  run_for(1s);
  const ModelClients& few = add_clients(2, TrafficClass::kNormal, 20);
  const ModelClients& many = add_clients(3, TrafficClass::kNormal, 500);
  const ModelClients& bulk = add_clients(2, TrafficClass::kBulk, 50);
  const ModelClients& background = add_clients(2, TrafficClass::kBackground, 10);
  run_for(5s);
  run_for(20s);
  const auto get_ratio = [&](const ModelClients& clients) {
    return static_cast<double>(many.latencies.size()) /
           static_cast<double>(clients.latencies.size());
  };
  EXPECT_NEAR(get_ratio(few), 1, 0.1);
  EXPECT_NEAR(get_ratio(bulk), 8, 1);
  EXPECT_NEAR(get_ratio(background), 32, 4);
}

TEST_P(DiskSharesTest, BackgroundFlowGetsTheCapacityThatOthersLeave) {
  add_clients(1, TrafficClass::kNormal, 50, 300);
  run_for(1s);
  const ModelClients& background = add_clients(1, TrafficClass::kBackground, 100);
  run_for(20s);
  EXPECT_GT(background.latencies.size(), 0.8 * 2700 * 20);
}

TEST_P(DiskSharesTest, PacingEndsWhenTheDiskBecomesFaster) {
  add_clients(1, TrafficClass::kNormal, 50, 500);
  add_clients(2, TrafficClass::kNormal, 100, 4000);
  run_for(30s);
  ASSERT_TRUE(shares_.is_pacing());
  disk_.rate *= 10;
  run_for(40s);
  EXPECT_FALSE(shares_.is_pacing());
}

TEST_P(DiskSharesTest, StallDoesNotLimitTheRateAfterIt) {
  disk_ = {.rate = 20'000};
  add_clients(1, TrafficClass::kNormal, 50, 100);
  ModelClients& busy = add_clients(2, TrafficClass::kNormal, 100, 5000);
  run_for(3s);
  disk_.rate = 500;
  run_for(1s);
  disk_.rate = 20'000;
  run_for(1s);
  run_for(3s);
  EXPECT_LT(busy.get_p99(), 5ms);
}

TEST_P(DiskSharesTest, LatencyThatIsNoQueueCausesOnlyAShortBacklog) {
  disk_ = {.rate = 20'000};
  add_clients(1, TrafficClass::kNormal, 50, 100);
  ModelClients& busy = add_clients(2, TrafficClass::kNormal, 500, 5000);
  for (int period = 0; period < 60; ++period) {
    disk_.latency = generator_() % 2 == 0 ? 200us : 8ms;
    run_for(100ms * (1 + generator_() % 20));
    ASSERT_LT(busy.get_p99(), 300ms) << "period=" << period;
  }
}

INSTANTIATE_TEST_SUITE_P(SmoothAndPeriodicLimits, DiskSharesTest,
                         testing::Values(Duration(), Duration(100ms)));

}  // namespace
}  // namespace pagepool
