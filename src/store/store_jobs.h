#pragma once

#include "store/cleaner.h"
#include "store/live_counter.h"
#include "store/map_loader.h"
#include "store/map_write_back.h"
#include "store/sealer.h"
#include "store/slot_replacer.h"
#include "store/store_sizer.h"

namespace pagepool {

[[nodiscard]] StoreSettings get_store_settings(const SharedState& shared);

// The jobs that keep the store, and the order in which they run.
class StoreJobs {
 public:
  // `map` is that of the recorded root, with its segment table. The references before it outlive
  // this.
  StoreJobs(Participant& participant, Waker& waker, const DataPaths& paths, SegmentIo& io,
            JobFailures& failures, StoredMap map, const StoreContents& contents);

  // As Service::run_step().
  Duration run_step();

  // See StoreSizer::poll_capacity().
  [[nodiscard]] std::optional<Status> poll_capacity(const StoreContents& contents) {
    return sizer_.poll_capacity(contents);
  }

 private:
  void update_policy();
  void run_periodic_checks();

  StoredMap map_;
  SegmentAllocator segments_;
  StoreContext context_;
  StoreSettings settings_;
  SpacePolicy policy_;
  StoreCommitter committer_;
  SlotAssigner assigner_;
  SlotReplacer replacer_;
  StoreSizer sizer_;
  Sealer sealer_;
  MapLoader loader_;
  Cleaner cleaner_;
  LiveCounter live_counter_;
  MapWriteBack write_back_;
  TimePoint check_time_;
  TimePoint busy_time_;  // When the sealer or the cleaner last had buffers.
};

}  // namespace pagepool
