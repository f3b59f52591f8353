#pragma once

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "history/history_entry.h"
#include "platform/file.h"
#include "platform/wait.h"
#include "registry/channels.h"
#include "resize/coordinator.h"
#include "resize/resize_status.h"
#include "storage/manifest.h"
#include "support/pool_fixture.h"
#include "support/temporary_directory.h"

namespace pagepool {

// Runs the coordinator as a child process, so that a test can kill it.
class CoordinatorTest : public PoolFixture {
 protected:
  ~CoordinatorTest() override {
    if (coordinator_pid_ == 0) return;
    kill_coordinator();
    shared_.header->supervisor_liveness.release();
  }

  // Starts with a full pool: page n is in frame n.
  void start_instance(std::uint32_t extent_count, Role role = Role::kAttached) {
    create_pool(extent_count, role);
    page_count_ = config_.get_frame_count(extent_count);
    for (std::uint32_t number = 0; number < page_count_; ++number) access_page(number);
    ASSERT_TRUE(File::open_path(paths_.get_manifest_path(), O_RDWR | O_CREAT)->set_size(kMiB));
    ASSERT_TRUE(write_manifest(paths_.get_manifest_path(),
                               {.pool = {1, extent_count * kExtentBytes, kConfiguredBytes}}));
    shared_.header->used_channel_count.store(config_.channel_capacity);
    shared_.header->used_pin_group_count.store(1);
    shared_.header->supervisor_liveness.acquire();
    start_coordinator();
  }

  // `prepare_process` runs in the child.
  void start_coordinator(const std::function<void()>& prepare_process = [] {}) {
    coordinator_slot_index_ = *reserve_slot(shared_, Role::kCoordinator, 0, -1);
    coordinator_pid_ = ::fork();
    PAGEPOOL_CHECK(coordinator_pid_ >= 0, "fork: errno={}", errno);
    if (coordinator_pid_ != 0) return;
    prepare_process();
    PoolMapping mapping(shared_, pool_range_);
    Participant participant(shared_, mapping, coordinator_slot_index_);
    run_service(**create_coordinator(participant, waker_, paths_), ServiceId::kCoordinator,
                participant, waker_);
    ::_exit(0);
  }

  void kill_coordinator() {
    ::kill(coordinator_pid_, SIGKILL);
    int wait_status = 0;
    ::waitpid(coordinator_pid_, &wait_status, 0);
    EXPECT_EQ(wait_status, SIGKILL);
    reclaim_slot_frames(shared_, coordinator_slot_index_);
    free_slot(shared_.slots[coordinator_slot_index_]);
  }

  // Leaves the next coordinator nothing but the files.
  void restart_instance() {
    kill_coordinator();
    std::memset(static_cast<void*>(&shared_.header->resize), 0, sizeof(ResizeState));
    start_coordinator();
  }

  static void wait_until(const std::function<bool()>& condition) {
    const TimePoint deadline = get_time() + std::chrono::seconds(60);
    while (!condition()) {
      if (get_time() > deadline) throw std::runtime_error("wait_until: timeout=60s expired");
      sleep_for(std::chrono::microseconds(200));
    }
  }

  void wait_for_activity(std::string_view phase, std::string_view activity) {
    wait_until([&] {
      nlohmann::json resize = get_status()["resize"];
      return resize["phase"] == phase && resize["activity"] == activity;
    });
  }

  static ResizeRequest make_request(std::uint64_t extent_count, std::string_view request_id = "") {
    return {.size_bytes = extent_count * kExtentBytes, .request_id = RequestId(request_id)};
  }

  void submit_request(const ResizeRequest& request, ChannelIndex index = 0) {
    submit_control_request(shared_, waker_, index, ServiceId::kCoordinator, /*tag=*/0, request);
  }

  [[nodiscard]] bool has_reply(ChannelIndex index = 0) const {
    return !is_control_request_pending(shared_.channels[index].mailbox);
  }

  std::string wait_for_reply(ChannelIndex index = 0) {
    wait_until([&] { return has_reply(index); });
    return std::string(shared_.channels[index].mailbox.reply.text.get_text());
  }

  std::string run_request(const ResizeRequest& request, ChannelIndex index = 0) {
    submit_request(request, index);
    return wait_for_reply(index);
  }

  nlohmann::json run_json_request(const ResizeRequest& request, ChannelIndex index = 0) {
    return nlohmann::json::parse(run_request(request, index));
  }

  void run_step() { const ScopedStep step(*participant_); }

  [[nodiscard]] nlohmann::json get_status() const {
    return nlohmann::json::parse(format_resize_status(shared_));
  }
  [[nodiscard]] nlohmann::json get_history() const {
    return nlohmann::json::parse(format_history(shared_));
  }

  std::uint32_t count_cached_pages() {
    std::uint32_t count = 0;
    for (std::uint32_t number = 0; number < page_count_; ++number)
      count += find_frame(number) ? 1 : 0;
    return count;
  }

  // Checks that the status, the manifest, the allocator and the kernel agree on one size.
  void expect_pool(std::uint64_t generation, std::uint32_t extent_count) {
    nlohmann::json status = get_status();
    EXPECT_EQ(status["generation"], generation);
    EXPECT_EQ(status["pool_bytes"], extent_count * kExtentBytes);
    EXPECT_EQ(status["resize"], nullptr);
    EXPECT_EQ(status["release_pending_bytes"], 0);
    const PoolRecord record = read_pool_record(paths_).value();
    EXPECT_EQ(std::tuple(record.generation, record.pool_bytes, record.configured_pool_bytes),
              std::tuple(generation, extent_count * kExtentBytes, kConfiguredBytes));
    const FrameIndex frame_count = extent_count * kExtentFrameCount;
    EXPECT_EQ(shared_.header->allocator.allocation_limit.load(), frame_count);
    EXPECT_EQ(count_allocated_bytes(), extent_count * kExtentBytes);
    for (FrameIndex index = 0; index < frame_count; ++index) {
      const FrameState state = shared_.descriptors[index].status.load().state;
      ASSERT_TRUE(state == FrameState::kFree || state == FrameState::kResident);
    }
    for (std::uint32_t number = 0; number < page_count_; ++number) {
      ASSERT_LT(find_frame(number).value_or(0), frame_count);
    }
  }

  static constexpr std::uint64_t kConfiguredBytes = 12345;

  TemporaryDirectory directory_;
  DataPaths paths_{directory_.get_path(), directory_.get_path()};
  FileDescriptor wake_event_ = create_wake_event().value();
  Waker waker_{shared_, {wake_event_.get(), wake_event_.get(), wake_event_.get()}};
  std::uint32_t page_count_ = 0;
  pid_t coordinator_pid_ = 0;
  SlotIndex coordinator_slot_index_ = 0;
};

}  // namespace pagepool
