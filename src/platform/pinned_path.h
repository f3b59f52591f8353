#pragma once

#include <memory>
#include <string>

#include "platform/file_attributes.h"

namespace pagepool {

// Fixes what a path means to the functions of platform/file.h in this process, for as long as the
// object exists, whatever is later renamed, removed or mounted there:
//   - A pinned directory, and every path that starts with it, is reached through its descriptor.
//     What root creates below it gets the directory's owner, and a new file is overwritten in
//     place even on btrfs.
//   - A pinned file is never created again, and another file at its path is never opened or
//     removed.
// Create and destroy it only while no other thread uses a path. A child of fork() that uses the
// path must keep get_descriptor() open.
class PinnedPath {
 public:
  struct Target {
    File file;  // O_RDONLY for a directory, so that it can be locked; otherwise O_PATH.
    FileAttributes attributes;  // At the time of the pin.
  };

  PinnedPath() = default;
  static Result<PinnedPath> pin_directory(const std::string& path) {
    return create(path, O_RDONLY | O_DIRECTORY);
  }
  static Result<PinnedPath> pin_file(const std::string& path) { return create(path, O_PATH); }

  [[nodiscard]] const File& get_file() const { return target_->file; }
  [[nodiscard]] const std::string& get_path() const { return target_->file.get_path(); }
  [[nodiscard]] int get_descriptor() const { return target_->file.get_descriptor(); }
  [[nodiscard]] const FileAttributes& get_attributes() const { return target_->attributes; }

 private:
  static Result<PinnedPath> create(const std::string& path, int flags);

  std::shared_ptr<const Target> target_;
};

// The arguments with which openat(2) and similar calls reach a path.
struct ResolvedPath {
  [[nodiscard]] int get_directory_descriptor() const {
    return ancestor != nullptr ? ancestor->file.get_descriptor() : AT_FDCWD;
  }

  const PinnedPath::Target* ancestor = nullptr;  // The nearest pinned one, if any.
  const char* name = nullptr;                    // Points into the path.
  const PinnedPath::Target* pin = nullptr;       // Not null if the path itself is pinned.
};

[[nodiscard]] ResolvedPath resolve_pinned_path(const std::string& path);

// Returns nullptr if no directory is pinned.
[[nodiscard]] const PinnedPath::Target* find_first_pinned_directory();

}  // namespace pagepool
