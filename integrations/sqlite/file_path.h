#pragma once

#include <pagepool/pagepool.h>

#include <string>
#include <string_view>

namespace pagepool::sqlite {

// A full path is "pagepool:SOCKET_PATH/NAME". SQLite appends suffixes to it and passes the results
// without URI parameters, so the path itself has to identify the server.
//
// With commit=deferred, "/." precedes SOCKET_PATH, because connections with equal full paths can
// share one open file (cache=shared), and with it the commit mode.
struct FilePath {
  std::string socket_path;
  std::string volume_name;
};

[[nodiscard]] bool is_full_path(std::string_view path);
[[nodiscard]] bool is_deferred_path(std::string_view path);

// These throw SqliteError for an invalid argument. `socket_path` may be null or relative.
[[nodiscard]] std::string make_full_path(const char* socket_path, const std::string& database_name,
                                         pagepool_commit_mode commit_mode);
[[nodiscard]] FilePath parse_full_path(const std::string& path);

}  // namespace pagepool::sqlite
