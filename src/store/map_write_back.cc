#include "store/map_write_back.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "pool/loaded_leaves.h"
#include "pool/location_table.h"
#include "pool/page_table.h"

namespace pagepool {

MapWriteBack::MapWriteBack(const StoreContext& context, StoreCommitter& committer)
    : context_(context),
      committer_(committer),
      reader_(context.io.get_files(), context.io.get_queue()),
      limit_(context.shared.header->pacing, WorkKind::kSweep) {}

Duration MapWriteBack::run_step() {
  if (const Duration delay = context_.failures.get_retry_delay(StoreJob::kWriteBack);
      delay != Duration::zero())
    return delay;
  // A step that keeps the cycle's pace ends before the journal is 15/16 full.
  limit_.set_urgency(std::clamp(
      (committer_.get_journal_fill() - kCycleJournalFill) / (1 - kCycleJournalFill) * 2, 0.0, 1.0));

  Result<bool> has_progress = false;
  if (phase_ == Phase::kIdle) {
    has_progress = begin_step();
  } else if (phase_ == Phase::kLeaves) {
    has_progress = advance_leaves();
  } else if (phase_ == Phase::kTurn) {
    has_progress = advance_turn();
  } else if (phase_ == Phase::kTables) {
    has_progress = advance_tables();
  }
  if (!has_progress)
    context_.failures.record_outcome(StoreJob::kWriteBack, Failure(has_progress.error()));
  const Duration pause = limit_.take_pause();
  if (has_progress.value_or(true)) return Duration::zero();
  // Nothing announces the turn or the end of the commit.
  constexpr Duration kPollInterval = std::chrono::milliseconds(1);
  return phase_ == Phase::kTurn || phase_ == Phase::kCommit ? kPollInterval : pause;
}

bool MapWriteBack::begin_step() {
  const SegmentAllocator& segments = context_.segments;
  const WriteBackDemand demand{
      .journal_limit_bytes = segments.get_shares().journal_limit_bytes,
      .journal_fill = committer_.get_journal_fill(),
      .is_over_budget = segments.count_segments(SegmentState::kLeaves) +
                            segments.count_segments(SegmentState::kTables) +
                            segments.count_segments(SegmentState::kJournal) >
                        segments.get_shares().metadata_count};
  const std::uint64_t sequence = context_.map.get_root().sequence;
  if (std::exchange(planned_sequence_, sequence) == sequence && !demand.is_urgent()) return false;
  const std::optional<WriteBackRange> range = plan_write_back(context_.map, demand);
  if (!range) return false;

  directory_ = {{range->first_key, range->end_key, sequence}};
  merged_key_ = range->first_key;
  leaf_writer_.emplace(context_, limit_);
  phase_ = Phase::kLeaves;
  return true;
}

Result<bool> MapWriteBack::advance_leaves() {
  PAGEPOOL_TRY(leaf_writer_->advance());
  const MapKey end_key = directory_.front().end_key;
  if (merged_key_ == end_key) {
    if (!leaf_writer_->is_idle()) return false;
    directory_.front().entries = leaf_writer_->take_entries();
    phase_ = Phase::kTurn;
    return true;
  }
  // Shared memory must reflect the current root, for copy_loaded_leaf().
  if (!leaf_writer_->has_capacity() ||
      context_.shared.header->store.applied_sequence.load() != context_.map.get_root().sequence)
    return false;

  if (!scan_) scan_.emplace(reader_, context_.map, merged_key_, end_key);
  std::optional<LeafBatch> batch = scan_->poll_batch();
  if (!batch) return false;
  const Status status = add_batch(*batch);
  if (!status || merged_key_ == end_key) scan_.reset();
  PAGEPOOL_TRY(status);
  if (merged_key_ == end_key) add_rest_of_part(batch->get_part_read());
  if (merged_key_ == directory_.front().end_key) leaf_writer_->finish_input();
  return true;
}

Status MapWriteBack::add_batch(LeafBatch& batch) {
  PAGEPOOL_ASSIGN(const LeafSet* leaves,
                  batch.merge_leaves(context_.map, directory_.front().covered_sequence));
  if (!batch.get_damaged_keys().empty())
    log_warning("{}; those that are loaded are written from memory", batch.describe_damage());
  for (const MapKey key : batch.get_damaged_keys()) {
    if (LoadedLeaves(context_.shared).is_leaf_loaded(key))
      copy_loaded_leaf(*leaves->find_leaf(key));
  }
  for (const auto& leaf : leaves->get_leaves()) {
    if (!leaf->is_empty()) leaf_writer_->add_leaf(*leaf);
  }
  merged_key_ = batch.get_end_key();
  return {};
}

// A damaged part has no entries to keep, so the step extends to its end.
void MapWriteBack::add_rest_of_part(const DirectoryPartRead& part) {
  const MapKey end_key = part.get_part().end_key;
  if (merged_key_ == end_key) return;
  if (part.is_damaged()) {
    directory_.front().end_key = end_key;
    return;
  }
  const auto entries = skip_entries_below(part.get_entries(), merged_key_);
  directory_.push_back({merged_key_, end_key, part.get_part().reference.covered_sequence,
                        std::vector(entries.begin(), entries.end())});
}

// The result can include records above the step's sequence number. Those have no condition, so a
// reader can apply them again. Memory lacks the stored version of a page that the log has written
// or truncated, and the log replaces that in any case.
void MapWriteBack::copy_loaded_leaf(Leaf& leaf) const {
  const PageTable page_table(context_.shared);
  const LocationTable locations(context_.shared);
  for (std::uint32_t index = 0; index < kLeafPageCount; ++index) {
    const MapKey key = leaf.first_key + index;
    const PageVersion version =
        page_table.load_version({get_key_volume_index(key), get_key_page_number(key)});
    const RecordLocation location = locations.load_location(key);
    const bool is_stored = version.lsn < context_.map.get_root().tail_lsn &&
                           is_valid_page_state(version.lsn, location);
    leaf.set_page(index, is_stored ? version : PageVersion{kDamagedLsn},
                  is_stored ? location : RecordLocation{});
  }
}

Result<bool> MapWriteBack::advance_turn() {
  if (!committer_.acquire_write_back_turn()) return false;
  Table<SegmentEntry> segments;
  segments.put_entries(context_.segments.get_entries());
  TableEncoder encoder(context_.map, directory_, std::move(segments));
  if (Status status =
          reserve_map_segments(context_.segments, encoder.get_segment_count(), table_segments_);
      !status) {
    committer_.end_turn();
    return Failure(std::move(status.error()));
  }
  EncodedTables encoded = encoder.encode_tables(leaf_writer_->get_segments(), table_segments_);
  const StoreGeometry& geometry = context_.get_geometry();
  std::vector<StoreWrite> writes;
  for (const auto& [segment, blocks] : encoded.images) {
    append_mirrored_writes(writes, geometry,
                           {geometry.get_address(segment), {blocks->get_bytes(), blocks}});
  }
  written_ = std::move(encoded.written);
  table_write_.emplace(context_.io, turn_limit_, writes);
  phase_ = Phase::kTables;
  return true;
}

Result<bool> MapWriteBack::advance_tables() {
  const std::optional<Status> outcome = table_write_->advance();
  if (!outcome) return false;
  table_write_.reset();
  if (!*outcome) {
    committer_.end_turn();
    phase_ = Phase::kTurn;
    return Failure(outcome->error());
  }
  PAGEPOOL_FAILPOINT("write_back.after_tables");
  context_.failures.record_outcome(StoreJob::kWriteBack, {});
  directory_.clear();
  leaf_writer_.reset();
  table_segments_.clear();
  phase_ = Phase::kCommit;
  committer_.commit_write_back(std::move(written_), [this] { phase_ = Phase::kIdle; });
  return true;
}

}  // namespace pagepool
