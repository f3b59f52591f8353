#include <sys/mman.h>

#include "support/pool_fixture.h"

namespace pagepool {
namespace {

// A second process's mapping of the fixture's pool.
class PoolMappingTest : public PoolFixture {
 protected:
  static constexpr std::uint32_t kExtentsPerChunk = 2;

  void create_mapping(std::uint32_t extent_count, std::uint32_t reserved_extent_count, Role role) {
    config_.max_chunk_size_bytes = kExtentsPerChunk * kExtentBytes;
    create_pool(extent_count);
    addresses_.emplace(AddressRange::reserve(reserved_extent_count * kExtentBytes).value());
    other_mapping_.emplace(shared_, addresses_->get_range(), role);
  }

  void apply_bounds(std::uint32_t min_extent_count, std::uint32_t max_extent_count) {
    MappingState& state = shared_.header->mapping;
    state.publish_bounds(min_extent_count, max_extent_count);
    while (other_mapping_->get_applied_sequence() != state.bounds.load().sequence)
      other_mapping_->follow_bounds();
  }

  [[nodiscard]] std::span<std::byte> get_extent(std::uint32_t index) const {
    return addresses_->get_range().subspan(index * kExtentBytes, kExtentBytes);
  }

  [[nodiscard]] bool is_accessible(std::uint32_t index) const {
    return populate_memory(get_extent(index), PageBacking::kSmallPages).has_value();
  }

  std::optional<AddressRange> addresses_;
  std::optional<PoolMapping> other_mapping_;
};

TEST_F(PoolMappingTest, UnmappedExtentsReturnAtTheirOffsetsInTheChunks) {
  create_mapping(/*extent_count=*/16, /*reserved_extent_count=*/64, Role::kWorker);
  for (const std::uint32_t extent_count : {5, 2, 3, 15, 1, 4}) {
    apply_bounds(extent_count, extent_count);
    for (std::uint32_t index = 0; index < extent_count; ++index) {
      const auto expected = static_cast<std::byte>(extent_count + index);
      pool_range_[(index + 1) * kExtentBytes - 1] = expected;
      EXPECT_EQ(get_extent(index).back(), expected);
    }
    EXPECT_FALSE(is_accessible(extent_count));
    // A hole punch needs a mapping of the segment, and mincore() a mapping of any kind.
    const std::span<std::byte> removed = get_extent(round_up(extent_count, kExtentsPerChunk));
    EXPECT_FALSE(release_memory(removed));
    unsigned char residency = 0;
    EXPECT_EQ(::mincore(removed.data(), 1, &residency), 0);
  }
}

TEST_F(PoolMappingTest, MappingBetweenTheBoundsIsUnchanged) {
  create_mapping(/*extent_count=*/8, /*reserved_extent_count=*/8, Role::kWorker);
  apply_bounds(3, 3);
  apply_bounds(1, 8);
  EXPECT_TRUE(is_accessible(2));
  EXPECT_FALSE(is_accessible(3));
}

TEST_F(PoolMappingTest, AttachedProcessCannotAccessFramesBeyondItsAddresses) {
  create_mapping(/*extent_count=*/3, /*reserved_extent_count=*/2, Role::kAttached);
  apply_bounds(3, 3);
  EXPECT_TRUE(other_mapping_->try_access_frame(2 * kExtentFrameCount - 1));
  EXPECT_FALSE(other_mapping_->try_access_frame(2 * kExtentFrameCount));
  EXPECT_EQ(other_mapping_->check_access().error().code, ErrorCode::kResourceExhausted);
}

TEST_F(PoolMappingTest, LeaseOfAnotherProcessDefersAChangeUntilItExpires) {
  create_mapping(/*extent_count=*/2, /*reserved_extent_count=*/2, Role::kWorker);
  const TimePoint end_time = get_time() + kMappingLeaseDuration;
  shared_.header->mapping.lease_end_time.store(end_time);
  apply_bounds(2, 2);
  EXPECT_GE(get_time(), end_time);
}

TEST_F(PoolMappingTest, LeaseFromAnotherClockDefersNothing) {
  create_mapping(/*extent_count=*/2, /*reserved_extent_count=*/2, Role::kWorker);
  shared_.header->mapping.lease_end_time.store(get_time() + std::chrono::hours(1));
  other_mapping_->follow_bounds();
  EXPECT_TRUE(is_accessible(1));
}

}  // namespace
}  // namespace pagepool
