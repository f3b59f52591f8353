#include "sqlite/owned_path.h"

#include <map>

namespace pagepool::sqlite {
namespace {

// The caller holds table_mutex. The map is never destroyed: connections may close in atexit.
std::map<const char*, OpenFile*>& get_path_table() {
  static auto* const kTable = new std::map<const char*, OpenFile*>;
  return *kTable;
}

}  // namespace

OwnedPath::OwnedPath(const char* path, OpenFile& database) : path_(path) {
  const std::lock_guard guard(table_mutex);
  get_path_table().emplace(path, &database);
}

OwnedPath::~OwnedPath() {
  const std::lock_guard guard(table_mutex);
  get_path_table().erase(path_);
}

OpenFile* OwnedPath::find_database(const char* path) {
  const std::lock_guard guard(table_mutex);
  const auto entry = get_path_table().find(path);
  return entry == get_path_table().end() ? nullptr : entry->second;
}

}  // namespace pagepool::sqlite
