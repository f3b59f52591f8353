#include <random>

#include "pool/log_index.h"
#include "pool/page_table.h"
#include "pool/volume_table.h"
#include "storage/witness.h"
#include "unit/offline/stored_instance_test.h"

namespace pagepool {
namespace {

using testing::HasSubstr;
using RecoveryTest = StoredInstanceTest;

TEST_F(RecoveryTest, FillsTheSharedTablesWithTheNewestVersions) {
  const Lsn checkpointed_lsn = append_batch({{1, 1}});
  checkpoint();
  const Lsn first_lsn = append_batch({{2, 2}, {3, 3}});
  const Lsn second_lsn = append_batch({{2, 4}});
  const Lsn end_lsn = next_lsn;
  ASSERT_TRUE(restart());

  EXPECT_EQ(VolumeTable(shared).find_volume("main"), (VolumeStatus{kVolumeId, 600}));
  const PageTable page_table(shared);
  EXPECT_EQ(page_table.load_lsn({kVolumeId, 0}), kUnwrittenLsn);
  EXPECT_EQ(page_table.load_lsn({kVolumeId, 1}), checkpointed_lsn + 1);
  EXPECT_EQ(page_table.load_version({kVolumeId, 2}),
            (PageVersion{second_lsn + 1, compute_page_checksum(make_page(4))}));
  const LogIndex log_index(shared);
  EXPECT_EQ(log_index.get_key(second_lsn), kBatchStartKey);
  EXPECT_EQ(log_index.get_key(first_lsn + 1), PageKey{});
  EXPECT_EQ(log_index.get_key(first_lsn + 2), (PageKey{kVolumeId, 3}));
  EXPECT_EQ(log_index.count_dirty_pages(), 2U);
  EXPECT_EQ(shared.header->log.tail_lsn.load(), first_lsn);
  EXPECT_EQ(shared.header->log.published_lsn.load(), end_lsn);
}

TEST_F(RecoveryTest, DiscardsATornBatchWithItsCompleteSuccessors) {
  append_batch({{1, 1}});
  const Lsn torn_lsn = append_batch({{1, 2}, {2, 2}});
  append_batch({{3, 3}}, torn_lsn);
  zero_log_block(torn_lsn + 2);
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}}));
  EXPECT_EQ(next_lsn, torn_lsn);
}

TEST_F(RecoveryTest, NeverAcceptsADiscardedBatchThatLiesAtTheTail) {
  const Lsn torn_lsn = append_batch({{1, 1}});
  const Lsn stale_lsn = append_batch({{2, 2}}, torn_lsn);
  zero_log_block(torn_lsn);
  ASSERT_TRUE(restart());
  append_batch({{3, 3}});
  ASSERT_EQ(next_lsn, stale_lsn);
  checkpoint();
  EXPECT_EQ(restart_and_read(), (Pages{{3, 3}}));
}

TEST_F(RecoveryTest, ACorruptDurableImageDamagesOnlyItsPageUntilItIsRewritten) {
  append_batch({{1, 1}});
  const Lsn lsn = append_batch({{1, 2}, {2, 2}});
  append_batch({});
  flip_bit(paths.get_log_path(), get_log_offset(lsn + 1) + 77);
  EXPECT_EQ(restart_and_read(), (Pages{{1, kDamaged}, {2, 2}}));
  append_batch({{1, 5}});
  EXPECT_EQ(restart_and_read(), (Pages{{1, 5}, {2, 2}}));
}

TEST_F(RecoveryTest, RefusesALogThatLostADurableHeader) {
  const Lsn lsn = append_batch({{1, 1}});
  append_batch({{2, 2}});
  zero_log_block(lsn);
  EXPECT_THAT(get_error_message(restart()), HasSubstr(fmt::format("header at lsn={} ", lsn)));
}

TEST_F(RecoveryTest, RefusesALogThatLacksAVersionInAChecksumFile) {
  const Lsn lsn = append_batch({{1, 1}});
  checkpoint(/*persists_tail=*/false);
  zero_log_block(lsn);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("is corrupt"));
}

TEST_F(RecoveryTest, TakesARecordAboveTheTailFromTheLogOrMarksItDamaged) {
  const Lsn lsn = append_batch({{1, 1}});
  const std::vector<PageVersion> versions = {{}, {lsn + 1, 12345}, {lsn + 1, 12345}};
  store_versions(kVolumeId, versions);
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}, {2, kDamaged}}));
}

TEST_F(RecoveryTest, AChecksumBlockAtTheWrongOffsetDoesNotTurnPagesIntoZeros) {
  const std::string path = paths.get_checksums_path(kVolumeId);
  const std::vector<std::byte> old_blocks = read_file_bytes(path);
  append_batch({{257, 1}});
  checkpoint();
  const std::vector<std::byte> new_blocks = read_file_bytes(path);
  overwrite_file(path, 0, old_blocks);
  overwrite_file(path, 2 * kBlockSizeBytes,
                 std::span(new_blocks).subspan(kBlockSizeBytes, kBlockSizeBytes));
  EXPECT_THAT(get_error_message(restart()), HasSubstr("is an older copy"));
  overwrite_file(path, 0, std::span(new_blocks).first(kBlockSizeBytes));
  Pages expected{{257, 1}};
  for (std::uint32_t page_number = 512; page_number < 600; ++page_number)
    expected[page_number] = kDamaged;
  EXPECT_EQ(restart_and_read(), expected);
}

TEST_F(RecoveryTest, TruncatedFilesGiveDamagedPages) {
  append_batch({{1, 1}, {9, 9}});
  checkpoint();
  std::filesystem::resize_file(paths.get_pages_path(kVolumeId), 5 * kPageSizeBytes);
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}, {9, kDamaged}}));
  std::filesystem::resize_file(paths.get_checksums_path(kVolumeId), 0);
  EXPECT_EQ(restart_and_read().size(), 600U);
}

TEST_F(RecoveryTest, TruncatedAndDeletedPagesDoNotComeBackFromTheLog) {
  append_batch({{1, 1}, {300, 2}, {301, 3}});
  truncate_and_extend(256, 600);
  append_batch({{301, 4}});
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}, {301, 4}}));
  append_deletion();
  EXPECT_EQ(restart_and_read(), Pages{});
  EXPECT_FALSE(std::filesystem::exists(paths.get_pages_path(kVolumeId)));
}

TEST_F(RecoveryTest, WitnessRefusesAnOldOrEmptyDirectory) {
  options.paths.witness_path = get_path("witness");
  ASSERT_TRUE(restart());
  copy_directory(paths.data_directory, get_path("old"));
  append_batch({{1, 1}});
  const InstanceConfig& config = shared.get_config();
  require_value(
      persist_witness(paths.witness_path, {config.instance_id, config.start_epoch, next_lsn}));
  copy_directory(paths.data_directory, get_path("current"));

  copy_directory(get_path("old"), paths.data_directory);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("older than the witness file"));
  std::filesystem::remove_all(paths.data_directory);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("records an instance"));
  copy_directory(get_path("current"), paths.data_directory);
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}}));
  copy_directory(get_path("current"), paths.data_directory);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("older than the witness file"));
}

class LargeLogTest : public StoredInstanceTest {
 protected:
  LargeLogTest() : StoredInstanceTest(/*log_block_count=*/9001, /*page_count=*/2000) {}
};

TEST_F(LargeLogTest, FindsBatchesOfEverySizeAcrossSegmentsAndWraps) {
  std::mt19937 random(1);
  Pages expected;
  for (int round = 0; round < 4; ++round) {
    for (const Lsn first_lsn = next_lsn; next_lsn < first_lsn + 6500;) {
      const std::uint32_t page_count = random() % (1U << random() % 11) + 1;
      Pages pages;
      while (pages.size() < page_count)
        pages[random() % 2000] = static_cast<int>(random() % 255 + 1);
      append_batch(pages);
      for (const auto& [page_number, value] : pages) expected[page_number] = value;
    }
    const Lsn end_lsn = next_lsn;
    ASSERT_EQ(restart_and_read(), expected);
    ASSERT_EQ(next_lsn, end_lsn);
    checkpoint();
  }
}

}  // namespace
}  // namespace pagepool
