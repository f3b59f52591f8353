#pragma once

#include <string>
#include <string_view>

namespace pagepool::sqlite {

// A full path is "pagepool:SOCKET_PATH/NAME". SQLite appends suffixes to it and passes the results
// without URI parameters, so the path itself has to identify the server.
struct FilePath {
  std::string socket_path;
  std::string volume_name;
};

[[nodiscard]] bool is_full_path(std::string_view path);

// These throw SqliteError for an invalid argument. `socket_path` may be null or relative.
[[nodiscard]] std::string make_full_path(const char* socket_path, const std::string& database_name);
[[nodiscard]] FilePath parse_full_path(const std::string& path);

}  // namespace pagepool::sqlite
