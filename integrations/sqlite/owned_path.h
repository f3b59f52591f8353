#pragma once

namespace pagepool::sqlite {

class DatabaseFile;

// Associates the path of a journal or a WAL with its database while the object exists. xAccess and
// xDelete name no connection, but each connection has its own copy of the path, so paths are
// compared by address.
class OwnedPath {
 public:
  OwnedPath(const char* path, DatabaseFile& database);
  OwnedPath(const OwnedPath&) = delete;
  OwnedPath& operator=(const OwnedPath&) = delete;
  ~OwnedPath();

  // Returns null if there is none.
  [[nodiscard]] static DatabaseFile* find_database(const char* path);

 private:
  const char* path_;
};

}  // namespace pagepool::sqlite
