#include "checkpoint/sweep_quota.h"

#include "storage/run_index.h"
#include "support/pool_fixture.h"

namespace pagepool {
namespace {

using SweepQuotaTest = PoolFixture;

TEST_F(SweepQuotaTest, RoundsThatStillGetARunSlotShareTheUnmergedImages) {
  constexpr std::uint32_t kRunCapacity = 8;
  constexpr std::uint32_t kImagesPerRun = 4;
  config_.spare_segment_bytes = std::uint64_t{kImagesPerRun} * config_.page_size_bytes;
  config_.spare_segment_capacity = 64;
  config_.run_capacity = kRunCapacity;
  create_pool(/*extent_count=*/1);
  const DataPaths paths;
  const PageFiles files;
  IoQueue queue(nullptr);
  BufferPool buffers;
  PageCopier copier(*participant_, paths, files, queue, buffers, [] {});
  VolumeFileWriter writer(shared_, paths, queue, buffers);
  SpareSpace spare(shared_, paths, [] {});
  const DiskCostModel costs(config_.page_size_bytes, kImagesPerRun);
  EarlyCheckpoints early_checkpoints(config_.log_block_count);
  const CheckpointGoal goal(shared_.header->log);
  const CheckpointContext context{shared_,           copier, writer, spare, queue, buffers, costs,
                                  early_checkpoints, goal};

  for (std::uint32_t run_count = 1; run_count < kRunCapacity; ++run_count) {
    const Lsn first_lsn = kFirstLsn + run_count * kImagesPerRun;
    RunIndex index{first_lsn, first_lsn + kImagesPerRun};
    index.segments.push_back(run_count);
    for (std::uint32_t page_number = 0; page_number < kImagesPerRun; ++page_number)
      index.images.push_back({{kVolumeId, page_number}, page_number});
    RunTable(shared_).stage_run(index, {});
    shared_.header->spare.end_run_number.add_as_owner(1);

    const SweepQuota quota = compute_sweep_quota(context, {.index_bytes = kBlockSizeBytes});
    const std::uint32_t free_count = kRunCapacity - run_count;
    const double share = (1.0 + run_count * kImagesPerRun) / (1 + free_count);
    EXPECT_DOUBLE_EQ(quota.preferred_count, free_count < kRunCapacity / 2 ? share : 0);
    EXPECT_DOUBLE_EQ(quota.required_count, free_count < kRunCapacity / 4 ? share : 0);
  }
}

}  // namespace
}  // namespace pagepool
