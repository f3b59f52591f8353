#include "sqlite/file_path.h"

#include <fmt/core.h>

#include <filesystem>

#include "base/page_key.h"
#include "sqlite/sqlite_error.h"

namespace pagepool::sqlite {
namespace {

constexpr std::string_view kPathPrefix = "pagepool:";
// Keeps a database from overwriting a volume of raw pages that has the same name.
constexpr std::string_view kVolumePrefix = "sqlite.";
constexpr std::string_view kLongestSuffix = "-mj123456789";  // Of a super-journal.
constexpr std::size_t kMaxDatabaseNameLength =
    kMaxVolumeNameLength - kVolumePrefix.size() - kLongestSuffix.size();

}  // namespace

bool is_full_path(std::string_view path) {
  return path.starts_with(kPathPrefix) && path.substr(kPathPrefix.size()).starts_with('/');
}

std::string make_full_path(const char* socket_path, const std::string& database_name) {
  if (socket_path == nullptr || *socket_path == '\0') {
    throw SqliteError(SQLITE_CANTOPEN,
                      fmt::format("database '{0}' has no socket parameter; open "
                                  "file:{0}?vfs=pagepool&socket=PATH, or file:{0}?vfs=unix for an "
                                  "ordinary file",
                                  database_name));
  }
  if (database_name.size() > kMaxDatabaseNameLength ||
      database_name.find('/') != std::string::npos) {
    throw SqliteError(SQLITE_CANTOPEN,
                      fmt::format("a database name has at most {} bytes and no '/': '{}'",
                                  kMaxDatabaseNameLength, database_name));
  }
  return fmt::format("{}{}/{}", kPathPrefix, std::filesystem::absolute(socket_path).string(),
                     database_name);
}

FilePath parse_full_path(const std::string& path) {
  if (!is_full_path(path)) {
    throw SqliteError(SQLITE_CANTOPEN, fmt::format("'{}' belongs to another VFS", path));
  }
  const std::size_t separator_index = path.rfind('/');
  return {.socket_path = path.substr(kPathPrefix.size(), separator_index - kPathPrefix.size()),
          .volume_name = std::string(kVolumePrefix) + path.substr(separator_index + 1)};
}

}  // namespace pagepool::sqlite
