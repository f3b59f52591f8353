#pragma once

#include "layout/shared_state.h"
#include "recovery/recovery.h"
#include "recovery/stopped_store.h"

namespace pagepool {

// Step 5 of a start. Call it before any segment is written: after a kill, the root that was read
// may not be durable.
Status commit_root_again(const DataPaths& paths, StoredMap& map);

// Creates the volumes of --volume that are missing, with one log record each.
Status log_initial_volumes(const OpenInstance& instance, const Manifest& manifest,
                           std::uint32_t volume_record_capacity, StoppedStore& store);

// Step 4 of a start, except for the log index and LogState: fills the volume table, the page table
// and StoreState, without loading a leaf.
Status publish_store(const StoppedStore& store, const SharedState& shared);

// Makes the volume table's element for `volume_id` usable.
Status reserve_volume_slot(const SharedState& shared, VolumeId volume_id);

}  // namespace pagepool
