#include "platform/state_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <vector>

namespace pagepool {
namespace {

bool is_writable_or_creatable(std::filesystem::path path) {
  while (::faccessat(AT_FDCWD, (path / ".").c_str(), W_OK | X_OK, AT_EACCESS) != 0) {
    if (errno != ENOENT || !path.has_relative_path()) return false;
    path = path.parent_path();
  }
  return true;
}

// Returns an empty string unless the variable starts with an absolute path.
std::string get_path_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr && value[0] == '/' ? value : "";
}

}  // namespace

std::string choose_state_directory() {
  std::vector<std::string> candidates;
  if (const std::string paths = get_path_variable("STATE_DIRECTORY"); !paths.empty())
    candidates.push_back(paths.substr(0, paths.find(':')));
  candidates.emplace_back(kSystemStateDirectory);
  if (const std::string path = get_path_variable("XDG_STATE_HOME"); !path.empty())
    candidates.push_back(path + "/pagepool");
  if (const std::string path = get_path_variable("HOME"); !path.empty())
    candidates.push_back(path + "/.local/state/pagepool");
  candidates.emplace_back(kTemporaryStateDirectory);
  for (const std::string& path : candidates) {
    if (is_writable_or_creatable(path)) return path;
  }
  return kSystemStateDirectory;
}

Status create_state_directory(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (!error) return {};
  return make_system_error(error.value(), "cannot create the state directory '{}'", path);
}

}  // namespace pagepool
