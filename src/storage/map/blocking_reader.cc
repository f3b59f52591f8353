#include "storage/map/blocking_reader.h"

namespace pagepool {

Result<std::unique_ptr<BlockingReader>> BlockingReader::create(const DataPaths& paths,
                                                               const StoreGeometry& geometry) {
  PAGEPOOL_ASSIGN(auto engine, create_io_engine(IoBackend::kAuto, /*queue_depth=*/64));
  return std::make_unique<BlockingReader>(SegmentFiles(paths, geometry), std::move(engine));
}

void BlockingReader::wait_until(const std::function<bool()>& is_done) {
  constexpr Duration kInterval = std::chrono::microseconds(20);
  while (!is_done()) {
    queue_.submit_transfers();
    if (!queue_.process_completions()) sleep_for(kInterval);
  }
  queue_.submit_transfers();
}

Status BlockingReader::wait_for_outcome(const ReadOutcome& outcome) {
  wait_until([&] { return outcome->has_value(); });
  return **outcome;
}

Status BlockingReader::visit_batches(
    const StoredMap& map, MapKey first_key, MapKey end_key,
    const std::function<Status(const LeafBatch&, const LeafSet&)>& visit) {
  for (LeafScan scan(reader_, map, first_key, end_key); !scan.is_complete();) {
    std::optional<LeafBatch> batch;
    wait_until([&] { return (batch = scan.poll_batch()).has_value(); });
    PAGEPOOL_ASSIGN(const LeafSet* leaves, batch->merge_leaves(map));
    PAGEPOOL_TRY(visit(*batch, *leaves));
  }
  return {};
}

}  // namespace pagepool
