#include <gmock/gmock.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/prctl.h>

#include <filesystem>
#include <fstream>
#include <random>

#include "pool/free_frames.h"
#include "pool/pins.h"
#include "resize/kill_requests.h"
#include "sizing/memory_budget.h"
#include "unit/resize/coordinator_fixture.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

const ResizeRequest kCancellation{.is_cancellation = true};

std::string get_own_pid_text() { return fmt::format("pid {}", ::getpid()); }

TEST_F(CoordinatorTest, GrowKeepsEveryPageAndAddsCapacity) {
  start_instance(2);
  json reply = run_json_request({.size_bytes = 5 * kExtentBytes + 1});
  EXPECT_EQ(reply["outcome"], "committed");
  EXPECT_THAT(reply["message"], HasSubstr("10485761 bytes rounded down"));
  EXPECT_EQ(get_status()["last_resize"], reply);
  expect_pool(2, 5);
  for (; page_count_ < 5 * kExtentFrameCount; ++page_count_) access_page(page_count_);
  EXPECT_EQ(count_cached_pages(), page_count_);
}

TEST_F(CoordinatorTest, GrowIsRefusedIfRequiredHugePagesAreMissing) {
  start_instance(2);
  shared_.header->config.pool_backing = PageBacking::kTransparentHugePages;
  shared_.header->config.requires_huge_pages = true;
  ASSERT_EQ(::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0), 0);
  restart_instance();  // The coordinator inherits the setting.
  ASSERT_EQ(::prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0), 0);
  EXPECT_THAT(
      run_request(make_request(5)),
      AllOf(StartsWith("REFUSED reason_code=insufficient_memory"), HasSubstr("--huge-pages")));
  expect_pool(1, 2);
}

TEST_F(CoordinatorTest, ShrinkKeepsExactlyTheHottestPages) {
  start_instance(8);
  for (std::uint32_t number = 0; number < page_count_; ++number) {
    for (std::uint32_t count = 0; count < number % 8; ++count) access_page(number);
  }
  EXPECT_EQ(run_json_request(make_request(2))["outcome"], "committed");
  expect_pool(2, 2);
  for (std::uint32_t number = 0; number < page_count_; ++number) {
    ASSERT_EQ(find_frame(number).has_value(), number % 8 >= 6) << "page_number=" << number;
  }
}

TEST_F(CoordinatorTest, RefusalsDryRunsAndTheCurrentSizeChangeNothing) {
  start_instance(4);
  for (const std::uint64_t size_bytes : {kExtentBytes - 1, 65 * kExtentBytes, UINT64_MAX,
                                         ((std::uint64_t{1} << 32) + 4) * kExtentBytes}) {
    EXPECT_THAT(run_request({.size_bytes = size_bytes}),
                StartsWith("REFUSED reason_code=size_out_of_range retry_after_ms=0 cannot "));
  }
  EXPECT_THAT(run_request({.size_bytes = kExtentBytes, .expected_generation = 7}),
              StartsWith("REFUSED reason_code=generation_mismatch"));
  EXPECT_THAT(run_request({.size_bytes = kExtentBytes, .timeout = 1us}),
              StartsWith("REFUSED reason_code=timeout_too_short"));
  EXPECT_THAT(run_request(kCancellation), StartsWith("REFUSED reason_code=no_resize_in_progress"));
  json estimate = run_json_request({.is_dry_run = true, .size_bytes = kExtentBytes});
  EXPECT_EQ(estimate["outcome"], "dry_run");
  EXPECT_GT(estimate["estimated_duration_ms"], 0);
  EXPECT_EQ(run_json_request(make_request(4))["generation"], 1);
  expect_pool(1, 4);
  EXPECT_EQ(count_cached_pages(), page_count_);
  EXPECT_EQ(get_history().size(), 6);
}

TEST_F(CoordinatorTest, CancellationBetweenBarriersLeavesTheCacheWarm) {
  start_instance(4, Role::kWorker);
  for (const std::uint32_t extent_count : {1, 9}) {
    submit_request(make_request(extent_count));
    wait_for_activity("start_barrier", "wait_for_processes");
    run_step();
    wait_for_activity("switch_barrier", "wait_for_processes");
    wait_until([&] { return get_status()["resize"]["waiting_pids"] == json{::getpid()}; });
    wait_until([&] { return are_arrivals_due(shared_); });
    EXPECT_THAT(run_request(make_request(4), 1), StartsWith("BUSY reason_code=resize_in_progress"));
    EXPECT_THAT(run_request({.is_cancellation = true, .request_id = RequestId("other")}, 1),
                StartsWith("REFUSED reason_code=no_resize_in_progress"));
    EXPECT_EQ(run_json_request(kCancellation, 1)["outcome"], "rolled_back");
    EXPECT_THAT(wait_for_reply(), StartsWith("ROLLEDBACK reason_code=cancelled"));
    expect_pool(1, 4);
    EXPECT_EQ(count_cached_pages(), page_count_);
    EXPECT_FALSE(are_arrivals_due(shared_));
  }
}

TEST_F(CoordinatorTest, TimeoutNamesTheProcessThatDidNotArrive) {
  start_instance(2, Role::kWorker);
  EXPECT_THAT(run_request({.size_bytes = kExtentBytes, .timeout = 2s}),
              AllOf(StartsWith("ROLLEDBACK reason_code=timeout "), HasSubstr(get_own_pid_text())));
  expect_pool(1, 2);
}

TEST_F(CoordinatorTest, StalledProcessThatCannotBeKilledCausesARollback) {
  start_instance(2);
  participant_->begin_step();
  report_kill_denied(shared_, participant_->get_slot_index());
  EXPECT_THAT(run_request(make_request(1)),
              AllOf(StartsWith("ROLLEDBACK reason_code=kill_not_permitted"),
                    HasSubstr(get_own_pid_text())));
  EXPECT_FALSE(participant_->get_slot().blocks_resize.load());
  expect_pool(1, 2);
}

// The test's process stalls while it holds a frame of a grow, which is then cancelled.
class StalledRollbackTest : public CoordinatorTest {
 protected:
  void SetUp() override {
    start_instance(2);
    // A slow grow serves from its first extents long before its commit.
    shared_.header->config.resize_cpu_percent = 1;
    submit_request(make_request(64));
    wait_until([&] { return shared_.header->allocator.allocation_limit.load() > page_count_; });
    kill_coordinator();
    participant_->begin_step();
    holder_.emplace(*participant_);
    ASSERT_TRUE(holder_->try_access_frame(page_count_));
    frame_ = holder_->claim_frame(page_count_).value();
    *mapping_->get_frame_data(frame_.index) = kContents;
    report_kill_denied(shared_, participant_->get_slot_index());
    submit_request(kCancellation, 1);
    start_coordinator();
    ASSERT_THAT(wait_for_reply(), StartsWith("ROLLEDBACK reason_code=cancelled"));
    EXPECT_EQ(shared_.header->allocator.allocation_limit.load(), page_count_);
    EXPECT_EQ(get_status()["release_pending_bytes"], kHugePageSizeBytes);
    sleep_for(100ms);  // The memory monitor must not free the frame either.
    EXPECT_EQ(count_allocated_bytes(), 2 * kExtentBytes + kHugePageSizeBytes);
    EXPECT_FALSE(holder_->claim_frame(frame_.index + 1));
  }

  void resume_process() {
    EXPECT_EQ(shared_.descriptors[frame_.index].status.load().state, FrameState::kHeld);
    EXPECT_EQ(*mapping_->get_frame_data(frame_.index), kContents);
    holder_->free_held_frames();
    participant_->end_step();
  }

  static constexpr std::byte kContents{42};
  std::optional<FrameHolder> holder_;
  FrameReference frame_{};
};

TEST_F(StalledRollbackTest, NextGrowKeepsTheHeldFrameAndUsesTheOthers) {
  EXPECT_EQ(run_json_request(make_request(64))["outcome"], "committed");
  resume_process();
  expect_pool(2, 64);
}

TEST_F(StalledRollbackTest, NextShrinkReleasesTheRest) {
  resume_process();
  EXPECT_EQ(run_json_request(make_request(1))["outcome"], "committed");
  expect_pool(2, 1);
  EXPECT_EQ(shared_.header->mapping.usable_extent_count.load(), 1);
}

TEST_F(CoordinatorTest, StatusShowsAMappingChangeAfterTheReply) {
  start_instance(2);
  run_request(make_request(1));
  wait_until([&] { return get_status()["is_remapping"] == false; });
  const TimePoint start_time = get_time();
  run_step();
  EXPECT_TRUE(get_status()["is_remapping"] == true || get_time() - start_time >= 100ms);
}

TEST_F(CoordinatorTest, PopulatesWhatTheStartLeftOutWithoutANewGeneration) {
  config_.max_eager_extent_count = 1;
  start_instance(8);
  wait_until([&] { return shared_.header->allocator.allocation_limit.load() == page_count_; });
  expect_pool(1, 8);
  EXPECT_EQ(count_cached_pages(), kExtentFrameCount);
  EXPECT_EQ(get_history().size(), 0);
}

// A delayed rollback of a grow leaves this state if the start had populated only one extent.
TEST_F(CoordinatorTest, NeedsNoMemoryForTheExtentsThatARollbackKept) {
  if (::geteuid() != 0) GTEST_SKIP() << "a mount namespace needs root";
  start_instance(32);
  kill_coordinator();
  set_allocation_limit(shared_, kExtentFrameCount);
  {
    const ScopedStep step(*participant_);
    FrameHolder holder(*participant_);
    for (FrameIndex index = kExtentFrameCount; index < page_count_; ++index)
      ASSERT_TRUE(holder.retire_frame(index, /*target=*/std::nullopt));
  }
  const std::string path = directory_.get_path() + "/meminfo";
  std::ofstream(path) << "MemAvailable: " << add_memory_reserve(kExtentBytes) / kKiB << " kB\n";
  start_coordinator([&] {
    PAGEPOOL_CHECK(::unshare(CLONE_NEWNS) == 0 &&
                       ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0 &&
                       ::mount(path.c_str(), "/proc/meminfo", nullptr, MS_BIND, nullptr) == 0,
                   "cannot replace /proc/meminfo: errno={}", errno);
  });
  wait_until([&] { return shared_.header->allocator.allocation_limit.load() == page_count_; });
  expect_pool(1, 32);
}

TEST_F(CoordinatorTest, ProcessArrivesInItsFirstStepAfterARollback) {
  start_instance(2, Role::kWorker);
  const BarrierState& barrier = shared_.header->barrier;
  submit_request(make_request(3));
  wait_until([&] { return barrier.current.load().kind == BarrierKind::kStart; });
  run_step();
  wait_until([&] { return barrier.current.load().kind == BarrierKind::kSwitch; });
  submit_request(kCancellation, 1);
  EXPECT_THAT(wait_for_reply(), StartsWith("ROLLEDBACK"));
  run_step();
  EXPECT_EQ(participant_->get_slot().arrived_epoch.load(), barrier.current.load().epoch);
  expect_pool(1, 2);
}

TEST_F(CoordinatorTest, LongPinRefusesTheShrinkBeforeOtherPagesAreEvicted) {
  config_.pin_timeout_action = PinTimeoutAction::kRefuse;
  start_instance(4);
  get_pin(shared_, participant_->get_slot_index(), 3).store(page_count_);
  submit_request({.size_bytes = kExtentBytes, .timeout = 2s});
  wait_until([&] { return !find_frame(page_count_ - 1); });
  EXPECT_GE(count_cached_pages(), page_count_ - 1);
  EXPECT_THAT(wait_for_reply(),
              AllOf(StartsWith("REFUSED reason_code=pin_timeout"), HasSubstr(get_own_pid_text())));
  expect_pool(1, 4);
  EXPECT_EQ(count_cached_pages(), page_count_);
}

TEST_F(CoordinatorTest, LongPinGetsItsOwnerKilledAndNamedInTheOutcome) {
  config_.pin_timeout_action = PinTimeoutAction::kKill;
  start_instance(4);
  const SlotIndex slot_index = participant_->get_slot_index();
  get_pin(shared_, slot_index, 0).store(page_count_);
  submit_request({.size_bytes = kExtentBytes, .timeout = 2s});
  wait_until([&] { return take_kill_requests(shared_) == std::vector{slot_index}; });
  EXPECT_EQ(count_allocated_bytes(), 4 * kExtentBytes);
  record_kill(shared_, 4242, Role::kAttached, "pin_timeout");
  clear_pins(shared_, slot_index);
  EXPECT_EQ(json::parse(wait_for_reply())["killed_pids"], json{4242});
  expect_pool(2, 1);
  EXPECT_THAT(take_kill_requests(shared_), testing::IsEmpty());
}

TEST_F(CoordinatorTest, PinOutlivesAShrinkAndTheRollbackOfAGrow) {
  start_instance(8, Role::kWorker);
  const std::uint32_t page_number = page_count_ - 1;
  const FrameIndex index = find_frame(page_number).value();
  const std::byte* page = mapping_->get_frame_data(index);
  get_pin(shared_, participant_->get_slot_index(), 0).store(index + 1);
  submit_request(make_request(1));
  wait_until([&] { return run_step(), has_reply(); });
  submit_request(make_request(8));
  wait_for_activity("start_barrier", "wait_for_processes");
  submit_request(kCancellation, 1);
  wait_until([&] { return get_status()["resize"]["phase"] != "start_barrier"; });
  wait_until([&] { return run_step(), has_reply(); });
  EXPECT_EQ(std::memcmp(page, &page_number, sizeof(page_number)), 0);
  EXPECT_EQ(get_status()["release_pending_bytes"], kHugePageSizeBytes);
  EXPECT_EQ(count_allocated_bytes(), kExtentBytes + kHugePageSizeBytes);
  clear_pins(shared_, participant_->get_slot_index());
  wait_until([&] { return get_status()["release_pending_bytes"] == 0; });
  expect_pool(2, 1);
}

TEST_F(CoordinatorTest, CheckpointModeEvictsNothingBeforeTheCheckpoint) {
  config_.drain_mode = DrainMode::kCheckpoint;
  start_instance(4);
  LogState& log = shared_.header->log;
  log.published_lsn.store(100);
  submit_request(make_request(1));
  wait_for_activity("prepare", "checkpoint");
  EXPECT_EQ(log.requested_checkpoint_lsn.load(), 100);
  EXPECT_EQ(count_cached_pages(), page_count_);
  log.checkpoint_errno.store(EIO);
  log.failed_checkpoint_count.store(1);
  EXPECT_THAT(wait_for_reply(), StartsWith("ROLLEDBACK reason_code=checkpoint_failed"));
  log.checkpointed_lsn.store(100);
  EXPECT_EQ(run_json_request(make_request(1))["outcome"], "committed");
}

TEST_F(CoordinatorTest, RepeatedIdReturnsTheFirstOutcomeDuringAndAfterTheResize) {
  start_instance(2);
  participant_->begin_step();
  ResizeRequest request = make_request(3, "first\"id");
  request.is_asynchronous = true;
  EXPECT_EQ(run_json_request(request)["outcome"], "started");
  request.is_asynchronous = false;
  submit_request(request, 1);
  participant_->end_step();
  const std::string first_reply = wait_for_reply(1);
  const std::string refusal = run_request(make_request(0, "second"));
  run_request(make_request(1));
  restart_instance();
  EXPECT_EQ(run_request(request), first_reply);
  EXPECT_EQ(run_request(make_request(4, "second")), refusal);
  expect_pool(3, 1);
}

TEST_F(CoordinatorTest, IdOfTheLastCommitSurvivesTheLossOfTheHistory) {
  start_instance(2);
  run_request(make_request(3, "only"));
  std::filesystem::remove(paths_.get_history_path());
  restart_instance();
  EXPECT_EQ(run_json_request(make_request(5, "only"))["generation"], 2);
  expect_pool(2, 3);
}

TEST_F(CoordinatorTest, HistoryIsBoundedAndKillsDisplaceNoResize) {
  start_instance(2);
  run_request(make_request(3));
  for (int pid = 1; pid <= 1000; ++pid) record_kill(shared_, pid, Role::kWorker, "stall_timeout");
  wait_until([&] { return shared_.header->resize.history.kills.persisted_count.load() == 1000; });
  const json history = get_history();
  EXPECT_EQ(history.size(), 251);
  EXPECT_EQ(std::ranges::count(history, "resize",
                               [](const json& entry) { return entry["type"].get<std::string>(); }),
            1);
  restart_instance();
  run_request(make_request(3));
  EXPECT_EQ(get_history(), history);
}

TEST_F(CoordinatorTest, EachResizeTakesEffectOnceWhileCoordinatorsAreKilled) {
  start_instance(8);
  std::mt19937 random(1);
  std::uint64_t generation = 1;
  std::uint32_t extent_count = 8;
  constexpr std::uint32_t kResizeCount = 40;
  for (std::uint32_t index = 0; index < kResizeCount; ++index) {
    for (std::uint32_t count = 0; count < page_count_; ++count) access_page(random() % page_count_);
    const std::uint32_t target_extent_count = 10 - extent_count;
    submit_request(make_request(target_extent_count));
    for (std::uint32_t max_delay_us = 500; !has_reply(); max_delay_us += max_delay_us / 8) {
      sleep_for(std::chrono::microseconds(random() % max_delay_us));
      kill_coordinator();
      if (random() % 16 == 0 && has_reply(1)) submit_request(kCancellation, 1);
      start_coordinator();
    }
    wait_for_reply(1);
    if (const std::string reply = wait_for_reply(); !reply.starts_with("ROLLEDBACK")) {
      ASSERT_EQ(json::parse(reply)["generation"], ++generation);
      extent_count = target_extent_count;
    }
    expect_pool(generation, extent_count);
  }
  const ResizeStatistics statistics = shared_.header->resize.statistics.load();
  EXPECT_EQ(statistics.committed_count, generation - 1);
  EXPECT_EQ(statistics.committed_count + statistics.rolled_back_count, kResizeCount);
  EXPECT_EQ(get_history().size(), kResizeCount);
}

}  // namespace
}  // namespace pagepool
