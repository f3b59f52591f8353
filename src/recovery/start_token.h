#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "platform/pinned_path.h"
#include "storage/manifest.h"

// A path proves nothing: in another mount namespace or on another host it can name an older copy.
// So a running server locks one byte, at a random offset called its start token, of each of its
// directories and required files. A process that sees that lock has the server's own file.
// The locks on the volume directory belong to applications, so the manifest has that one too, at an
// offset that depends on the directory's inode.
namespace pagepool {

using StartToken = std::uint32_t;

[[nodiscard]] StartToken generate_start_token();

// Returns the data, log and volume directories, followed by list_required_files().
Result<std::vector<PinnedPath>> pin_instance_files(PinnedPath data_directory,
                                                   const DataPaths& paths,
                                                   const InstanceRecord& instance);

// The locks last as long as the returned files.
Result<std::vector<File>> lock_start_token(const DataPaths& paths, std::span<const PinnedPath> pins,
                                           StartToken token);

// Returns the token of the server that runs in `data_directory`, if there is one.
Result<std::optional<StartToken>> find_start_token(const PinnedPath& data_directory);

// Fails unless the server with `token` uses each of `pins`.
Status check_start_token(const DataPaths& paths, std::span<const PinnedPath> pins,
                         StartToken token);

}  // namespace pagepool
