// A damaged catalog gives an error or the newest entries, and always the latter if one file is
// intact.

#include "fuzz/recovery/metadata_damage.h"

namespace pagepool {
namespace {

void run_input(FuzzedDataProvider& input) {
  static StoredInstance instance(/*log_block_count=*/16, /*page_count=*/8);
  static const std::vector<std::byte> kOriginal = [] {
    Catalog catalog =
        require_value(Catalog::open(instance.paths, instance.shared.get_config().instance_id));
    for (std::uint32_t index = 0; index < 20; ++index) {
      require_value(catalog.reserve_index(index));
      VolumeRecord record{StoredInstance::kVolumeId + index, VolumeState::kLive};
      for (const std::string& name : {std::string("old"), std::to_string(index)}) {
        record = record.make_successor(0);
        record.name = VolumeName(name);
        require_value(catalog.store_records({&record, 1}));
      }
    }
    return read_file_bytes(instance.paths.get_catalog_path(0));
  }();

  bool has_intact_file = false;
  for (const int copy_index : {0, 1}) {
    const std::string path = instance.paths.get_catalog_path(copy_index);
    std::vector<std::byte> bytes = kOriginal;
    damage_records(input, bytes, /*record_size_bytes=*/256);
    store_damaged_file(input, path, bytes);
    has_intact_file |= read_file_bytes(path) == kOriginal;
  }

  const auto catalog =
      Catalog::open_read_only(instance.paths, instance.shared.get_config().instance_id);
  PAGEPOOL_CHECK(catalog || !has_intact_file, "{}", catalog.error().message);
  if (!catalog) return;
  const std::vector<CatalogEntry> volumes = catalog->list_volumes();
  PAGEPOOL_CHECK(volumes.size() == 20 || !has_intact_file, "volume_count={}", volumes.size());
  for (const CatalogEntry& volume : volumes) {
    PAGEPOOL_CHECK(volume.name.get_text() == std::to_string(get_volume_index(volume.id)),
                   "volume_id={} name={}", volume.id, volume.name.get_text());
  }
}

}  // namespace
}  // namespace pagepool

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  FuzzedDataProvider input(data, size_bytes);
  pagepool::run_input(input);
  return 0;
}
