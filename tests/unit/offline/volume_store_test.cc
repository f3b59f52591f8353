#include "storage/term_history.h"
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
  }
  append_deletion(ids[30]);
  append_deletion(ids[20]);
  {
    VolumeStore store = open_store();
    EXPECT_EQ(create_named_volume(store, "first"), ids[20] + kVolumeId);
  }
  ASSERT_TRUE(restart());
  VolumeStore store = open_store();
  EXPECT_EQ(create_named_volume(store, "second"), ids[30] + kVolumeId);
  EXPECT_EQ(get_volume_index(create_named_volume(store, "third")), 41U);
  EXPECT_FALSE(store.create_volume(ids[30], "old id", 0));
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

// The copy of release 0.4.0 logs such an entry without extending the catalog.
TEST_F(VolumeStoreTest, StoresAFreeEntryBeyondTheCatalogOnlyDuringACopy) {
  constexpr VolumeId kFreeId = 8192 * kVolumeId + 65;
  append_record({kFreeId, VolumeState::kFree});
  EXPECT_THAT(get_error_message(restart()), HasSubstr("the catalog is truncated"));
  require_value(prepare_term_history(paths, require_value(read_manifest(paths)).instance));
  EXPECT_THAT(get_error_message(restart()), HasSubstr("the catalog is truncated"));

  require_value(persist_term_history(paths, {.is_copying = 1}));
  const std::string lost_volume_path = paths.get_pages_path(kVolumeId + 20);
  require_value(File::open_path(lost_volume_path, O_WRONLY | O_CREAT));
  EXPECT_THAT(get_error_message(restart()), HasSubstr("the catalog is truncated"));
  ASSERT_TRUE(fs::remove(lost_volume_path));
  ASSERT_TRUE(restart());
  EXPECT_EQ(open_store().get_catalog().get_entries()[65].id, kFreeId);

  append_creation(kVolumeId + 100, "live", 0);
  EXPECT_THAT(get_error_message(restart()), HasSubstr("the catalog is truncated"));
}

}  // namespace
}  // namespace pagepool
