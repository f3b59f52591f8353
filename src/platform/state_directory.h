#pragma once

#include <string>

#include "base/result.h"

namespace pagepool {

inline constexpr const char* kSystemStateDirectory = "/var/lib/pagepool-state";
// The default of a user without a writable home directory, and the only one of release 0.5.0.
inline constexpr const char* kTemporaryStateDirectory = "/var/tmp";

// Returns the default of --state-dir: the first of $STATE_DIRECTORY, kSystemStateDirectory,
// $XDG_STATE_HOME/pagepool, ~/.local/state/pagepool and kTemporaryStateDirectory that this user can
// write or create. It creates nothing.
[[nodiscard]] std::string choose_state_directory();

// Creates `path` and its parents. It ignores pinned paths, so any thread can call it.
Status create_state_directory(const std::string& path);

}  // namespace pagepool
