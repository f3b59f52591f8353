// How the SQLite VFS stores a file in a volume: page 0 starts with a SqliteFileHeader, and the
// file's bytes start at page 1. docs/formats.md is the reference. It needs C++20.
#ifndef PAGEPOOL_SQLITE_FORMAT_HPP
#define PAGEPOOL_SQLITE_FORMAT_HPP

#include <pagepool/pagepool.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace pagepool {

// Keeps a database from overwriting a volume of raw pages that has the same name.
inline constexpr std::string_view kSqliteVolumePrefix = "sqlite.";
inline constexpr const char* kSqliteJournalSuffix = "-journal";
inline constexpr const char* kSqliteWalSuffix = "-wal";
// The longest suffix is that of a super-journal.
inline constexpr std::size_t kMaxSqliteDatabaseNameLength = PAGEPOOL_MAX_VOLUME_NAME_LENGTH -
                                                            kSqliteVolumePrefix.size() -
                                                            std::string_view("-mj123456789").size();

inline constexpr std::array<char, 16> kSqliteFileMagic = {"pagepool file 1"};

// All zeros is an empty file.
struct SqliteFileHeader {
  bool operator==(const SqliteFileHeader&) const = default;

  std::array<char, 16> magic{};
  std::uint64_t size_bytes = 0;
  // 1 in a journal or super-journal that contains the path of a file in another instance, and in
  // the record of a commit over two instances until a restore without the log.
  std::uint64_t names_other_instance = 0;
  // The volume id of the database, in itself, its journal and its WAL. In a super-journal, a hash
  // of those of all its databases. Adoptions and releases before 0.5.0 store 0.
  std::uint64_t owner_id = 0;
};

inline constexpr std::array<char, 16> kSqliteDatabaseHeaderMagic = {"SQLite format 3"};

// A rollback journal starts with these bytes, and so does the end of its super-journal record.
inline constexpr std::array<std::uint8_t, 8> kSqliteJournalMagic = {0xd9, 0xd5, 0x05, 0xf9,
                                                                    0x20, 0xa1, 0x63, 0xd7};

// The last bytes of the journal of a transaction over several databases. The path of the
// super-journal precedes them. The integers are big-endian.
struct SqliteJournalTrailer {
  std::uint32_t path_length;
  std::uint32_t path_checksum;
  std::array<std::uint8_t, 8> magic;
};

// `full_path` is a path of the VFS, whose last component is the name of the file.
[[nodiscard]] inline std::string get_sqlite_volume_name(std::string_view full_path) {
  return std::string(kSqliteVolumePrefix).append(full_path.substr(full_path.rfind('/') + 1));
}

inline constexpr const char* kSqliteRecordPrefix = "sqlite-prepared.";

// The record of a commit over two instances that changes a database or its WAL.
[[nodiscard]] inline std::string get_sqlite_record_name(std::uint32_t database_id, bool is_wal) {
  return kSqliteRecordPrefix + std::to_string(database_id) + (is_wal ? kSqliteWalSuffix : "");
}

}  // namespace pagepool

#endif  // PAGEPOOL_SQLITE_FORMAT_HPP
