#pragma once

#include <string>

#include "offline/volume_observer.h"

namespace pagepool {

struct AdoptionOptions {
  DataPaths paths;  // Of a stopped instance.
  std::string volume_name;
  std::string input_path;      // A regular file on the file system of the data directory.
  bool allow_padding = false;  // Extends a partial last page with zeros.
};

// Moves a flat file of pages into the instance as a new volume, without copying it. The file keeps
// its old name until the volume is durable. After a crash, the same call completes the move.
// A database for the SQLite VFS is copied, because its volume starts with a header page.
Status adopt_volume(const AdoptionOptions& options, const VolumeObserver& observer);

}  // namespace pagepool
