#include "unit/offline/stored_instance_test.h"

namespace pagepool {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using VolumeStoreTest = StoredInstanceTest;

VolumeId create_named_volume(VolumeStore& store, const std::string& name) {
  const VolumeId id = require_value(store.choose_volume_id());
  require_value(store.create_volume(id, name, 0));
  return id;
}

TEST_F(VolumeStoreTest, ReusesTheLowestIndexButNeverAnId) {
  std::vector<VolumeId> ids(40);
  {
    VolumeStore store = open_store();
    for (std::size_t index = 0; index < ids.size(); ++index)
      ids[index] = create_named_volume(store, std::to_string(index));
    require_value(store.commit_deletion(ids[30]));
    require_value(store.commit_deletion(ids[20]));
    EXPECT_EQ(create_named_volume(store, "first"), ids[20] + kVolumeId);
  }
  ASSERT_TRUE(restart());
  VolumeStore store = open_store();
  EXPECT_EQ(create_named_volume(store, "second"), ids[30] + kVolumeId);
  EXPECT_EQ(get_volume_index(create_named_volume(store, "third")), 41U);
  EXPECT_FALSE(store.create_volume(ids[30], "old id", 0));
}

TEST_F(VolumeStoreTest, ASuccessorCanRepeatEveryOperation) {
  append_batch({{1, 1}});
  checkpoint();
  const auto run_twice = [&](const std::function<Status(VolumeStore)>& operation) {
    for (int attempt = 0; attempt < 2; ++attempt) require_value(operation(open_store()));
  };
  run_twice([](VolumeStore store) { return store.create_volume(kVolumeId, "main", 600); });
  run_twice([](VolumeStore store) { return store.rename_volume(kVolumeId, "renamed"); });
  run_twice([](VolumeStore store) { return store.commit_truncation(kVolumeId, 256); });
  run_twice([](VolumeStore store) { return store.release_space(kVolumeId); });
  EXPECT_EQ(fs::file_size(paths.get_pages_path(kVolumeId)), 256 * kPageSizeBytes);
  run_twice([&](VolumeStore store) {
    return store.extend_volume(kVolumeId, 70'000, ChecksumBlock{}, next_lsn, next_lsn);
  });
  EXPECT_EQ(read_pages(paths.data_directory, "renamed"), (Pages{{1, 1}}));
  run_twice([](VolumeStore store) { return store.commit_deletion(kVolumeId); });
  run_twice([](VolumeStore store) { return store.release_space(kVolumeId); });
  EXPECT_TRUE(fs::is_empty(paths.get_volume_directory()));
}

TEST_F(VolumeStoreTest, ExtensionKeepsOnlyTheRetainedPartOfTheBoundaryBlock) {
  const Lsn lsn = append_batch({{1, 1}, {5, 5}});
  checkpoint();
  ChecksumBlock versions{};
  versions[1] = {lsn + 1, compute_crc32c(make_page(1))};
  versions[5] = {lsn + 2, compute_crc32c(make_page(5))};
  require_value(open_store().commit_truncation(kVolumeId, 3));
  require_value(open_store().extend_volume(kVolumeId, 10, versions, next_lsn, next_lsn));
  EXPECT_EQ(restart_and_read(), (Pages{{1, 1}}));
}

TEST_F(VolumeStoreTest, TruncationMarksAreBusyWhenFullUntilTheTailPassesThem) {
  VolumeStore store = open_store();
  const auto truncate_and_extend = [&](std::uint32_t page_count, Lsn tail_lsn) {
    require_value(store.commit_truncation(kVolumeId, page_count));
    return store.extend_volume(kVolumeId, 600, ChecksumBlock{}, 100 + page_count, tail_lsn);
  };
  for (int repetition = 0; repetition < 10; ++repetition)
    ASSERT_TRUE(truncate_and_extend(1, kFirstLsn));
  for (std::uint32_t page_count = 2; page_count <= 6; ++page_count) {
    ASSERT_TRUE(truncate_and_extend(page_count, kFirstLsn));
  }
  EXPECT_THAT(get_error_message(truncate_and_extend(7, kFirstLsn)),
              HasSubstr("await a checkpoint"));
  EXPECT_TRUE(truncate_and_extend(7, /*tail_lsn=*/101));
}

TEST_F(VolumeStoreTest, AFailedCreationLeavesNoFileAndNoEntry) {
  VolumeStore store = open_store();
  const VolumeId id = require_value(store.choose_volume_id());
  EXPECT_FALSE(store.import_volume(id, "large", 1, [&]() -> Status {
    PAGEPOOL_TRY(create_checksum_file(paths, id, {}));
    return make_system_error(ENOSPC, "cannot allocate");
  }));
  EXPECT_FALSE(fs::exists(paths.get_checksums_path(id)));
  EXPECT_EQ(create_named_volume(store, "small"), id);
}

TEST_F(VolumeStoreTest, IgnoresATornCatalogExtensionButNotATruncatedCatalog) {
  overwrite_file(paths.get_catalog_path(0), kBlockSizeBytes, make_page(0x5a));
  {
    VolumeStore store = open_store();
    for (int index = 0; index < 20; ++index) create_named_volume(store, std::to_string(index));
  }
  fs::resize_file(paths.get_catalog_path(1), kBlockSizeBytes);
  EXPECT_EQ(open_store().get_catalog().list_volumes().size(), 21U);
  for (const int copy_index : {0, 1})
    fs::resize_file(paths.get_catalog_path(copy_index), kBlockSizeBytes);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("the catalog is truncated"));
}

}  // namespace
}  // namespace pagepool
