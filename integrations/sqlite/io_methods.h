#pragma once

#include <memory>

#include "sqlite/database_file.h"

namespace pagepool::sqlite {

// What SQLite allocates for each file of this VFS.
struct FileSlot : sqlite3_file {
  OpenFile* file;  // Owned; xClose destroys it.
};

// Makes `slot`, which has the size of a FileSlot, forward its methods to `file`.
void install_file(sqlite3_file* slot, std::unique_ptr<OpenFile> file);

// Throws std::bad_cast for a journal.
[[nodiscard]] DatabaseFile& get_database_file(sqlite3_file* slot);

}  // namespace pagepool::sqlite
