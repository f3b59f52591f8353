#include <fstream>

#include "storage/witness.h"
#include "unit/offline/stored_instance_test.h"

namespace pagepool {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using InstanceDirectoryTest = StoredInstanceTest;

TEST_F(InstanceDirectoryTest, RefusesASecondServer) {
  const OpenInstance first = require_value(open_instance(options));
  EXPECT_THAT(get_error_message(open_instance(options)), HasSubstr("is locked"));
}

TEST_F(InstanceDirectoryTest, RefusesAMissingDirectoryWithoutInitAndCreatesNothing) {
  options.paths = {get_path("missing")};
  options.allow_creation = false;
  EXPECT_THAT(get_error_message(restart()), HasSubstr("--init"));
  EXPECT_FALSE(fs::exists(get_path("missing")));
}

TEST_F(InstanceDirectoryTest, NeverInitializesADirectoryThatLostItsManifest) {
  fs::remove(paths.get_manifest_path());
  EXPECT_THAT(get_error_message(restart()), HasSubstr("but no manifest"));
  EXPECT_TRUE(fs::exists(paths.get_pages_path(kVolumeId)));
}

TEST_F(InstanceDirectoryTest, RefusesInvalidOptions) {
  options.paths.witness_path = get_path("data/witness");
  EXPECT_THAT(get_error_message(restart()), HasSubstr("invalid --witness-file"));
  options.min_log_size_bytes.reset();
  EXPECT_THAT(get_error_message(restart()), HasSubstr("invalid --wal-size"));
  options.page_size_bytes = 8192;
  EXPECT_THAT(get_error_message(restart()), HasSubstr("from 4096 to 8192"));
}

TEST_F(InstanceDirectoryTest, RefusesAMissingForeignOrOldLog) {
  fs::copy(paths.get_log_path(), get_path("old"));
  ASSERT_TRUE(restart());
  fs::rename(get_path("old"), paths.get_log_path());
  EXPECT_THAT(get_error_message(restart()), HasSubstr("last used in epoch 1"));
  fs::rename(StoredInstance().paths.get_log_path(), paths.get_log_path());
  EXPECT_THAT(get_error_message(restart()), HasSubstr("another instance"));
  fs::remove(paths.get_log_path());
  EXPECT_THAT(get_error_message(restart()), HasSubstr("No such file"));
}

TEST_F(InstanceDirectoryTest, RefusesADataDirectoryWhoseLogHasWrappedSince) {
  const std::vector<std::byte> old_manifest = read_file_bytes(paths.get_manifest_path());
  for (int round = 0; round < 5; ++round) {
    for (int index = 0; index < 30; ++index) append_batch({});
    checkpoint();
  }
  overwrite_file(paths.get_manifest_path(), 0, old_manifest);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("is corrupt"));
}

TEST_F(InstanceDirectoryTest, DamageToEachMetadataCopyInTurnKeepsTheNewestValues) {
  append_batch({{1, 1}});
  checkpoint();
  const Lsn tail_lsn = next_lsn;
  require_value(persist_pool_record(paths, {7, kGiB, kMiB, FixedString<63>("request")}));
  require_value(persist_log_tail(paths, kFirstLsn));
  std::vector<std::pair<std::string, int>> copies = {{paths.get_catalog_path(0), 0},
                                                     {paths.get_catalog_path(1), 0},
                                                     {paths.get_log_path(), 64},
                                                     {paths.get_log_path(), 65}};
  for (int block = 0; block < 6; ++block) copies.emplace_back(paths.get_manifest_path(), block);
  for (const auto& [path, block_index] : copies) {
    flip_bit(path, block_index * kBlockSizeBytes + 33);
    EXPECT_EQ(restart_and_read(), (Pages{{1, 1}}));
    EXPECT_EQ(pool.generation, 7U);
    EXPECT_EQ(pool.request_id.get_text(), "request");
    EXPECT_EQ(shared.header->log.tail_lsn.load(), tail_lsn);
  }
  for (const int copy_index : {0, 1}) {
    fs::remove(paths.get_catalog_path(copy_index));
    EXPECT_EQ(restart_and_read(), (Pages{{1, 1}}));
  }
}

TEST_F(InstanceDirectoryTest, DamageToBothCopiesIsAnErrorAndRemovesNoVolume) {
  for (const int copy_index : {0, 1}) flip_bit(paths.get_catalog_path(copy_index), 33);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("volume_index=0"));
  EXPECT_TRUE(fs::exists(paths.get_pages_path(kVolumeId)));
  for (const int block_index : {2, 3})
    flip_bit(paths.get_manifest_path(), block_index * kBlockSizeBytes);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("no intact copy"));
}

TEST_F(InstanceDirectoryTest, ChangingTheLogKeepsEveryPageAndEveryDamageReport) {
  append_batch({{1, 1}, {2, 1}});
  checkpoint();
  const Lsn lsn = append_batch({{1, 2}, {599, 3}});
  append_batch({});
  flip_bit(paths.get_log_path(), get_log_offset(lsn + 1));
  options.paths.log_directory = get_path("log");
  options.log_size_bytes = 23 * kBlockSizeBytes;
  EXPECT_EQ(restart_and_read(), (Pages{{1, kDamaged}, {2, 1}, {599, 3}}));
  EXPECT_FALSE(fs::exists(get_path("data/wal")));

  append_batch({{1, 4}});
  fs::create_directory_symlink(get_path("log"), get_path("link"));
  options.paths.log_directory = get_path("link");
  options.log_size_bytes = 40 * kBlockSizeBytes;
  EXPECT_EQ(restart_and_read(), (Pages{{1, 4}, {2, 1}, {599, 3}}));
}

TEST_F(InstanceDirectoryTest, AcceptsAMovedLogButNeitherAnOutdatedCopyNorAForeignOne) {
  const StoredInstance other;
  options.paths.log_directory = other.paths.log_directory;
  EXPECT_THAT(get_error_message(restart()), HasSubstr("does not belong to"));

  options.paths.log_directory = get_path("log");
  fs::create_directory(get_path("log"));
  fs::copy(paths.get_log_path(), get_path("log/wal"));
  append_batch({{1, 1}});
  EXPECT_THAT(get_error_message(restart()), HasSubstr("outdated copy"));
  fs::rename(paths.get_log_path(), get_path("log/wal"));
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}}));
}

TEST_F(InstanceDirectoryTest, OpensTheCommittedFilesOfFormatVersion1) {
  const std::string fixture = PAGEPOOL_FIXTURE_DIRECTORY "/format_1";
  const Pages expected{{0, 'a'}, {1, 'c'}, {2, 'd'}};
  copy_directory(fixture, get_path("fixture"));
  EXPECT_EQ(read_pages(get_path("fixture/backup")), expected);
  options = {.paths = {get_path("fixture/data"), "", get_path("fixture/witness")}};
  EXPECT_EQ(require_value(read_witness(options.paths.witness_path)).value().epoch, 2U);
  EXPECT_EQ(restart_and_read(), expected);
  EXPECT_EQ(pool.generation, 5U);
  EXPECT_EQ(pool.pool_bytes, 128 * kMiB);
}

}  // namespace
}  // namespace pagepool
