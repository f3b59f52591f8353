#include "offline/backup.h"
#include "offline/restore.h"
#include "offline/salvage.h"
#include "unit/offline/stored_instance_test.h"

namespace pagepool {
namespace {

using testing::HasSubstr;

class VolumeRecordTest : public StoredInstanceTest {
 protected:
  VolumeRecordTest() : StoredInstanceTest(/*log_block_count=*/256) {
    options.paths.log_directory = get_path("log");
    require_value(restart());
    options.volumes.clear();
  }

  void append_rename(std::string_view name) {
    VolumeRecord record = make_resize_record(load_catalog().find_volume(kVolumeId)->page_count);
    record.name = VolumeName(name);
    append_record(record);
  }

  void back_up() {
    require_value(create_backup({paths.data_directory, get_path("backup"), 0}, {}));
  }

  // Returns the notes.
  std::string restore_lost_directory() {
    std::filesystem::remove_all(paths.data_directory);
    RestoreOptions restore{get_path("backup"), paths};
    restore.allow_stale_pages = true;
    std::string notes;
    require_value(
        restore_backup(restore, {.report_note = [&](std::string_view text) { notes += text; }}));
    return notes;
  }
};

TEST_F(VolumeRecordTest, ReplaySkipsTheRecordsThatTheCatalogHas) {
  append_batch({{1, 1}, {5, 5}});
  checkpoint();
  append_rename("renamed");
  truncate_and_extend(3, 70'000);
  append_batch({{69'999, 9}});
  EXPECT_EQ(load_catalog().count_stored_pages(kVolumeId), 3U);
  for (int start_count = 0; start_count < 3; ++start_count) {
    EXPECT_EQ(read_pages(paths.data_directory, "renamed"), (Pages{{1, 1}, {69'999, 9}}));
    ASSERT_TRUE(restart());
    EXPECT_TRUE(load_catalog().list_replayed_entries().empty());
  }
  append_deletion();
  for (int start_count = 0; start_count < 2; ++start_count) ASSERT_TRUE(restart());
  EXPECT_TRUE(std::filesystem::is_empty(paths.get_volume_directory()));
}

TEST_F(VolumeRecordTest, AnyNumberOfTruncationsAtRisingSizesVoidsExactlyTheirPages) {
  Pages expected;
  for (std::uint32_t page_count = 2; page_count <= 40; page_count += 2) {
    append_batch({{page_count - 1, 1}, {page_count, 2}});
    truncate_and_extend(page_count, 600);
    expected[page_count - 1] = 1;
  }
  EXPECT_EQ(read_pages(paths.data_directory), expected);
  EXPECT_EQ(restart_and_read(), expected);
}

TEST_F(VolumeRecordTest, AStartCreatesTheFilesOfAVolumeThatOnlyTheLogHas) {
  append_creation(kVolumeId + 1, "new", 300);
  append_batch({{299, 7}}, std::nullopt, kVolumeId + 1);
  EXPECT_EQ(read_pages(paths.data_directory, "new"), (Pages{{299, 7}}));
  options.volumes = {{"new", kPageSizeBytes}, {"other", kPageSizeBytes}};
  options.log_size_bytes = 128 * kBlockSizeBytes;
  ASSERT_TRUE(restart());
  EXPECT_EQ(read_pages(paths.data_directory, "new"), (Pages{{299, 7}}));
  EXPECT_EQ(load_catalog().find_volume("other")->id, kVolumeId + 2);
}

TEST_F(VolumeRecordTest, TheUnloggedTruncationsOfFormat1StayInEffect) {
  batch_format_version = kFormatVersion;
  append_batch({{1, 1}, {20, 1}});
  CatalogEntry entry = *load_catalog().find_volume(kVolumeId);
  entry.marks[0] = {next_lsn, 10};
  append_batch({{21, 2}, {40, 2}});
  entry.page_count = 30;  // That release added the mark of a truncation at the next extension.
  entry.sequence = 3;
  require_value(
      require_value(Catalog::open(paths, shared.get_config().instance_id)).store_entry(entry));
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}, {21, 2}}));
  batch_format_version = kNewestFormatVersion;
  append_record(make_resize_record(600));
  for (int start_count = 0; start_count < 2; ++start_count)
    EXPECT_EQ(restart_and_read(), (Pages{{1, 1}, {21, 2}}));
}

TEST_F(VolumeRecordTest, ARecordAfterATornBatchHasNoEffect) {
  append_batch({{300, 1}});
  const VolumeRecord truncation = make_resize_record(1);
  const Lsn torn_lsn = append_batch({{2, 2}});
  append_record(truncation, torn_lsn);
  zero_log_block(torn_lsn + 1);
  EXPECT_EQ(restart_and_read(), (Pages{{300, 1}}));
}

TEST_F(VolumeRecordTest, SalvageAppliesARecordAfterACorruptBatchThatLookedTorn) {
  const VolumeRecord extension = make_resize_record(700);
  const Lsn corrupt_lsn = append_batch({{2, 2}, {3, 3}});
  checkpoint(/*persists_tail=*/false);
  append_record(extension, corrupt_lsn);
  zero_log_block(corrupt_lsn + 1);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("run 'pagepool salvage'"));
  SalvageOptions salvage{paths};
  salvage.allow_damaged_pages = true;
  require_value(salvage_instance(salvage, {}));
  EXPECT_EQ(restart_and_read(), (Pages{{2, 2}, {3, 3}}));  // The pages file has page 2.
  EXPECT_EQ(load_catalog().find_volume(kVolumeId)->page_count, 700U);
}

TEST_F(VolumeRecordTest, SalvageAppliesTheRecordsAroundALostHeader) {
  append_batch({{1, 1}, {300, 2}});
  checkpoint();
  append_batch({{301, 3}});
  const Lsn lost_lsn = append_record(make_resize_record(2));
  append_record(make_resize_record(600));
  append_creation(kVolumeId + 1, "new", 10);
  append_batch({{4, 4}}, std::nullopt, kVolumeId + 1);
  zero_log_block(lost_lsn);
  require_value(salvage_instance({paths}, {}));
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}}));
  EXPECT_EQ(read_pages(paths.data_directory, "new"), (Pages{{4, 4}}));
}

TEST_F(VolumeRecordTest, SalvageInfersADeletionWhoseRecordIsLost) {
  require_value(open_store().create_volume(kVolumeId + 1, "deleted", 10));
  append_deletion(kVolumeId + 1);
  std::filesystem::remove(paths.get_log_path());
  EXPECT_EQ(require_value(salvage_instance({paths}, {})).volume_count, 1U);
  ASSERT_TRUE(restart());
  EXPECT_EQ(load_catalog().find_volume("deleted"), nullptr);
}

TEST_F(VolumeRecordTest, SalvageDoesNotTakeAnEmptyVolumeDirectoryForDeletions) {
  require_value(remove_volume_files(paths, kVolumeId));
  std::filesystem::remove(paths.get_log_path());
  EXPECT_THAT(get_error_message(salvage_instance({paths}, {})), HasSubstr("is missing"));
}

TEST_F(VolumeRecordTest, RestoreKeepsNamesUniqueIfARenameIsLost) {
  append_batch({{1, 1}});
  back_up();
  const Lsn lost_lsn = next_lsn;
  append_rename("old");
  append_creation(kVolumeId + 1, "main", 10);
  append_batch({{2, 2}}, std::nullopt, kVolumeId + 1);
  zero_log_block(lost_lsn);
  EXPECT_THAT(restore_lost_directory(), HasSubstr("one of two volumes named 'main'"));
  EXPECT_EQ(read_pages(paths.data_directory), (Pages{{2, 2}}));
  EXPECT_EQ(read_pages(paths.data_directory, "recovered.131072"), (Pages{{1, 1}}));
}

TEST_F(VolumeRecordTest, RestoreReportsAVolumeThatWasAdoptedAfterTheBackup) {
  back_up();
  require_value(open_store().create_volume(kVolumeId + 1, "adopted", 10));
  append_record(make_resize_record(20, kVolumeId + 1));
  EXPECT_THAT(restore_lost_directory(), HasSubstr("'adopted' was created without a record"));
}

TEST_F(VolumeRecordTest, RestoreInfersTheOperationsOfAFormat1Log) {
  batch_format_version = kFormatVersion;
  require_value(open_store().create_volume(kVolumeId + 1, "sqlite.db", 10));
  require_value(open_store().create_volume(kVolumeId + 2, "sqlite.db-journal", 10));
  back_up();
  append_batch({{700, 1}});
  append_batch({{1, 2}}, std::nullopt, kVolumeId + 1);
  append_batch({{3, 3}}, std::nullopt, kVolumeId + 3);
  EXPECT_THAT(restore_lost_directory(), HasSubstr("the log may lack volume operations"));
  EXPECT_EQ(read_pages(paths.data_directory), (Pages{{700, 1}}));
  EXPECT_EQ(read_pages(paths.data_directory, "recovered.131074"), Pages{});
  EXPECT_EQ(read_pages(paths.data_directory, "recovered.131075"), (Pages{{3, 3}}));
}

TEST(VolumeSequenceTest, OrdersRecordsAcrossItsWrapAround) {
  CatalogEntry entry{StoredInstance::kVolumeId, VolumeState::kLive, 8, UINT32_MAX - 4};
  for (const std::uint32_t page_count : {4, 4, 2, 9, 9, 10, 1}) {
    const VolumeRecord previous = entry.make_record();
    const VolumeRecord record = previous.make_successor(page_count);
    ASSERT_FALSE(entry.includes_record(record));
    entry.assign_record(record);
    ASSERT_TRUE(entry.includes_record(record) && entry.includes_record(previous));
  }
}

}  // namespace
}  // namespace pagepool
