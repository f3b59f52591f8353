#pragma once

#include "storage/catalog.h"

// Attached processes outlast a restart, and with them what they know of writes that a salvage
// loses: cached pages, or the index of a SQLite WAL. They must not continue after it.

namespace pagepool {

// Fails while another process, such as one with a SQLite connection, has a lock on a volume.
Status check_volumes_are_unlocked(const DataPaths& paths, const InstanceId& instance_id,
                                  const Catalog& catalog);

// Atomically moves the volume files to a new directory of the same name. Handles from before then
// fail as they do after a restore.
Status replace_volume_directory(const DataPaths& paths);

}  // namespace pagepool
