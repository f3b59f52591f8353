#include "storage/member_record.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "platform/aligned_buffer.h"
#include "storage/commit_file.h"
#include "storage/encoding.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

constexpr std::size_t kMemberRecordOffsetBytes = 32;
constexpr std::array<char, 4> kMemberRecordMagic = {'P', 'P', 'C', '4'};

struct EncodedMemberRecord {
  std::array<char, 4> magic;
  std::uint32_t checksum;
  SequencedMemberRecord contents;
};
static_assert(kMemberRecordOffsetBytes + sizeof(EncodedMemberRecord) == 3752);

}  // namespace

void encode_member_record(const SequencedMemberRecord& record, std::span<std::byte> block) {
  store_record(
      EncodedMemberRecord{kMemberRecordMagic, compute_crc32c(get_record_bytes(record)), record},
      block.subspan(kMemberRecordOffsetBytes));
}

std::optional<FoundMemberRecord> find_member_record(std::span<const std::byte> blocks,
                                                    const InstanceId& instance_id) {
  std::optional<FoundMemberRecord> newest;
  for (std::uint32_t index = 0; index < blocks.size() / kBlockSizeBytes; ++index) {
    const auto [magic, checksum, contents] = load_record<EncodedMemberRecord>(
        blocks.subspan(index * kBlockSizeBytes + kMemberRecordOffsetBytes));
    if (magic == kMemberRecordMagic && checksum == compute_crc32c(get_record_bytes(contents)) &&
        contents.instance_id == instance_id &&
        std::max(contents.record.confirmed.group.record.member_count,
                 contents.record.committed.group.record.member_count) <= kMaxListedMemberCount &&
        (!newest || contents.sequence > newest->sequence)) {
      newest = {contents, index};
    }
  }
  return newest;
}

Result<std::optional<FoundMemberRecord>> read_member_record(const std::string& path,
                                                            const InstanceId& instance_id) {
  Result<File> opened = File::open_path(path, O_RDONLY);
  if (!opened && opened.error().code == ErrorCode::kNotFound) return std::nullopt;
  PAGEPOOL_ASSIGN(const File file, std::move(opened));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  const AlignedBuffer blocks(
      std::min(kCommitFileSizeBytes, round_down(size_bytes, kBlockSizeBytes)));
  if (blocks.get_bytes().empty()) return std::nullopt;
  PAGEPOOL_TRY(read_or_zero_blocks(file, 0, blocks.get_bytes()));
  return find_member_record(blocks.get_bytes(), instance_id);
}

}  // namespace pagepool
