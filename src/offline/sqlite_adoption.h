#pragma once

#include "offline/offline_reader.h"
#include "offline/volume_adoption.h"

// The parts of an adoption that concern a volume of the SQLite VFS.

namespace pagepool {

// Returns true if the input is a SQLite database that must be copied behind a header page. Refuses
// an input that SQLite could not read, or would read without some of its transactions.
Result<bool> inspect_sqlite_input(const AdoptionOptions& options, std::uint32_t page_size_bytes,
                                  const VolumeObserver& observer);

// Refuses a name under which the VFS cannot open a database, or would apply another one's journal.
Status check_sqlite_volume_name(const std::string& volume_name, const Catalog& catalog);

// Creates `pages_path` with the header page and the contents of `input_path`.
Status copy_sqlite_database(const std::string& input_path, const std::string& pages_path,
                            std::uint32_t page_size_bytes);

// Whether the current pages of `volume` are what copy_sqlite_database() writes, and no journal or
// WAL volume can have further transactions.
[[nodiscard]] bool is_sqlite_database_copy(const std::string& input_path, OfflineReader& reader,
                                           const CatalogEntry& volume);

}  // namespace pagepool
