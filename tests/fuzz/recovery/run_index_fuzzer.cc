// A damaged run index gives an error or the stored versions. One with arbitrary values and a valid
// checksum names no image outside the spare file, and no page outside its volume.

#include "fuzz/recovery/metadata_damage.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kPageCount = 8;
constexpr std::uint32_t kSegmentPageCount = 2;
constexpr std::uint64_t kSegmentCount = 4;
constexpr std::uint64_t kSpareBytes =
    kSegmentCount * kSegmentPageCount * StoredInstance::kPageSizeBytes;
constexpr VolumeId kVolumeId = StoredInstance::kVolumeId;

void run_input(FuzzedDataProvider& input) {
  static const StoredInstance kInstance(/*log_block_count=*/16, kPageCount);
  static const Manifest kManifest = require_value(read_manifest(kInstance.paths));
  static const Catalog kCatalog =
      require_value(Catalog::open_read_only(kInstance.paths, kManifest.instance.instance_id));
  const RunIndex original{
      .first_lsn = kFirstLsn,
      .end_lsn = kFirstLsn + 10,
      .segments = {3, 1},
      .images = {{{kVolumeId, 0}, 1, 7}, {{kVolumeId, 2}, 2, 8}, {{kVolumeId, 5}, 3, 9}},
      .in_place_pages = {{{kVolumeId, 7}, 4, 10}},
      .truncations = {{kFirstLsn + 5, 0, 6}}};
  const AlignedBuffer encoded = encode_run_index(original);
  std::vector<std::byte> bytes;
  for (int copy_index = 0; copy_index < 2; ++copy_index)
    std::ranges::copy(encoded.get_bytes(), std::back_inserter(bytes));
  damage_records(input, bytes, kBlockSizeBytes);
  std::filesystem::resize_file(kInstance.paths.get_spare_path(), kSpareBytes);
  store_damaged_file(input, kInstance.paths.get_spare_index_path(), bytes);

  const bool is_forged = input.ConsumeBool();
  Manifest manifest = kManifest;
  manifest.tail_lsn = original.end_lsn;
  const std::uint32_t checksum =
      compute_crc32c(is_forged ? std::span(bytes).first(kBlockSizeBytes) : encoded.get_bytes());
  manifest.spare = {0, {0, kBlockSizeBytes, checksum}, 1, kSegmentPageCount, kSegmentCount};
  if (is_forged) {
    manifest.spare.sweep_position = input.ConsumeIntegral<SweepPosition>();
    manifest.spare.run_count = input.ConsumeIntegralInRange(1U, 2U);
    manifest.spare.segment_page_count ^= input.ConsumeIntegral<std::uint32_t>();
  }

  const Result<StoredRuns> runs = StoredRuns::load(kInstance.paths, manifest);
  if (!runs) return;
  PrivateVersionTable table;
  require_value(runs->apply_versions(kCatalog, table));
  for (PageKey key{kVolumeId, 0}; key.page_number < 256; ++key.page_number) {
    const Lsn lsn = table.get_version(key).lsn;
    PAGEPOOL_CHECK(lsn < (key.page_number < kPageCount ? manifest.tail_lsn : 1) &&
                       runs->find_image(key, lsn).value_or(0) < kSpareBytes,
                   "page_number={} lsn={}", key.page_number, lsn);
  }
  for (const RunPage& page : original.images) {
    PAGEPOOL_CHECK(is_forged || table.get_version(page.key) == original.get_version(page),
                   "page_number={}", page.key.page_number);
  }
}

}  // namespace
}  // namespace pagepool

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size_bytes) {
  std::ignore = pagepool::decode_run_index(std::as_bytes(std::span(data, size_bytes)),
                                           pagepool::kSegmentPageCount);
  FuzzedDataProvider input(data, size_bytes);
  pagepool::run_input(input);
  return 0;
}
