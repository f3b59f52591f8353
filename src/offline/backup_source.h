#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "recovery/start_token.h"
#include "storage/manifest.h"

namespace pagepool {

// What the status of a running server says about it.
struct ServerIdentity {
  std::string instance_id;
  std::uint64_t start_epoch = 0;
  std::optional<StartToken> start_token;  // A server of on-disk format 1 or 2 has none.
};

// The files that a backup reads. A directory that later appears at one of `paths` is not used.
struct BackupSource {
  DataPaths paths;
  Manifest manifest;
  std::vector<PinnedPath> pins;
};

// Fails unless all files are those of `server`, or else of whichever server runs in
// `data_directory`.
Result<BackupSource> open_backup_source(const std::string& data_directory,
                                        const std::optional<ServerIdentity>& server);

}  // namespace pagepool
