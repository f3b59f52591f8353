#include "platform/state_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <vector>

#include "platform/file_attributes.h"
#include "platform/host_witness.h"

namespace pagepool {
namespace {

// Returns 0 if this user can write or create the directory `path`.
int get_write_access_errno(const std::string& path) {
  const std::string directory = find_existing_ancestor(path) + "/.";
  return ::faccessat(AT_FDCWD, directory.c_str(), W_OK | X_OK, AT_EACCESS) == 0 ? 0 : errno;
}

// The result ends with '/', or is empty after an error.
std::string resolve_directory_prefix(const std::string& path) {
  std::error_code error;
  return std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error) / "";
}

// Returns an empty string unless the variable starts with an absolute path.
std::string get_path_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr && value[0] == '/' ? value : "";
}

}  // namespace

std::string choose_state_directory(const std::string& data_directory) {
  std::vector<std::string> candidates;
  // systemd sorts this list, so the packaged unit cannot put kSystemStateDirectory first.
  const std::string paths = get_path_variable("STATE_DIRECTORY");
  if (!paths.empty() &&
      (paths + ':').find(std::string(":") + kSystemStateDirectory + ':') == std::string::npos) {
    candidates.push_back(paths.substr(0, paths.find(':')));
  }
  candidates.emplace_back(kSystemStateDirectory);
  if (const std::string path = get_path_variable("XDG_STATE_HOME"); !path.empty())
    candidates.push_back(path + "/pagepool");
  if (const std::string path = get_path_variable("HOME"); !path.empty())
    candidates.push_back(path + "/.local/state/pagepool");
  for (const std::string& path : candidates) {
    if (get_write_access_errno(path) == 0 && check_state_directory(path, data_directory))
      return path;
  }
  return kTemporaryStateDirectory;
}

Status check_state_directory(const std::string& path, const std::string& data_directory) {
  std::error_code error;
  const int system_errno = get_write_access_errno(std::filesystem::absolute(path, error));
  std::string reason;
  if (std::ranges::count(std::array{EACCES, ENOTDIR, ENOENT, ELOOP, ENAMETOOLONG}, system_errno) !=
      0) {
    reason = fmt::format("{}; expected a directory that uid={} can write or create",
                         std::strerror(system_errno), ::geteuid());
  } else if (is_inside_directory(path, data_directory)) {
    reason = fmt::format("it must be outside --data-dir '{}', whose rollback it detects",
                         data_directory);
  } else if (resolve_directory_prefix(path) == resolve_directory_prefix(kMappedWitnessDirectory)) {
    reason = "that directory has the witness's other file; choose one that outlasts a reboot";
  } else {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid --state-dir '{}': {}", path, reason);
}

bool is_inside_directory(const std::string& path, const std::string& directory) {
  const std::string prefix = resolve_directory_prefix(directory);
  return !prefix.empty() && resolve_directory_prefix(path).starts_with(prefix);
}

std::string find_existing_ancestor(const std::string& path) {
  std::filesystem::path ancestor = path;
  struct stat status {};
  while (::lstat(ancestor.c_str(), &status) != 0 && errno == ENOENT && ancestor.has_relative_path())
    ancestor = ancestor.parent_path();
  return ancestor;
}

Status create_state_directory(const std::string& path) {
  std::filesystem::path directory = find_existing_ancestor(path);
  if (directory == path) return {};
  const auto open_directory = [&](int flags) {
    return File(FileDescriptor(::open(directory.c_str(), flags | O_DIRECTORY | O_CLOEXEC)),
                directory);
  };
  PAGEPOOL_ASSIGN(const FileAttributes owner, get_file_attributes(open_directory(O_PATH)));
  for (const std::filesystem::path& name :
       std::filesystem::path(path).lexically_relative(directory)) {
    const File parent = open_directory(O_RDONLY);  // It may be unreadable.
    directory /= name;
    if (::mkdir(directory.c_str(), 0755) == 0) {
      PAGEPOOL_TRY(copy_file_owner(owner, open_directory(O_RDONLY | O_NOFOLLOW)));
      if (parent.get_descriptor() >= 0) PAGEPOOL_TRY(parent.sync_data());
    } else if (errno != EEXIST) {
      return make_system_error(errno, "cannot create the state directory '{}'", path);
    }
  }
  return {};
}

}  // namespace pagepool
