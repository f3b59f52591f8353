#include "store/map_loader.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"

namespace pagepool {
namespace {

// Nobody wakes the checkpointer for a request.
constexpr Duration kLeafRequestPollInterval = std::chrono::milliseconds(1);
// While requests wait, the scan leaves them most of the CPU and of the disk.
constexpr Duration kBatchPauseForRequests = std::chrono::milliseconds(10);
// These bound the duration of a step.
constexpr std::size_t kMaxAddedFilterCount = 32;
constexpr std::size_t kMaxRequestedLeafCount = 256;
constexpr std::size_t kMaxInstalledLeafCount = 8192;  // Of one batch. Most of those are empty.

}  // namespace

MapLoader::MapLoader(const StoreContext& context)
    : context_(context),
      installer_(context.participant),
      reader_(context.io.get_files(), context.io.get_queue()) {}

Duration MapLoader::run_step() {
  return std::min(repairer_.run_step(), is_finished_ ? Duration::max() : load_leaves());
}

Duration MapLoader::load_leaves() {
  if (const Duration delay = context_.failures.get_retry_delay(StoreJob::kLoading);
      delay != Duration::zero())
    return delay;

  const bool has_added_filter = extend_filters();
  const Result<bool> has_request_progress = advance_requests();
  const Result<bool> has_progress = has_request_progress ? advance_scan() : has_request_progress;
  if (!has_progress) {
    context_.failures.record_outcome(StoreJob::kLoading, Failure(has_progress.error()));
    discard_reads();
    return Duration::zero();
  }
  if (first_unloaded_key_ == kMapKeyEnd) {
    is_finished_ = true;
    context_.map.get_journal().drop_filters();
    context_.failures.record_outcome(StoreJob::kLoading, {});
    discard_reads();
  }
  return has_added_filter || *has_progress || *has_request_progress ? Duration::zero()
                                                                    : kLeafRequestPollInterval;
}

// Building a filter takes about as long as one lookup without filters. So a single request does not
// wait for them, and many requests get them before their reads end.
bool MapLoader::extend_filters() {
  const std::size_t max_count = std::min(1 + requests_.size(), kMaxAddedFilterCount);
  std::size_t count = 0;
  while (count < max_count && context_.map.get_journal().extend_filters()) ++count;
  return count != 0;
}

void MapLoader::discard_reads() {
  scan_.reset();
  requests_.clear();
  parts_.clear();
}

Result<bool> MapLoader::advance_requests() {
  if (requests_.size() < kMaxRequestedLeafCount) {
    for (const MapKey leaf_key : installer_.take_requested_leaves())
      requests_.try_emplace(leaf_key);
  }
  const std::size_t request_count = requests_.size();
  for (auto request = requests_.begin(); request != requests_.end();) {
    PAGEPOOL_ASSIGN(const bool is_loaded, advance_request(request->first, request->second));
    request = is_loaded ? requests_.erase(request) : std::next(request);
  }
  return requests_.size() < request_count;
}

Result<bool> MapLoader::advance_request(MapKey leaf_key, std::optional<LeafBatch>& batch) {
  if (LoadedLeaves(context_.shared).is_leaf_loaded(leaf_key)) return true;
  if (batch && batch->is_outdated(context_.map)) batch.reset();
  if (!batch) {
    const DirectoryPartRead& part = find_or_read_part(leaf_key);
    if (!part.has_ended()) return false;
    batch.emplace(reader_, context_.map, part, leaf_key, leaf_key + kLeafPageCount, 1);
  }
  if (!batch->has_ended()) return false;
  PAGEPOOL_TRY(install_batch(*batch));
  return true;
}

const DirectoryPartRead& MapLoader::find_or_read_part(MapKey key) {
  const Part part = context_.map.get_index().find_part(TableId::kDirectory, key);
  const MapKey first_key = part.reference.get_first_key();
  if (const auto found = parts_.find(first_key);
      found != parts_.end() && found->second.get_part() == part)
    return found->second;
  parts_.erase(parts_.lower_bound(first_key), parts_.lower_bound(part.end_key));
  return parts_.try_emplace(first_key, reader_, context_.map.get_root(), part).first->second;
}

Result<bool> MapLoader::advance_scan() {
  if (!requests_.empty() && get_time() < batch_time_ + kBatchPauseForRequests) return false;
  if (!scan_) {
    first_unloaded_key_ = installer_.find_unloaded_leaf(first_unloaded_key_).value_or(kMapKeyEnd);
    scan_.emplace(reader_, context_.map, first_unloaded_key_, kMapKeyEnd);
  }
  std::optional<LeafBatch> batch = scan_->poll_batch();
  if (!batch) return false;
  PAGEPOOL_ASSIGN(const MapKey end_key, install_batch(*batch));
  batch_time_ = get_time();
  first_unloaded_key_ =
      installer_.find_unloaded_leaf(std::max(first_unloaded_key_, end_key)).value_or(kMapKeyEnd);
  if (first_unloaded_key_ < batch->get_end_key()) {
    scan_.reset();
  } else {
    scan_->skip_to_key(first_unloaded_key_);
  }
  return true;
}

// No commit comes between the merge and the stores, since both are in one step.
Result<MapKey> MapLoader::install_batch(LeafBatch& batch) {
  PAGEPOOL_FAILPOINT("loader.after_read");
  PAGEPOOL_ASSIGN(const LeafSet* leaves, batch.merge_leaves(context_.map));
  if (!batch.get_damaged_keys().empty()) {
    log_error("{}; reads of their pages fail unless those were loaded or written recently",
              batch.describe_damage());
  }

  for (const MapKey key : batch.get_damaged_keys()) repairer_.add_leaf(key);

  MapKey key = batch.get_first_key();
  for (std::size_t count = 0; key < batch.get_end_key() && count < kMaxInstalledLeafCount;
       ++count) {
    if (const Leaf* leaf = leaves->find_leaf(key)) {
      PAGEPOOL_TRY(installer_.install_leaf(key, leaf->versions, leaf->locations, leaf->checksums));
    } else {
      installer_.install_empty_leaf(key);
    }
    key += kLeafPageCount;
    if (key < batch.get_end_key()) key = installer_.find_unloaded_leaf(key).value_or(kMapKeyEnd);
  }
  context_.failures.record_outcome(StoreJob::kLoading, {});
  return key;
}

}  // namespace pagepool
