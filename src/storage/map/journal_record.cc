#include "storage/map/journal_record.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/checksum.h"
#include "storage/encoding.h"
#include "storage/map/mirrored_item.h"

namespace pagepool {
namespace {

constexpr std::size_t kJournalArrayCount = 7;

struct JournalRecordHeader {
  static constexpr std::uint32_t kMagic = 0x524a5050;  // "PPJR"

  std::uint32_t magic = kMagic;
  std::uint32_t checksum = 0;
  std::uint32_t format_version = kMapFormatVersion;
  std::uint32_t previous_checksum = 0;
  std::uint64_t sequence = 0;
  std::array<std::uint32_t, kJournalArrayCount> lengths{};
  std::array<std::uint32_t, 3> zeros{};
};

static_assert(sizeof(JournalRecordHeader) == 64);

// Both call visit(array) in the order of the encoding.
template <typename Visit>
void visit_arrays(const JournalChanges& changes, const Visit& visit) {
  visit(changes.slots.get_entries());
  visit(changes.segments.get_entries());
  visit(changes.volumes.get_entries());
  visit(changes.terms.get_entries());
  visit(changes.group.get_entries());
  visit(changes.truncations.get_entries());
  visit(std::span(changes.pages));
}

template <typename Visit>
void visit_arrays(JournalRecord& record, const Visit& visit) {
  std::apply([&](auto&... arrays) { (visit(arrays), ...); },
             std::tie(record.slots, record.segments, record.volumes, record.terms, record.group,
                      record.truncations, record.pages));
}

std::uint32_t compute_journal_checksum(std::span<const std::byte> record) {
  return compute_crc32c(record.subspan(offsetof(JournalRecordHeader, format_version)));
}

}  // namespace

std::size_t JournalChanges::get_record_size_bytes() const {
  std::size_t size_bytes = sizeof(JournalRecordHeader);
  visit_arrays(*this, [&](auto entries) { size_bytes += entries.size_bytes(); });
  return pad_to_blocks(size_bytes);
}

void sort_record_entries(std::vector<RecordEntry>& entries) {
  std::ranges::sort(entries, [](const RecordEntry& left, const RecordEntry& right) {
    if (left.get_key() != right.get_key()) return left.get_key() < right.get_key();
    return left.get_version().lsn > right.get_version().lsn;
  });
  const auto has_same_key = [](const RecordEntry& left, const RecordEntry& right) {
    return left.get_key() == right.get_key();
  };
  entries.erase(std::unique(entries.begin(), entries.end(), has_same_key), entries.end());
}

JournalRecord encode_journal_record(const JournalChanges& changes, std::uint64_t sequence,
                                    std::uint32_t previous_checksum) {
  const auto buffer = std::make_shared<const AlignedBuffer>(changes.get_record_size_bytes());
  const std::span<std::byte> blocks = buffer->get_bytes();
  JournalRecordHeader header{.previous_checksum = previous_checksum, .sequence = sequence};
  std::size_t size_bytes = sizeof(header);
  auto* length = header.lengths.begin();
  visit_arrays(changes, [&](auto entries) {
    *length++ = static_cast<std::uint32_t>(entries.size());
    std::ranges::copy(std::as_bytes(entries), blocks.subspan(size_bytes).begin());
    size_bytes += entries.size_bytes();
  });
  std::ranges::fill(blocks.subspan(size_bytes), std::byte{0});
  store_record(header, blocks);
  header.checksum = compute_journal_checksum(blocks.first(size_bytes));
  store_record(header, blocks);

  // A stored record that does not decode would make every later start fail.
  Result<JournalRecord> record = decode_journal_record(buffer, blocks);
  PAGEPOOL_CHECK(record.has_value(), "sequence={} size_bytes={}: {}", sequence, size_bytes,
                 record.error().message);
  return std::move(*record);
}

Result<JournalRecord> decode_journal_record(std::shared_ptr<const AlignedBuffer> buffer,
                                            std::span<std::byte> bytes) {
  const auto make_failure = [](const char* reason) {
    return make_error(ErrorCode::kCorruption, "the journal record has {}", reason);
  };
  if (bytes.size() < sizeof(JournalRecordHeader)) return make_failure("no header");
  const auto header = load_record<JournalRecordHeader>(bytes);
  if (header.magic != JournalRecordHeader::kMagic || header.format_version != kMapFormatVersion)
    return make_failure("no header");

  JournalRecord record{header.sequence, header.checksum, header.previous_checksum};
  std::size_t size_bytes = sizeof(header);
  const auto* length = header.lengths.begin();
  visit_arrays(record, [&]<typename Entry>(std::span<const Entry>& entries) {
    const std::size_t offset_bytes = size_bytes;
    size_bytes += *length * sizeof(Entry);
    if (size_bytes <= bytes.size())
      entries = {reinterpret_cast<const Entry*>(bytes.data() + offset_bytes), *length};
    ++length;
  });
  if (pad_to_blocks(size_bytes) > std::min(bytes.size(), kMaxItemSizeBytes))
    return make_failure("too many entries");
  if (compute_journal_checksum(bytes.first(size_bytes)) != header.checksum)
    return make_failure("a wrong checksum");
  bool is_valid = true;
  visit_arrays(record, [&](auto entries) { is_valid &= are_entries_valid(entries); });
  if (!is_valid) return make_failure("an invalid or unordered entry");

  record.blocks = bytes.first(pad_to_blocks(size_bytes));
  record.buffer = std::move(buffer);
  return record;
}

std::optional<StoreAddress> find_journal_space(const StoreRoot& root, const StoreGeometry& geometry,
                                               std::size_t size_bytes) {
  if (root.extent_count == 0) return std::nullopt;
  const JournalExtent& last = root.get_extents().back();
  if (last.end_bytes + size_bytes > geometry.get_mirror_offset_bytes()) return std::nullopt;
  return geometry.get_address(last.segment, last.end_bytes);
}

void append_journal_record(StoreRoot& root, const StoreGeometry& geometry,
                           const JournalRecord& record, StoreAddress address) {
  PAGEPOOL_CHECK(is_valid_item_range(geometry, address, record.blocks.size()) &&
                     record.previous_checksum == root.journal_checksum,
                 "address={} size_bytes={} previous_checksum={} journal_checksum={}", address,
                 record.blocks.size(), record.previous_checksum, root.journal_checksum);
  if (find_journal_space(root, geometry, 0) != address) {
    PAGEPOOL_CHECK(root.extent_count < kMaxJournalExtentCount, "sequence={}", record.sequence);
    const auto offset_bytes =
        static_cast<std::uint32_t>(geometry.get_segment_offset_bytes(address));
    root.extents[root.extent_count++] = {geometry.get_segment(address), offset_bytes, offset_bytes};
  }
  root.extents[root.extent_count - 1].end_bytes += record.blocks.size();
  root.sequence = record.sequence;
  root.journal_checksum = record.checksum;
}

}  // namespace pagepool
