// A damaged manifest gives an error or the newest values. One with arbitrary values and valid
// checksums does not crash recovery.

#include "fuzz/recovery/metadata_damage.h"
#include "storage/encoding.h"

namespace pagepool {
namespace {

void run_input(FuzzedDataProvider& input) {
  static StoredInstance instance(/*log_block_count=*/16, /*page_count=*/8);
  static const std::vector<std::byte> kOriginal = [] {
    instance.append_batch({{1, 1}});
    instance.checkpoint();
    require_value(persist_pool_record(instance.paths, {.generation = 9}));
    return read_file_bytes(instance.paths.get_manifest_path());
  }();
  static Catalog catalog = require_value(
      Catalog::open_read_only(instance.paths, instance.shared.get_config().instance_id));

  std::vector<std::byte> bytes = kOriginal;
  damage_records(input, bytes, kBlockSizeBytes);
  const bool is_forged = input.ConsumeBool();
  for (std::size_t offset = 0; is_forged && offset < bytes.size(); offset += kBlockSizeBytes) {
    const auto block = std::span(bytes).subspan(offset, kBlockSizeBytes);
    store_record(compute_crc32c(block.subspan(12)), block.subspan(8));
  }
  store_damaged_file(input, instance.paths.get_manifest_path(), bytes);

  const Result<Manifest> manifest = read_manifest(instance.paths);
  if (!manifest) return;
  PrivateVersionTable table;
  const Result<LogScan> log =
      recover_versions(instance.paths, *manifest, catalog, StoredRuns(), table);
  PAGEPOOL_CHECK(is_forged || (log && manifest->tail_lsn == instance.next_lsn &&
                               manifest->pool.generation == 9),
                 "tail_lsn={} generation={}", manifest->tail_lsn, manifest->pool.generation);
}

}  // namespace
}  // namespace pagepool

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  FuzzedDataProvider input(data, size_bytes);
  pagepool::run_input(input);
  return 0;
}
