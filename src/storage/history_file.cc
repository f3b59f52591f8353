#include "storage/history_file.h"

#include <algorithm>
#include <tuple>

#include "base/checksum.h"
#include "base/fixed_string.h"
#include "platform/file.h"
#include "storage/durable_file.h"
#include "storage/encoding.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

struct EncodedRecord {
  [[nodiscard]] std::uint32_t compute_checksum() const {
    return compute_crc32c(get_record_bytes(*this).subspan(sizeof(checksum)));
  }

  std::uint32_t checksum = 0;  // Of the rest of the record.
  std::uint32_t format_version = kFormatVersion;
  std::uint64_t sequence_number = 0;
  FixedString<kMaxHistoryTextLength> text;
};

static_assert(sizeof(EncodedRecord) == kHistoryRecordBytes, "increment kFormatVersion");

}  // namespace

Result<std::vector<HistoryRecord>> load_history_file(const std::string& path,
                                                     std::uint32_t record_count) {
  Result<File> opened = File::open_path(path, O_RDWR | O_CREAT);
  if (!opened && is_full_disk_errno(opened.error().system_errno))
    return std::vector<HistoryRecord>();
  PAGEPOOL_ASSIGN(const File file, std::move(opened));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  std::vector<EncodedRecord> encoded_records(
      std::min<std::uint64_t>(record_count, size_bytes / kHistoryRecordBytes));
  PAGEPOOL_TRY(read_or_zero_blocks(file, 0, std::as_writable_bytes(std::span(encoded_records))));
  if (encoded_records.size() < record_count) {
    PAGEPOOL_TRY(sync_directory(get_parent_directory(path)));
    // Resizes must work on a full disk. Each write then reports its own failure.
    std::ignore = file.allocate_range(0, record_count * kHistoryRecordBytes);
  }
  std::vector<HistoryRecord> records;
  for (std::uint32_t index = 0; index < encoded_records.size(); ++index) {
    const EncodedRecord& record = encoded_records[index];
    if (record.format_version == kFormatVersion && record.checksum == record.compute_checksum()) {
      records.push_back({index, record.sequence_number, std::string(record.text.get_text())});
    }
  }
  return records;
}

Status write_history_records(const std::string& path, std::span<const HistoryRecord> records) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDWR | O_CREAT));
  for (const HistoryRecord& record : records) {
    EncodedRecord encoded{.sequence_number = record.sequence_number,
                          .text = FixedString<kMaxHistoryTextLength>(record.text)};
    encoded.checksum = encoded.compute_checksum();
    PAGEPOOL_TRY(
        file.write_at(record.record_index * kHistoryRecordBytes, get_record_bytes(encoded)));
  }
  return file.sync_data();
}

}  // namespace pagepool
