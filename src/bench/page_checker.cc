#include "bench/page_checker.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/units.h"
#include "storage/manifest.h"

namespace pagepool::bench {
namespace {

// By ContentKind.
constexpr auto kRecordMagics =
    std::to_array<std::string_view>({"pagepool bench record 1", "pagepool bench record 2"});
static_assert(kRecordMagics.size() == kContentKindNames.size());

// A record file is this header followed by WriteRecord::get_storage().
struct RecordHeader {
  FixedString<23> magic;
  DataSet data_set;
  LogicalTime logical_time = 0;
  std::uint32_t checksum = 0;  // CRC32C of the file with 0 in this field.
};
static_assert(std::has_unique_object_representations_v<RecordHeader>);

std::uint32_t compute_record_checksum(RecordHeader header, const WriteRecord& record) {
  header.checksum = 0;
  std::uint32_t checksum = compute_crc32c(std::as_bytes(std::span(&header, 1)));
  for (const std::span<std::byte> part : record.get_storage()) {
    for (std::size_t offset = 0; offset < part.size(); offset += kGiB) {
      checksum =
          compute_crc32c(part.subspan(offset, std::min(kGiB, part.size() - offset)), checksum);
    }
  }
  return checksum;
}

}  // namespace

Result<PageChecker> PageChecker::create(const DataSet& data_set, ContentKind content_kind,
                                        LogicalTime initial_time) {
  PAGEPOOL_ASSIGN(WriteRecord record, WriteRecord::create(data_set.page_count, initial_time));
  return PageChecker(data_set, content_kind, std::move(record));
}

PageChecker::PageChecker(const DataSet& data_set, ContentKind content_kind, WriteRecord record)
    : data_set_(data_set),
      contents_(content_kind, data_set.content_seed, data_set.page_size_bytes),
      record_(std::move(record)) {}

Result<PageChecker> PageChecker::load_record(const std::string& path) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDONLY));
  RecordHeader header;
  const Status status = file.read_at(0, std::as_writable_bytes(std::span(&header, 1)));
  const auto* const magic = std::ranges::find(kRecordMagics, header.magic.get_text());
  if (!status || magic == kRecordMagics.end() ||
      !is_valid_page_size(header.data_set.page_size_bytes)) {
    return make_error(ErrorCode::kCorruption, "{} is not a file from bench --save-record", path);
  }
  const auto content_kind = static_cast<ContentKind>(magic - kRecordMagics.begin());
  PAGEPOOL_ASSIGN(PageChecker checker, create(header.data_set, content_kind, header.logical_time));
  std::uint64_t offset_bytes = sizeof(header);
  for (const std::span<std::byte> part : checker.record_.get_storage()) {
    PAGEPOOL_TRY(file.read_at(offset_bytes, part));
    offset_bytes += part.size();
  }
  if (header.checksum != compute_record_checksum(header, checker.record_)) {
    return make_error(ErrorCode::kCorruption, "record {} is damaged: its checksum is wrong", path);
  }
  return checker;
}

Status PageChecker::save_record(const File& file) const {
  RecordHeader header{
      .magic = FixedString<23>(kRecordMagics[static_cast<std::size_t>(get_content_kind())]),
      .data_set = data_set_,
      .logical_time = record_.get_logical_time()};
  header.checksum = compute_record_checksum(header, record_);
  PAGEPOOL_TRY(file.write_at(0, std::as_bytes(std::span(&header, 1))));
  std::uint64_t offset_bytes = sizeof(header);
  for (const std::span<std::byte> part : record_.get_storage()) {
    PAGEPOOL_TRY(file.write_at(offset_bytes, part));
    offset_bytes += part.size();
  }
  return file.sync_data();
}

PageLabel PageChecker::begin_write(std::uint32_t page_number, char* page) {
  const PageLabel label{page_number, record_.begin_write()};
  contents_.fill_page(label, page);
  return label;
}

std::optional<Violation> PageChecker::check_read(std::uint32_t page_number,
                                                 const ReadTicket& ticket,
                                                 std::optional<std::string_view> page) {
  const auto make_violation = [&](ViolationKind kind, std::string_view contents) {
    return Violation{kind, fmt::format("page {} contains {}; expected write {} or a later one",
                                       page_number, contents, ticket.previous.write_id)};
  };
  const std::optional<PageLabel> label = page ? contents_.decode_page(*page) : PageLabel{};
  if (!label ||
      (label->write_id > ticket.start_time && label->write_id > record_.get_logical_time())) {
    return make_violation(ViolationKind::kTorn,
                          fmt::format("{} bytes that match no write", page->size()));
  }
  if (label->write_id != 0 && label->page_number != page_number) {
    return make_violation(ViolationKind::kMisplaced,
                          fmt::format("write {} of page {}", label->write_id, label->page_number));
  }
  if (record_.complete_read(ticket, {page_number, label->write_id})) return std::nullopt;
  if (label->write_id == 0) return make_violation(ViolationKind::kLost, "no data");
  return make_violation(ViolationKind::kStale, fmt::format("write {}", label->write_id));
}

}  // namespace pagepool::bench
