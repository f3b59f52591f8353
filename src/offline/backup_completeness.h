#pragma once

#include "offline/backup.h"

// The end of a readable log does not prove that it has every acknowledged write: the file can be an
// older copy, and a member of a group can be behind its primary.
namespace pagepool {

// Returns an LSN such that the source has each write that was acknowledged before the call if its
// log reaches that LSN, or 0 if only its files can tell. Refuses a member without that proof.
Result<Lsn> find_required_lsn(const BackupOptions& options, const BackupSource& source);

// Fails unless the server that answers is the one that ran in `source` when it was opened.
Result<ServerStatus> query_source_status(const BackupOptions& options, const BackupSource& source);

// Refuses the directory of a member that is not running, which cannot know of later writes.
Status check_stopped_instance_is_current(const DataPaths& paths);

}  // namespace pagepool
