#include "wal/log_appender.h"

#include <gtest/gtest.h>

#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;

// Completes every request at the next reap_completions().
class InstantEngine final : public IoEngine {
 public:
  void submit_requests() override {
    if (is_stuck) queued_requests_.clear();
    for (const IoRequest& request : std::exchange(queued_requests_, {}))
      add_local_completion({request.tag, static_cast<std::int64_t>(request.buffer.size())});
  }
  void reap_completions(std::vector<IoCompletion>& completions) override {
    take_local_completions(completions);
  }
  [[nodiscard]] int get_descriptor() const override { return -1; }

  bool is_stuck = false;  // Requests that are submitted meanwhile never complete.
};

class LogAppenderTest : public PoolFixture {
 protected:
  void SetUp() override {
    create_pool(1);
    auto engine = std::make_unique<InstantEngine>();
    engine_ = engine.get();
    witness_.emplace(shared_, waker_, HostWitness(), std::nullopt);
    appender_.emplace(shared_, File::open_path("/dev/zero", O_RDONLY).value(), std::move(engine),
                      *witness_);
    appender_->process_completions(now_);
  }

  // Starts all the partial batches that it accepts, completes them, and returns their number.
  std::uint32_t write_partial_batches(Duration latency) {
    std::uint32_t batch_count = 0;
    for (; appender_->accepts_partial_batch(now_); ++batch_count, ++next_lsn_) {
      const auto batch = std::make_shared<BufferedBatch>();
      batch->header.lsn = next_lsn_;
      batch->header.next_lsn = next_lsn_ + 1;
      appender_->append_batch(batch);
    }
    appender_->submit_writes(now_);
    appender_->process_completions(now_ += latency);
    return batch_count;
  }

  InstantEngine* engine_ = nullptr;
  Waker waker_{shared_, ServiceDescriptors{}};
  std::optional<WitnessWriter> witness_;
  std::optional<LogAppender> appender_;
  Lsn next_lsn_ = 1 << 20;
  TimePoint now_;
};

TEST_F(LogAppenderTest, OnlySlowWritesOverlapWithASecondPartialBatch) {
  using Case = std::pair<Duration, std::uint32_t>;
  for (const auto& [latency, expected_count] : {Case{200us, 1}, {1ms, 2}, {50ms, 2}, {200us, 1}}) {
    for (int count = 0; count < 64; ++count) write_partial_batches(latency);
    EXPECT_EQ(write_partial_batches(latency), expected_count) << latency.count();
  }
}

TEST_F(LogAppenderTest, SyncBesideAnUnfinishedOneNeedsAReadBack) {
  engine_->is_stuck = true;
  ASSERT_EQ(write_partial_batches(kIoReissueDelay), 1);
  engine_->is_stuck = false;
  for (const bool is_read_back : {false, true}) {
    appender_->submit_writes(now_);
    appender_->process_completions(now_);
    EXPECT_EQ(appender_->get_durable_lsn() == next_lsn_, is_read_back);
  }
}

}  // namespace
}  // namespace pagepool
