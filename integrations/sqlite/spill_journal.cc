#include "sqlite/spill_journal.h"

#include <endian.h>

#include <algorithm>
#include <bit>
#include <pagepool/sqlite_format.hpp>

// SQLite's "Database File Format" defines the journal and these constants.

namespace pagepool::sqlite {
namespace {

constexpr std::uint32_t kJournalSectorBytes = 512;
constexpr std::uint32_t kRecordsUntilEndOfFile = 0xffffffff;
constexpr std::uint32_t kChecksumNonce = 0;  // A journal volume has no records of earlier journals.
constexpr std::ptrdiff_t kChecksumStrideBytes = 200;
// A record of that unused page would end the journal.
constexpr std::uint64_t kLockByteOffset = 1 << 30;

// For an empty database, any size will do.
std::size_t read_page_size(VolumeFile& database) {
  constexpr std::uint64_t kFieldOffset = 16;
  std::uint16_t field = 0;
  database.read_bytes(kFieldOffset, std::as_writable_bytes(std::span(&field, 1)));
  const std::size_t size_bytes = be16toh(field);
  return size_bytes >= kJournalSectorBytes && std::has_single_bit(size_bytes) ? size_bytes : 65536;
}

}  // namespace

SpillJournal::SpillJournal(ThreadHandle handle, std::string volume_name, VolumeFile& database)
    : database_(database),
      stored_database_(database.open_stored_file()),
      journal_(std::move(handle), std::move(volume_name)),
      page_(read_page_size(stored_database_)),
      is_saved_(count_units(stored_database_.get_size(), page_.size())) {
  journal_.set_database(database);
  journal_.delete_volume();
  journal_.write_bytes(0, std::as_bytes(std::span(kSqliteJournalMagic)));
  append_word(kRecordsUntilEndOfFile);
  append_word(kChecksumNonce);
  append_word(static_cast<std::uint32_t>(is_saved_.size()));
  append_word(kJournalSectorBytes);
  append_word(static_cast<std::uint32_t>(page_.size()));
  journal_.set_size(kJournalSectorBytes);
}

void SpillJournal::save_original_pages() {
  for (const VolumeFile::ByteRange range : database_.list_changed_ranges()) save_range(range);
  save_range({database_.get_size(), stored_database_.get_size()});
  journal_.flush_changes();
}

void SpillJournal::roll_back_transaction() {
  journal_.discard_changes();
  if (journal_.get_size() != 0) {
    // The page of an incomplete last record has not been overwritten.
    const std::size_t record_bytes = page_.size() + 2 * sizeof(std::uint32_t);
    for (std::uint64_t offset = kJournalSectorBytes; offset + record_bytes <= journal_.get_size();
         offset += record_bytes) {
      std::uint32_t page_number = 0;
      journal_.read_bytes(offset, std::as_writable_bytes(std::span(&page_number, 1)));
      journal_.read_bytes(offset + sizeof(page_number), page_);
      database_.write_bytes((be32toh(page_number) - 1) * page_.size(), page_);
    }
    database_.set_size(is_saved_.size() * page_.size());
    database_.flush_changes();
  }
  journal_.delete_volume();
}

void SpillJournal::save_range(VolumeFile::ByteRange range) {
  const std::uint64_t end_index =
      std::min<std::uint64_t>(count_units(range.end_offset, page_.size()), is_saved_.size());
  for (std::uint64_t index = range.first_offset / page_.size(); index < end_index; ++index) {
    if (is_saved_[index] || index * page_.size() == kLockByteOffset) continue;
    stored_database_.read_bytes(index * page_.size(), page_);
    std::uint32_t checksum = kChecksumNonce;
    for (auto offset = std::ssize(page_) - kChecksumStrideBytes; offset > 0;
         offset -= kChecksumStrideBytes) {
      checksum += std::to_integer<std::uint32_t>(page_[offset]);
    }
    append_word(static_cast<std::uint32_t>(index + 1));
    journal_.write_bytes(journal_.get_size(), page_);
    append_word(checksum);
    is_saved_[index] = true;
  }
}

void SpillJournal::append_word(std::uint32_t value) {
  value = htobe32(value);
  journal_.write_bytes(journal_.get_size(), std::as_bytes(std::span(&value, 1)));
}

}  // namespace pagepool::sqlite
