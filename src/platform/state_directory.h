#pragma once

#include <string>

#include "base/result.h"

// These functions ignore pinned paths, so any thread can call them.
namespace pagepool {

inline constexpr const char* kSystemStateDirectory = "/var/lib/pagepool-state";
// The default of a user without a writable home directory, and the only one of release 0.5.0.
inline constexpr const char* kTemporaryStateDirectory = "/var/tmp";

// Returns the default of --state-dir: the first of $STATE_DIRECTORY, kSystemStateDirectory,
// $XDG_STATE_HOME/pagepool and ~/.local/state/pagepool that is outside `data_directory` and that
// this user can write or create, or else kTemporaryStateDirectory. It creates nothing.
[[nodiscard]] std::string choose_state_directory(const std::string& data_directory);

// Fails if `path` is no valid --state-dir for this user. A read-only, full or failing file system
// passes, because the server must start on one. `data_directory` may be empty.
Status check_state_directory(const std::string& path, const std::string& data_directory);

// Whether `path` is `directory` or below it, with links resolved. False if `directory` is empty.
[[nodiscard]] bool is_inside_directory(const std::string& path, const std::string& directory);

// Returns the absolute `path` or, if it is missing, the directory in which its creation starts.
[[nodiscard]] std::string find_existing_ancestor(const std::string& path);

// Creates the absolute `path` and its parents. What root creates gets the owner of its parent.
Status create_state_directory(const std::string& path);

}  // namespace pagepool
