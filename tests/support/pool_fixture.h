#pragma once

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <optional>
#include <vector>

#include "base/check.h"
#include "pool/frame_allocator.h"
#include "registry/slots.h"
#include "resize/initial_pool.h"

namespace pagepool {

// A pool in memory that child processes inherit. The test is its supervisor and one participant.
class PoolFixture : public testing::Test {
 protected:
  static constexpr std::uint64_t kExtentBytes = 2 * kMiB;
  static constexpr std::uint32_t kExtentFrameCount = 512;
  static constexpr VolumeId kVolumeId = 1U << kVolumeIndexBitCount;

  ~PoolFixture() override {
    if (participant_) participant_->leave();
    for (const auto range : {control_range_, pool_range_}) ::munmap(range.data(), range.size());
  }

  void create_pool(std::uint32_t extent_count, Role role = Role::kAttached) {
    control_range_ = map_memory(SharedState::compute_size(config_));
    pool_range_ = map_memory(config_.get_pool_range_bytes(config_.max_extent_count));
    shared_ = SharedState::initialize(control_range_, config_);
    ASSERT_TRUE(create_initial_pool(shared_, pool_range_, {1, extent_count}));
    mapping_.emplace(shared_, pool_range_);
    participant_.emplace(shared_, *mapping_, *reserve_slot(shared_, role, ::getpid(), -1));
  }

  // Reads a page as a worker does, and returns whether it was a hit. A page starts with its number.
  bool access_page(std::uint32_t page_number) {
    const ScopedStep step(*participant_);
    if (const std::optional<FrameIndex> index = find_frame(page_number)) {
      return record_frame_use(shared_.descriptors[*index]);
    }
    const PageKey key{kVolumeId, page_number};
    PageTable page_table(shared_);
    if (page_table.load_entry(key) == PageEntry()) {
      EXPECT_TRUE(page_table.restore_version(key, {.lsn = kFirstLsn}));
    }
    FrameHolder holder(*participant_);
    const auto frame = FrameAllocator(shared_, holder).allocate_frame(page_table.load_entry(key));
    std::memcpy(mapping_->get_frame_data(frame.value().index), &page_number, sizeof(page_number));
    holder.install_frame(*frame, key, kFirstLsn);
    return false;
  }

  // Returns the frame of a cached page, after checking that frame's contents.
  std::optional<FrameIndex> find_frame(std::uint32_t page_number) {
    const PageEntry entry = PageTable(shared_).load_entry({kVolumeId, page_number});
    if (!entry.is_resident()) return std::nullopt;
    const FrameIndex index = entry.get_frame().index;
    EXPECT_EQ(std::memcmp(mapping_->get_frame_data(index), &page_number, sizeof(page_number)), 0)
        << "page_number=" << page_number;
    return index;
  }

  [[nodiscard]] std::uint64_t count_allocated_bytes() const {
    std::vector<unsigned char> flags(pool_range_.size() / (4 * kKiB));
    EXPECT_EQ(::mincore(pool_range_.data(), pool_range_.size(), flags.data()), 0);
    return std::ranges::count(flags, 1) * 4 * kKiB;
  }

  InstanceConfig config_{.page_size_bytes = kExtentBytes / kExtentFrameCount,
                         .log_block_count = 4096,
                         .max_extent_count = 64,
                         .pool_backing = PageBacking::kSmallPages,
                         .metadata_backing = PageBacking::kSmallPages,
                         .barrier_mode = BarrierMode::kConcurrent,
                         .drain_mode = DrainMode::kLog,
                         .extent_size_bytes = kExtentBytes,
                         .slot_capacity = 8,
                         .channel_capacity = 4,
                         .volume_capacity = 1,
                         .page_table_node_capacity = 1024};
  SharedState shared_;
  std::span<std::byte> control_range_;
  std::span<std::byte> pool_range_;
  std::optional<PoolMapping> mapping_;
  std::optional<Participant> participant_;

 private:
  static std::span<std::byte> map_memory(std::size_t size_bytes) {
    void* address = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                           MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    PAGEPOOL_CHECK(address != MAP_FAILED, "mmap(size_bytes={}): errno={}", size_bytes, errno);
    return {static_cast<std::byte*>(address), size_bytes};
  }
};

}  // namespace pagepool
