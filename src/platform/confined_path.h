#pragma once

#include <string>

#include "platform/pinned_path.h"

// If root works on a data directory of another user, the *owner*, that user controls the links in
// it. These functions keep such a link from leading root to anything that is not the owner's. The
// data directory is the first directory that this process has pinned.
namespace pagepool {

// The arguments with which openat(2) and similar calls reach a path that has been checked.
struct ConfinedPath {
  int directory_descriptor = AT_FDCWD;
  std::string name;
  bool is_missing = false;  // The file must then be created with O_EXCL, or not be opened.
  // False if the file exists and is not the owner's, who may have moved it there.
  bool may_change_owner = true;
  FileDescriptor checked_file;  // Keeps the first two fields valid.
};

// For a call that opens the file. `resolved` belongs to `path`.
Result<ConfinedPath> confine_file(const ResolvedPath& resolved, const std::string& path);
// For a call that creates, removes or renames the last component of `path`.
Result<ConfinedPath> confine_entry(const std::string& path);

// For a path that was read from a file of the owner. Fails unless the owner has that path or, if it
// does not exist, its nearest ancestor.
Status check_recorded_path(const std::string& path);

// These use confine_entry().
Status link_file(const std::string& old_path, const std::string& new_path);
Status create_symbolic_link(const std::string& target, const std::string& path);
Status exchange_files(const std::string& first_path, const std::string& second_path);
// The directory must be empty.
Status remove_directory(const std::string& path);

}  // namespace pagepool
