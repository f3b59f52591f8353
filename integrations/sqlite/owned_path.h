#pragma once

#include "sqlite/open_file.h"

namespace pagepool::sqlite {

// Associates the path of a journal or a WAL with its database while the object exists. xDelete
// names no connection, but each connection has its own copy of the path, so paths are compared by
// address.
class OwnedPath {
 public:
  OwnedPath(const char* path, OpenFile& database);
  OwnedPath(const OwnedPath&) = delete;
  OwnedPath& operator=(const OwnedPath&) = delete;
  ~OwnedPath();

  // Returns null if there is none.
  [[nodiscard]] static OpenFile* find_database(const char* path);

 private:
  const char* path_;
};

}  // namespace pagepool::sqlite
