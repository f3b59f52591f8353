#pragma once

#include "storage/catalog.h"
#include "storage/log_scanner.h"
#include "storage/map/map_reader.h"

namespace pagepool {

// What steps 1 to 3 of a start find in an instance with segments; see spec/store-format.md. Its
// size is bounded by the journal's limit, the log's size and the number of volumes.
struct StoppedStore {
  // No process may be writing to the instance. Fails if the log lacks writes that were
  // acknowledged. It writes only repaired records. See recover_versions() for `committed_lsn`.
  static Result<StoppedStore> read(const DataPaths& paths, const Manifest& manifest, MapScope scope,
                                   IoBackend io_backend = IoBackend::kAuto,
                                   Lsn committed_lsn = UINT64_MAX);

  // Whether the log's head is in a slot that has a segment.
  [[nodiscard]] bool has_log_space() const;
  // Durably appends a batch with `record`, as the previous start would have.
  Status append_volume_record(const VolumeRecord& record);

  StoredMap map;
  LogRing ring;
  LogScan log;      // Without its torn tail.
  Catalog catalog;  // The map's volumes, with the records of `log`.
};

// Returns the volumes as of the tail.
[[nodiscard]] Catalog make_catalog(const StoredMap& map);

// Waits for the I/O of dead processes to the root and the segments.
Status wait_for_store_writers(const DataPaths& paths);

}  // namespace pagepool
