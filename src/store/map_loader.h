#pragma once

#include <map>
#include <optional>

#include "pool/leaf_installer.h"
#include "storage/map/leaf_scan.h"
#include "store/leaf_repairer.h"
#include "store/store_context.h"

namespace pagepool {

// Loads the leaves of the stored map into shared memory: first the requested ones, and then the
// others in key order. See "Loading a leaf" in spec/store-format.md. It needs no segment table, and
// a successor continues with the leaves that are still unloaded.
class MapLoader {
 public:
  explicit MapLoader(const StoreContext& context);

  // As Service::run_step().
  Duration run_step();

  // Whether all leaves are loaded.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] LeafRepairer& get_repairer() { return repairer_; }

 private:
  Duration load_leaves();
  // These three return whether they can continue without waiting.
  bool extend_filters();
  Result<bool> advance_requests();
  Result<bool> advance_scan();
  // Returns whether the leaf is loaded.
  Result<bool> advance_request(MapKey leaf_key, std::optional<LeafBatch>& batch);
  const DirectoryPartRead& find_or_read_part(MapKey key);
  // Returns a key below which all leaves from the start of `batch` on are loaded.
  Result<MapKey> install_batch(LeafBatch& batch);
  void discard_reads();

  const StoreContext& context_;
  LeafInstaller installer_;
  StoreReader reader_;
  LeafRepairer repairer_{context_, reader_};
  bool is_finished_ = false;

  std::optional<LeafScan> scan_;
  TimePoint batch_time_;           // When the scan installed its last batch.
  MapKey first_unloaded_key_ = 0;  // No leaf below it is unloaded.
  // By leaf key. A request has no batch while the part of the directory is being read.
  std::map<MapKey, std::optional<LeafBatch>> requests_;
  std::map<MapKey, DirectoryPartRead> parts_;  // Those that requests have needed, by first key.
};

}  // namespace pagepool
