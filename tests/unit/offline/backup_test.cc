#include "offline/backup.h"

#include <random>

#include "offline/restore.h"
#include "platform/clock.h"
#include "unit/offline/stored_instance_test.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class BackupTest : public StoredInstanceTest {
 protected:
  static constexpr std::uint32_t kPageCount = 4096;
  static constexpr int kChunkCount = kPageCount / kPagesPerChunk;

  BackupTest() : StoredInstanceTest(/*log_block_count=*/64, kPageCount) {}

  // Calls `change_instance` after each chunk that the backup copies.
  Result<VolumeSummary> run_backup(const std::function<void()>& change_instance = [] {}) {
    std::filesystem::remove_all(get_path("backup"));
    return create_backup({paths.data_directory, get_path("backup"), /*max_bytes_per_second=*/0},
                         {.report_progress = [&](auto...) { change_instance(); }});
  }

  Result<VolumeSummary> run_restore(bool allow_damaged_pages = false) {
    return restore_backup({get_path("backup"), paths, std::nullopt, allow_damaged_pages}, {});
  }
};

TEST_F(BackupTest, MatchesTheInstanceAfterRandomWritesCheckpointsOverrunsAndTruncations) {
  std::mt19937 random(1);
  Pages expected;
  Lsn tail_lsn = next_lsn;
  const auto apply_random_change = [&] {
    if (random() % 8 == 0 || next_lsn > tail_lsn + 40) {
      checkpoint();
      tail_lsn = next_lsn;
    }
    if (random() % 12 == 0) {
      const std::uint32_t retained_page_count = random() % 16 * kChecksumsPerBlock;
      truncate_and_extend(retained_page_count, kPageCount);
      expected.erase(expected.lower_bound(retained_page_count), expected.end());
    }
    Pages pages;
    for (int index = 0; index < 6; ++index) {
      const std::uint32_t page_number = random() % 64 * 64;
      expected[page_number] = pages[page_number] = static_cast<int>(random() % 255 + 1);
    }
    append_batch(pages);
  };
  for (int round = 0; round < 25; ++round) {
    std::uint32_t burst_count = random() % 9;
    const VolumeSummary summary = require_value(run_backup([&] {
      if (burst_count == 0) return;
      --burst_count;
      for (auto count = random() % 4 == 0 ? 15 : random() % 4; count > 0; --count)
        apply_random_change();
    }));
    ASSERT_EQ(summary.lsn, next_lsn) << "round=" << round;
    ASSERT_EQ(read_pages(get_path("backup")), expected) << "round=" << round;
  }
}

TEST_F(BackupTest, AnOverrunInvalidatesThePassesThatAreComplete) {
  require_value(open_store().create_volume(kVolumeId + 1, "second", 1));
  int chunk_count = 0;
  require_value(run_backup([&] {
    if (++chunk_count != kChunkCount + 1) return;
    append_batch({{1, 1}});
    for (int round = 0; round < 3; ++round) {
      for (int index = 0; index < 30; ++index) append_batch({});
      checkpoint();
    }
  }));
  EXPECT_EQ(read_pages(get_path("backup")), (Pages{{1, 1}}));
}

TEST_F(BackupTest, AnExtensionAfterTheLastPassDoesNotExposeTruncatedPages) {
  append_batch({{1, 1}, {4000, 1}});
  checkpoint();
  int chunk_count = 0;
  require_value(run_backup([&] {
    if (++chunk_count != kChunkCount) return;
    truncate_and_extend(256, 512);
    append_record(make_resize_record(kPageCount));
  }));
  EXPECT_EQ(chunk_count, kChunkCount);
  EXPECT_EQ(read_pages(get_path("backup")), (Pages{{1, 1}}));
}

TEST_F(BackupTest, ReflectsVolumesThatAreCreatedAndDeletedMeanwhile) {
  append_batch({{1, 1}, {4000, 1}});
  checkpoint();
  bool is_first_chunk = true;
  const VolumeSummary summary = require_value(run_backup([&] {
    if (!std::exchange(is_first_chunk, false)) return;
    append_creation(kVolumeId + 1, "new", 10);
    append_batch({{2, 2}}, std::nullopt, kVolumeId + 1);
    append_deletion();
  }));
  EXPECT_EQ(summary.volume_count, 1U);
  EXPECT_EQ(read_pages(get_path("backup"), "new"), (Pages{{2, 2}}));
  EXPECT_FALSE(std::filesystem::exists(DataPaths{get_path("backup")}.get_pages_path(kVolumeId)));
}

TEST_F(BackupTest, RecordsDamagedPagesAndOmitsATornTail) {
  append_batch({{1, 1}, {2, 1}, {3, 1}});
  checkpoint();
  flip_bit(paths.get_pages_path(kVolumeId), kPageSizeBytes);
  flip_bit(paths.get_log_path(), get_log_offset(append_batch({{2, 2}, {4, 2}}) + 1));
  zero_log_block(append_batch({{3, 3}}) + 1);
  EXPECT_EQ(require_value(run_backup()).damaged_page_count, 2U);
  EXPECT_EQ(read_pages(get_path("backup")), (Pages{{1, kDamaged}, {2, kDamaged}, {3, 1}, {4, 2}}));
}

TEST_F(BackupTest, FailsAndLeavesNoFilesAfterARestartOrALostHeader) {
  EXPECT_THAT(get_error_message(run_backup([&] { require_value(restart()); })),
              HasSubstr("was started during the backup"));
  zero_log_block(append_batch({{1, 1}}));
  append_batch({{2, 2}});
  EXPECT_THAT(get_error_message(run_backup()), HasSubstr("is corrupt"));
  EXPECT_TRUE(std::filesystem::is_empty(get_path("backup")));
}

TEST_F(BackupTest, EachRestoreStartsAboveEveryEarlierVersionAndGeneration) {
  append_batch({{1, 1}});
  require_value(run_backup());
  EXPECT_THAT(get_error_message(run_restore()), HasSubstr("it contains an instance"));
  for (int round = 0; round < 3; ++round) {
    append_batch({{1, 2}});
    const Lsn lost_lsn = next_lsn;
    const std::uint64_t lost_generation = pool.generation + 1;
    require_value(persist_pool_record(paths, {lost_generation, kGiB}));
    sleep_for(std::chrono::milliseconds(3));  // The bounds advance once per millisecond.
    std::filesystem::remove_all(paths.data_directory);
    require_value(run_restore());
    EXPECT_EQ(restart_and_read(), (Pages{{1, 1}}));
    EXPECT_GT(next_lsn, lost_lsn);
    EXPECT_GT(pool.generation, lost_generation);
  }
}

TEST_F(BackupTest, RestoreRefusesADamagedBackupUnlessAllowed) {
  append_batch({{1, 1}, {2, 2}});
  require_value(run_backup());
  flip_bit(DataPaths{get_path("backup")}.get_pages_path(kVolumeId), 2 * kPageSizeBytes);
  std::filesystem::remove_all(paths.data_directory);
  EXPECT_THAT(get_error_message(run_restore()), HasSubstr("page main:2 is damaged"));
  options.allow_creation = false;
  EXPECT_THAT(get_error_message(restart()), HasSubstr("interrupted creation or restore"));
  require_value(run_restore(/*allow_damaged_pages=*/true));
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}, {2, kDamaged}}));
}

}  // namespace
}  // namespace pagepool
