#include "storage/map/root_record.h"

#include <algorithm>

#include "storage/map/record_entry.h"
#include "storage/mirrored_record.h"

namespace pagepool {
namespace {

constexpr std::size_t kRootPayloadOffsetBytes = offsetof(StoreRoot, instance_id);

bool are_root_values_valid(const StoreRoot& root) {
  return root.retained_lsn <= root.tail_lsn && root.tail_lsn >> kLsnBitCount == 0 &&
         root.extent_count <= kMaxJournalExtentCount &&
         std::ranges::all_of(root.get_extents(), [](const JournalExtent& extent) {
           return extent.begin_bytes < extent.end_bytes &&
                  (extent.begin_bytes | extent.end_bytes) % kBlockSizeBytes == 0;
         });
}

}  // namespace

void encode_root(const StoreRoot& root, std::span<std::byte> block) {
  encode_record_block({RecordKind::kRoot, kMapFormatVersion, root.sequence},
                      get_record_bytes(root).subspan(kRootPayloadOffsetBytes), block);
}

Result<StoreRoot> decode_root(std::span<const std::byte> block, const InstanceId& instance_id) {
  StoreRoot root;
  const std::optional<RecordBlockHeader> header = decode_record_block(
      block, std::as_writable_bytes(std::span(&root, 1)).subspan(kRootPayloadOffsetBytes));
  if (!header || header->kind != RecordKind::kRoot || header->format_version != kMapFormatVersion ||
      header->sequence == 0 || root.instance_id != instance_id || !are_root_values_valid(root))
    return make_error(ErrorCode::kCorruption, "the block has no intact root of this instance");
  root.sequence = header->sequence;
  return root;
}

}  // namespace pagepool
