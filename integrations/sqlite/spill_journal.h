#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sqlite/volume_file.h"

namespace pagepool::sqlite {

// The rollback journal of a transaction that outgrows one write while SQLite has no journal file:
// in the journal modes MEMORY and OFF, and in builds with SQLITE_ENABLE_BATCH_ATOMIC_WRITE. It has
// SQLite's format, so SQLite's own recovery rolls the transaction back.
class SpillJournal {
 public:
  // `database` outlives the object, and no part of the transaction is stored yet.
  SpillJournal(ThreadHandle handle, std::string volume_name, VolumeFile& database);

  // Stores the original of each page that the database's next flush overwrites or truncates.
  void save_original_pages();
  void commit_transaction() { journal_.delete_volume(); }
  // Restores the stored database unless the journal is gone. It can be repeated after a failure.
  void roll_back_transaction();

 private:
  void save_range(VolumeFile::ByteRange range);
  void append_word(std::uint32_t value);

  VolumeFile& database_;
  VolumeFile stored_database_;
  VolumeFile journal_;
  std::vector<std::byte> page_;  // A buffer with SQLite's page size.
  std::vector<bool> is_saved_;   // For each page of the original database.
};

}  // namespace pagepool::sqlite
