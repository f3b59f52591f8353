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

}  // namespace
}  // namespace pagepool
