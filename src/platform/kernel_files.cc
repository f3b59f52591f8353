#include "platform/kernel_files.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "platform/text_file.h"

namespace pagepool {
namespace {

bool contains_item(std::string_view comma_separated_list, std::string_view item) {
  return std::ranges::count(split_text(comma_separated_list, ','), item) != 0;
}

// Removes the leading "/.." components of `path`, and returns their number.
int remove_parent_components(std::string_view& path) {
  int count = 0;
  for (; path == "/.." || path.starts_with("/../"); ++count) path.remove_prefix(3);
  if (path == "/") path = {};
  return count;
}

// Returns the cgroup with this process whose path is `directory`, `depth` names and `suffix`.
std::optional<std::string> search_own_cgroup(const std::string& directory, int depth,
                                             std::string_view suffix) {
  if (depth == 0) {
    const std::string candidate = directory + std::string(suffix);
    const std::string pids = read_optional_file(candidate + "/cgroup.procs");
    if (std::ranges::count(split_text(pids, '\n'), std::to_string(::getpid())) == 0) return {};
    return candidate;
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (!entry->is_directory(error)) continue;
    if (auto cgroup = search_own_cgroup(entry->path(), depth - 1, suffix)) return cgroup;
  }
  return {};
}

// Returns the directory of this process's cgroup `path`, if it is below `mount_root`. Both are
// relative to the root of the cgroup namespace. A mount from outside that namespace has a root
// such as "/../..", which hides the names of the cgroups in between.
std::optional<std::string> locate_own_cgroup(const std::string& mount_directory,
                                             std::string_view mount_root, std::string_view path) {
  const int hidden_count = remove_parent_components(mount_root) - remove_parent_components(path);
  if (hidden_count > 0 && mount_root.empty()) {
    return search_own_cgroup(mount_directory, hidden_count, path);
  }
  if (hidden_count != 0 || !path.starts_with(mount_root)) return {};
  path.remove_prefix(mount_root.size());
  if (!path.empty() && !path.starts_with('/')) return {};
  return mount_directory + std::string(path);
}

}  // namespace

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  while (!text.empty()) {
    parts.push_back(text.substr(0, text.find(separator)));
    text.remove_prefix(std::min(text.size(), parts.back().size() + 1));
  }
  return parts;
}

std::string read_optional_file(const std::string& path) {
  return read_text_file(path).value_or("");
}

std::optional<std::uint64_t> read_number(const std::string& path) {
  return find_number(read_optional_file(path), "");
}

CgroupChain find_cgroup_chain(const std::string& root_directory, std::string_view controller) {
  const std::string memberships = read_optional_file(root_directory + "/proc/self/cgroup");
  const std::string mounts = read_optional_file(root_directory + "/proc/self/mountinfo");
  CgroupChain chain;
  std::string_view path;
  for (const std::string_view line : split_text(memberships, '\n')) {  // id:controllers:path
    const auto fields = split_text(line, ':');
    if (fields.size() < 3 || chain.is_version_1) continue;
    chain.is_version_1 = contains_item(fields[1], controller);
    if (chain.is_version_1 || fields[1].empty()) path = {fields[2].begin(), line.end()};
  }
  for (const std::string_view line : split_text(mounts, '\n')) {
    // id parent device root mount_point options [tags] - type source super_options
    const auto fields = split_text(line, ' ');
    if (fields.size() < 10) continue;
    const std::string_view type = fields[fields.size() - 3];
    const bool has_controller = chain.is_version_1
                                    ? type == "cgroup" && contains_item(fields.back(), controller)
                                    : type == "cgroup2";
    if (!has_controller) continue;
    const std::string mount_directory = root_directory + std::string(fields[4]);
    std::optional<std::string> directory = locate_own_cgroup(mount_directory, fields[3], path);
    if (!directory) continue;
    for (; directory->size() >= mount_directory.size(); directory->resize(directory->rfind('/'))) {
      chain.directories.push_back(*directory);
    }
    break;
  }
  chain.is_hidden = !path.empty() && chain.directories.empty();
  return chain;
}

}  // namespace pagepool
