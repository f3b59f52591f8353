#include "sqlite/file_path.h"

#include <fmt/core.h>

#include <filesystem>
#include <pagepool/sqlite_format.hpp>

#include "sqlite/sqlite_error.h"

namespace pagepool::sqlite {
namespace {

constexpr std::string_view kPathPrefix = "pagepool:";
constexpr std::string_view kDeferredPrefix = "/.";

std::string remove_deferred_prefix(std::string socket_path) {
  while (socket_path.starts_with(kDeferredPrefix) && socket_path[kDeferredPrefix.size()] == '/') {
    socket_path.erase(0, kDeferredPrefix.size());
  }
  return socket_path;
}

}  // namespace

bool is_full_path(std::string_view path) {
  return path.starts_with(kPathPrefix) && path.substr(kPathPrefix.size()).starts_with('/');
}

bool is_deferred_path(std::string_view path) {
  return path.starts_with(fmt::format("{}{}/", kPathPrefix, kDeferredPrefix));
}

std::string make_full_path(const char* socket_path, const std::string& database_name,
                           pagepool_commit_mode commit_mode) {
  if (socket_path == nullptr || *socket_path == '\0') {
    throw SqliteError(SQLITE_CANTOPEN,
                      fmt::format("database '{0}' has no socket parameter; open "
                                  "file:{0}?vfs=pagepool&socket=PATH, or file:{0}?vfs=unix for an "
                                  "ordinary file",
                                  database_name));
  }
  if (database_name.size() > kMaxSqliteDatabaseNameLength ||
      database_name.find('/') != std::string::npos) {
    throw SqliteError(SQLITE_CANTOPEN,
                      fmt::format("a database name has at most {} bytes and no '/': '{}'",
                                  kMaxSqliteDatabaseNameLength, database_name));
  }
  return fmt::format(
      "{}{}{}/{}", kPathPrefix, commit_mode == PAGEPOOL_COMMIT_DEFERRED ? kDeferredPrefix : "",
      remove_deferred_prefix(std::filesystem::absolute(socket_path).string()), database_name);
}

FilePath parse_full_path(const std::string& path) {
  if (!is_full_path(path)) {
    throw SqliteError(SQLITE_CANTOPEN, fmt::format("'{}' belongs to another VFS", path));
  }
  const std::size_t separator_index = path.rfind('/');
  return {.socket_path = remove_deferred_prefix(
              path.substr(kPathPrefix.size(), separator_index - kPathPrefix.size())),
          .volume_name = get_sqlite_volume_name(path)};
}

}  // namespace pagepool::sqlite
