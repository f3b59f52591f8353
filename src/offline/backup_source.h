#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "recovery/start_token.h"
#include "storage/manifest.h"

namespace pagepool {

// What the status of a running server says about it.
struct ServerIdentity {
  std::string instance_id;
  std::uint64_t start_epoch = 0;
  std::optional<StartToken> start_token;  // A server of on-disk format 1 or 2 has none.
};

// The fields of POOL.STATUS that a backup uses. A null text is empty.
struct ServerStatus {
  // Fails if a changed file has stopped the writes, because it can be an older copy.
  Status check_files() const;

  ServerIdentity identity;
  std::string data_directory;
  Lsn durable_lsn = 0;  // The server abandons no batch below it.
  std::string file_error;
  std::string write_error;
  // The rest is for a member of a group.
  std::string waiting_for;
  // Its log has each write that the group acknowledged at least this long before the reply.
  std::optional<Duration> confirmed_age;
};

// The files that a backup reads. A directory that later appears at one of `paths` is not used.
struct BackupSource {
  DataPaths paths;
  Manifest manifest;
  std::vector<PinnedPath> pins;           // The first one is the data directory.
  std::optional<StartToken> start_token;  // Of the server that ran when it was opened.
};

// Fails unless all files are those of `server`, or else of whichever server runs in
// `data_directory`.
Result<BackupSource> open_backup_source(const std::string& data_directory,
                                        const std::optional<ServerIdentity>& server);

[[nodiscard]] Failure make_restarted_source_error(const DataPaths& paths);

}  // namespace pagepool
