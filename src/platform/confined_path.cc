#include "platform/confined_path.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <climits>
#include <cstdio>
#include <filesystem>

namespace pagepool {
namespace {

constexpr int kMaxFollowedLinkCount = 40;  // As in the kernel.

// Returns 0 unless this process is root and the data directory belongs to another user.
uid_t get_confining_user_id() {
  const PinnedPath::Target* directory = find_first_pinned_directory();
  const uid_t user_id = directory != nullptr ? directory->attributes.user_id : 0;
  return user_id != 0 && ::geteuid() == 0 ? user_id : 0;
}

Failure make_ownership_error(const std::string& path, uid_t owner_id) {
  return make_error(ErrorCode::kPermissionDenied,
                    "root does not use '{}': it leads to a file that does not belong to uid {}, "
                    "the owner of the data directory; correct the path, or that file's owner",
                    path, owner_id);
}

// Resolves a path one descriptor at a time, so that no component can change after its check.
struct PathWalk {
  // Returns 0 or an errno. Only the last component may be missing, and `file` is then invalid.
  int walk_path(int start_descriptor, const std::filesystem::path& path) {
    file.reset(::openat(start_descriptor, path.is_absolute() ? "/" : ".", O_PATH | O_CLOEXEC));
    if (::fstat(file.get(), &file_status) != 0) return errno;
    for (const std::filesystem::path& component : path.relative_path()) {
      if (component.empty()) continue;
      if (!file.is_valid()) return ENOENT;
      if (const int system_errno = enter_component(component)) return system_errno;
    }
    return 0;
  }

  int enter_component(const std::string& component) {
    parent = std::move(file);
    parent_user_id = file_status.st_uid;
    name = component;
    file.reset(::openat(parent.get(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (!file.is_valid()) return errno == ENOENT ? 0 : errno;
    if (::fstat(file.get(), &file_status) != 0) return errno;
    const bool is_symbolic_link = S_ISLNK(file_status.st_mode);
    if (is_symbolic_link || (!S_ISDIR(file_status.st_mode) && file_status.st_nlink != 1))
      has_link_of_owner |= parent_user_id == owner_id || file_status.st_uid == owner_id;
    if (!is_symbolic_link) return 0;
    if (++followed_link_count > kMaxFollowedLinkCount) return ELOOP;
    // The text of a link in /proc/self/fd does not lead to a file that was removed.
    if (struct statfs status{};
        ::fstatfs(file.get(), &status) == 0 && status.f_type == PROC_SUPER_MAGIC) {
      file.reset(::openat(parent.get(), name.c_str(), O_PATH | O_CLOEXEC));
      return file.is_valid() && ::fstat(file.get(), &file_status) == 0 ? 0 : errno;
    }
    std::string target(PATH_MAX, '\0');
    const ssize_t size_bytes = ::readlinkat(file.get(), "", target.data(), target.size());
    if (size_bytes < 0) return errno;
    return walk_path(parent.get(), target.substr(0, size_bytes));
  }

  [[nodiscard]] bool has_reached_owned_file() const {
    return (file.is_valid() ? file_status.st_uid : parent_user_id) == owner_id;
  }

  uid_t owner_id;
  FileDescriptor parent;
  uid_t parent_user_id = 0;
  std::string name;
  FileDescriptor file;
  struct stat file_status {};
  bool has_link_of_owner = false;
  int followed_link_count = 0;
};

Result<PathWalk> walk_confined_path(int start_descriptor, const std::filesystem::path& name,
                                    const std::string& path) {
  PathWalk walk{get_confining_user_id()};
  if (const int system_errno = walk.walk_path(start_descriptor, name))
    return make_system_error(system_errno, "cannot open '{}'", path);
  if (walk.has_link_of_owner && !walk.has_reached_owned_file())
    return make_ownership_error(path, walk.owner_id);
  return walk;
}

}  // namespace

Result<ConfinedPath> confine_file(const ResolvedPath& resolved, const std::string& path) {
  const int start_descriptor = resolved.get_directory_descriptor();
  if (get_confining_user_id() == 0) return ConfinedPath{start_descriptor, resolved.name};
  PAGEPOOL_ASSIGN(PathWalk walk, walk_confined_path(start_descriptor, resolved.name, path));
  if (!walk.file.is_valid()) {
    return ConfinedPath{.directory_descriptor = walk.parent.get(),
                        .name = walk.name,
                        .is_missing = true,
                        .checked_file = std::move(walk.parent)};
  }
  return ConfinedPath{.name = fmt::format("/proc/thread-self/fd/{}", walk.file.get()),
                      .may_change_owner = walk.has_reached_owned_file(),
                      .checked_file = std::move(walk.file)};
}

Result<ConfinedPath> confine_entry(const std::string& path) {
  const ResolvedPath resolved = resolve_pinned_path(path);
  const int start_descriptor = resolved.get_directory_descriptor();
  if (get_confining_user_id() == 0) return ConfinedPath{start_descriptor, resolved.name};
  std::filesystem::path entry(resolved.name);
  if (!entry.has_filename()) entry = entry.parent_path();
  PAGEPOOL_ASSIGN(PathWalk walk, walk_confined_path(start_descriptor, entry.parent_path(), path));
  if (!walk.file.is_valid())
    return make_system_error(ENOENT, "cannot open the directory of '{}'", path);
  return ConfinedPath{.directory_descriptor = walk.file.get(),
                      .name = entry.filename(),
                      .checked_file = std::move(walk.file)};
}

Status check_recorded_path(const std::string& path) {
  PathWalk walk{get_confining_user_id()};
  if (walk.owner_id == 0) return {};
  const ResolvedPath resolved = resolve_pinned_path(path);
  const int system_errno = walk.walk_path(resolved.get_directory_descriptor(), resolved.name);
  if (system_errno != 0 && system_errno != ENOENT)
    return make_system_error(system_errno, "cannot open '{}'", path);
  if (walk.has_reached_owned_file()) return {};
  return make_ownership_error(path, walk.owner_id);
}

Status link_file(const std::string& old_path, const std::string& new_path) {
  PAGEPOOL_ASSIGN(const ConfinedPath source, confine_entry(old_path));
  PAGEPOOL_ASSIGN(const ConfinedPath target, confine_entry(new_path));
  if (::linkat(source.directory_descriptor, source.name.c_str(), target.directory_descriptor,
               target.name.c_str(), /*flags=*/0) != 0) {
    return make_system_error(errno, "cannot link '{}' to '{}'", old_path, new_path);
  }
  return {};
}

Status create_symbolic_link(const std::string& target, const std::string& path) {
  PAGEPOOL_ASSIGN(const ConfinedPath entry, confine_entry(path));
  if (::symlinkat(target.c_str(), entry.directory_descriptor, entry.name.c_str()) != 0)
    return make_system_error(errno, "cannot create the link '{}' to '{}'", path, target);
  return {};
}

Status exchange_files(const std::string& first_path, const std::string& second_path) {
  PAGEPOOL_ASSIGN(const ConfinedPath first, confine_entry(first_path));
  PAGEPOOL_ASSIGN(const ConfinedPath second, confine_entry(second_path));
  if (::renameat2(first.directory_descriptor, first.name.c_str(), second.directory_descriptor,
                  second.name.c_str(), RENAME_EXCHANGE) != 0) {
    return make_system_error(errno, "cannot exchange '{}' and '{}'", first_path, second_path);
  }
  return {};
}

Status remove_directory(const std::string& path) {
  PAGEPOOL_ASSIGN(const ConfinedPath entry, confine_entry(path));
  if (::unlinkat(entry.directory_descriptor, entry.name.c_str(), AT_REMOVEDIR) != 0)
    return make_system_error(errno, "cannot remove '{}'", path);
  return {};
}

}  // namespace pagepool
