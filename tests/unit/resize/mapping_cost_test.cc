// Counts the system calls with which a process follows a resize from 64 to 400 GiB and back.

#include <sys/mman.h>

#include <fstream>

#include "registry/pool_chunks.h"
#include "unit/resize/coordinator_fixture.h"

namespace pagepool {
namespace {

struct MappingCallCounts {
  bool operator==(const MappingCallCounts&) const = default;

  int attach_count = 0;
  int detach_count = 0;
  int protect_count = 0;
};

MappingCallCounts mapping_call_counts;

}  // namespace

// The linker's --wrap option chooses these names.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {
void* __real_shmat(int id, const void* address, int flags);
void* __real_mmap(void* address, size_t size, int protection, int flags, int file, off_t offset);
int __real_mprotect(void* address, size_t size, int protection);

void* __wrap_shmat(int id, const void* address, int flags) {
  ++mapping_call_counts.attach_count;
  return __real_shmat(id, address, flags);
}

void* __wrap_mmap(void* address, size_t size, int protection, int flags, int file, off_t offset) {
  if (protection == PROT_NONE && (flags & MAP_FIXED) != 0) ++mapping_call_counts.detach_count;
  return __real_mmap(address, size, protection, flags, file, offset);
}

int __wrap_mprotect(void* address, size_t size, int protection) {
  ++mapping_call_counts.protect_count;
  return __real_mprotect(address, size, protection);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace {

MappingCallCounts count_mapping_calls(const std::function<void()>& function) {
  mapping_call_counts = {};
  function();
  return mapping_call_counts;
}

void run_counted_step(Participant& participant, MappingCallCounts& totals) {
  const MappingCallCounts counts = count_mapping_calls([&] { const ScopedStep step(participant); });
  EXPECT_LE(counts.attach_count + counts.detach_count, 1);
  EXPECT_LE(counts.protect_count, 3);  // The old end of the pool, the new end and the descriptors.
  totals.attach_count += counts.attach_count;
  totals.detach_count += counts.detach_count;
  totals.protect_count += counts.protect_count;
}

constexpr std::uint32_t kSmallExtentCount = 64 * kGiB / kExtentSizeBytes;
constexpr std::uint32_t kLargeExtentCount = 400 * kGiB / kExtentSizeBytes;
constexpr int kSmallChunkCount = 29;
constexpr int kAddedChunkCount = 23;

// The segments have their real sizes, but nothing populates them.
class FullSizeMappingTest : public testing::Test {
 protected:
  FullSizeMappingTest() {
    EXPECT_TRUE(hold_chunks(shared_, held_addresses_.get_range(),
                            config_.get_chunk_count(kLargeExtentCount)));
  }
  ~FullSizeMappingTest() override { participant_->leave(); }

  MappingCallCounts attach_process(std::uint32_t extent_count) {
    shared_.header->mapping.publish_bounds(extent_count, extent_count);
    return count_mapping_calls([&] {
      participant_.emplace(shared_, mapping_, *reserve_slot(shared_, Role::kAttached, 1, -1));
    });
  }

  MappingCallCounts follow_resize(std::uint32_t extent_count) {
    shared_.header->mapping.publish_bounds(extent_count, extent_count);
    MappingCallCounts totals;
    for (int index = 0; index < 100; ++index) run_counted_step(*participant_, totals);
    return totals;
  }

  static int count_segment_mappings() {
    std::ifstream lines("/proc/self/maps");
    int count = 0;
    for (std::string line; std::getline(lines, line);)
      count += line.find("/SYSV") != std::string::npos ? 1 : 0;
    return count;
  }

  InstanceConfig config_{.log_block_count = 4096,
                         .max_extent_count = kLargeExtentCount,
                         .slot_capacity = 8,
                         .channel_capacity = 4,
                         .volume_capacity = 1,
                         .page_table_node_capacity = 1024};
  SharedSegment control_ =
      SharedSegment::create(SharedState::compute_size(config_), PageBacking::kSmallPages).value();
  SharedState shared_ = SharedState::initialize(control_.get_range(), config_);
  std::uint64_t range_bytes_ = config_.get_pool_range_bytes(kLargeExtentCount);
  AddressRange held_addresses_ = AddressRange::reserve(range_bytes_).value();
  AddressRange addresses_ = AddressRange::reserve(range_bytes_).value();
  PoolMapping mapping_{shared_, addresses_.get_range(), Role::kAttached};
  std::optional<Participant> participant_;
};

TEST_F(FullSizeMappingTest, ProcessThatWasIdleCatchesUpByOneChunkPerStep) {
  EXPECT_EQ(attach_process(kSmallExtentCount).attach_count, kSmallChunkCount);
  EXPECT_EQ(follow_resize(kLargeExtentCount), (MappingCallCounts{kAddedChunkCount, 0, 1}));
  EXPECT_EQ(follow_resize(kSmallExtentCount), (MappingCallCounts{0, kAddedChunkCount, 1}));
}

TEST_F(FullSizeMappingTest, IncrementsOfOneGrowShareOneChangeOfTheDescriptors) {
  attach_process(kSmallExtentCount);
  MappingCallCounts totals;
  for (int index = kSmallChunkCount; index < kSmallChunkCount + kAddedChunkCount; ++index) {
    shared_.header->mapping.publish_bounds(config_.get_chunk_extents(index).end, kLargeExtentCount);
    while (mapping_.get_applied_sequence() != shared_.header->mapping.bounds.load().sequence)
      run_counted_step(*participant_, totals);
  }
  EXPECT_EQ(totals, (MappingCallCounts{kAddedChunkCount, 0, 1}));
}

TEST_F(FullSizeMappingTest, RequestOfAProcessThatWasIdleAttachesOnlyTheChunkOfItsFrame) {
  attach_process(kSmallExtentCount);
  shared_.header->mapping.publish_bounds(kLargeExtentCount, kLargeExtentCount);
  const FrameIndex last_index = config_.get_frame_count(kLargeExtentCount) - 1;
  const MappingCallCounts counts = count_mapping_calls([&] {
    EXPECT_TRUE(mapping_.try_access_descriptors(last_index));
    *mapping_.get_frame_data(last_index) = std::byte{7};
  });
  EXPECT_EQ(counts, (MappingCallCounts{1, 0, 1}));
  EXPECT_EQ(held_addresses_.get_range()[400 * kGiB - config_.page_size_bytes], std::byte{7});
  EXPECT_EQ(follow_resize(kSmallExtentCount), (MappingCallCounts{0, 1, 1}));
}

TEST_F(FullSizeMappingTest, AttachAndExitHandleOneMappingPerChunkAndForkCopiesNone) {
  const int initial_count = count_segment_mappings();
  EXPECT_EQ(attach_process(kLargeExtentCount),
            (MappingCallCounts{kSmallChunkCount + kAddedChunkCount, 0, 1}));
  EXPECT_LE(count_segment_mappings() - initial_count, kSmallChunkCount + kAddedChunkCount);
  const pid_t pid = ::fork();
  if (pid == 0) ::_exit(count_segment_mappings());
  int wait_status = -1;
  ::waitpid(pid, &wait_status, 0);
  EXPECT_EQ(wait_status, 0);
}

// With a real coordinator, and all sizes divided by 4,096.
TEST_F(CoordinatorTest, BusyProcessChangesOneChunkPerStepAndEachChunkOnce) {
  constexpr std::uint64_t kScale = 4096;
  config_.max_extent_count = config_.max_eager_extent_count = kLargeExtentCount;
  config_.extent_size_bytes = config_.huge_page_size_bytes = kExtentSizeBytes / kScale;
  config_.min_chunk_size_bytes /= kScale;
  config_.max_chunk_size_bytes /= kScale;
  start_instance(kSmallExtentCount, Role::kWorker);
  const MappingState& state = shared_.header->mapping;
  const auto follow_resize = [&](std::uint32_t extent_count) {
    submit_request({.size_bytes = extent_count * config_.extent_size_bytes});
    MappingCallCounts totals;
    wait_until([&] {
      answer_chunk_request(shared_, pool_range_);
      run_counted_step(*participant_, totals);
      return has_reply() && mapping_->get_applied_sequence() == state.bounds.load().sequence;
    });
    EXPECT_EQ(state.usable_extent_count.load(), extent_count);
    return totals;
  };
  const MappingCallCounts counts = follow_resize(kLargeExtentCount);
  EXPECT_EQ(counts.attach_count, kAddedChunkCount);
  EXPECT_EQ(counts.detach_count, 0);
  EXPECT_LE(counts.protect_count, 8);  // The doubling increments of the first chunk's 128 extents.
  EXPECT_EQ(follow_resize(kSmallExtentCount), (MappingCallCounts{0, kAddedChunkCount, 0}));
}

}  // namespace
}  // namespace pagepool
