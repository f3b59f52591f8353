#pragma once

#include "offline/log_search.h"
#include "offline/volume_observer.h"

// Applies the volume records of a log that may have gaps to a read-only catalog.
namespace pagepool {

// Applies the records of `log`. Keeps the names unique, and reports each rename that this takes.
void replay_volume_records(Catalog& catalog, const LogRemainder& log,
                           const VolumeObserver& observer);

// The same for the catalog of a backup. It also applies and reports the creations and extensions
// that only images prove. Without `is_complete`, the log may lack any operation.
void roll_catalog_forward(Catalog& catalog, const LogRemainder& log, bool is_complete,
                          const VolumeObserver& observer);

// Whether `log` has no record of the creation of `volume_id`.
[[nodiscard]] bool lacks_creation_record(const LogRemainder& log, VolumeId volume_id);

// Deletes the volumes that have no files, because a deletion removes those before the catalog is
// updated. Without `allow_all`, it does nothing if no volume has files.
Status infer_deletions(Catalog& catalog, const DataPaths& paths, const LogRemainder& log,
                       bool allow_all, const VolumeObserver& observer);

}  // namespace pagepool
