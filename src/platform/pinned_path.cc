#include "platform/pinned_path.h"

#include <sys/stat.h>

#include <list>

namespace pagepool {
namespace {

// Never destroyed, so that exit handlers can use paths.
std::list<PinnedPath::Target>& get_pinned_targets() {
  static auto* targets = new std::list<PinnedPath::Target>();
  return *targets;
}

}  // namespace

Result<PinnedPath> PinnedPath::create(const std::string& path, int flags) {
  PAGEPOOL_ASSIGN(File file, File::open_path(path, flags));
  PAGEPOOL_ASSIGN(const FileAttributes attributes, get_file_attributes(file));
  std::list<Target>& targets = get_pinned_targets();
  const auto target = targets.insert(targets.end(), {std::move(file), attributes});
  PinnedPath pin;
  pin.target_ = {&*target, [target](const Target*) { get_pinned_targets().erase(target); }};
  return pin;
}

ResolvedPath resolve_pinned_path(const std::string& path) {
  ResolvedPath resolved{.name = path.c_str()};
  for (const PinnedPath::Target& target : get_pinned_targets()) {
    const std::string& prefix = target.file.get_path();
    if (!path.starts_with(prefix)) continue;
    const std::size_t name_offset = path.find_first_not_of('/', prefix.size());
    if (name_offset == std::string::npos) {
      resolved.pin = &target;
    } else if (path[name_offset - 1] == '/' && &path[name_offset] > resolved.name) {
      resolved.ancestor = &target;
      resolved.name = &path[name_offset];
    }
  }
  return resolved;
}

const PinnedPath::Target* find_first_pinned_directory() {
  for (const PinnedPath::Target& target : get_pinned_targets()) {
    if (S_ISDIR(target.attributes.mode)) return &target;
  }
  return nullptr;
}

}  // namespace pagepool
