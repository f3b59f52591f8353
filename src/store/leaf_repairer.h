#pragma once

#include <map>

#include "storage/map/leaf_scan.h"
#include "store/store_context.h"

namespace pagepool {

// Reads the leaves again that were loaded as damaged. If one has become readable, its pages get
// their stored versions and locations. Until then the stored map can name records that shared
// memory lacks.
class LeafRepairer {
 public:
  LeafRepairer(const StoreContext& context, StoreReader& reader)
      : context_(context), reader_(reader) {}

  // As Service::run_step().
  Duration run_step();

  // Has the leaf read at growing intervals, until that succeeds.
  void add_leaf(MapKey leaf_key);
  // For a loaded leaf with a page of kDamagedLsn, which a predecessor may have loaded. Returns
  // whether a read has succeeded or has just failed, and otherwise has one started.
  [[nodiscard]] bool confirm_leaf(MapKey leaf_key);

 private:
  struct Attempts {
    TimePoint due_time;  // TimePoint::max() after a successful read.
    TimePoint failure_time = TimePoint::min();
    Duration delay{};
  };

  void start_due_reads(TimePoint now);
  // Returns whether the stored leaf is intact.
  Result<bool> finish_read(LeafBatch& batch);
  Status restore_pages(const Leaf& leaf);

  const StoreContext& context_;
  StoreReader& reader_;
  std::map<MapKey, Attempts> leaves_;
  TimePoint due_time_ = TimePoint::max();  // No leaf that is not being read is due earlier.
  std::map<MapKey, LeafScan> reads_;
};

}  // namespace pagepool
