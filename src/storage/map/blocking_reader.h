#pragma once

#include <functional>
#include <memory>

#include "storage/map/leaf_scan.h"
#include "storage/map/store_reader.h"

namespace pagepool {

// A StoreReader with a queue of its own, for synchronous code.
class BlockingReader {
 public:
  static Result<std::unique_ptr<BlockingReader>> create(const DataPaths& paths,
                                                        const StoreGeometry& geometry);
  BlockingReader(SegmentFiles files, std::unique_ptr<IoEngine> engine)
      : queue_(std::move(engine)), reader_(std::move(files), queue_) {}

  [[nodiscard]] StoreReader& get_reader() { return reader_; }
  void wait_until(const std::function<bool()>& is_done);
  Status wait_for_outcome(const ReadOutcome& outcome);

  // Calls `visit` in key order for each batch of the range, with its merged leaves.
  Status visit_batches(const StoredMap& map, MapKey first_key, MapKey end_key,
                       const std::function<Status(const LeafBatch&, const LeafSet&)>& visit);

 private:
  IoQueue queue_;
  StoreReader reader_;
};

}  // namespace pagepool
