#include "sqlite/owned_path.h"

#include <map>

#include "sqlite/thread_handle.h"

namespace pagepool::sqlite {
namespace {

// The caller holds table_mutex. The map is never destroyed: connections may close in atexit.
std::map<const char*, DatabaseFile*>& get_path_table() {
  static auto* const kTable = new std::map<const char*, DatabaseFile*>;
  return *kTable;
}

}  // namespace

OwnedPath::OwnedPath(const char* path, DatabaseFile& database) : path_(path) {
  const std::lock_guard guard(table_mutex);
  get_path_table().emplace(path, &database);
}

OwnedPath::~OwnedPath() {
  const std::lock_guard guard(table_mutex);
  get_path_table().erase(path_);
}

DatabaseFile* OwnedPath::find_database(const char* path) {
  const std::lock_guard guard(table_mutex);
  const auto entry = get_path_table().find(path);
  return entry == get_path_table().end() ? nullptr : entry->second;
}

}  // namespace pagepool::sqlite
