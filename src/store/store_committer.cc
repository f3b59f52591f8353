#include "store/store_committer.h"

#include <algorithm>

#include "base/check.h"
#include "base/failpoint.h"
#include "pool/location_table.h"
#include "pool/slot_table.h"
#include "storage/map/mirrored_item.h"

namespace pagepool {
namespace {

constexpr std::size_t kMaxLocationsPerStep = 4096;
// For a lock or a free segment, which nothing announces.
constexpr Duration kCommitPollInterval = std::chrono::milliseconds(5);
// After this many failures a journal record goes to another segment.
constexpr std::uint32_t kMaxAppendAttemptCount = 3;

}  // namespace

StoreCommitter::StoreCommitter(const StoreContext& context)
    : context_(context), root_(context.map.get_root()) {
  is_inherited_ = root_.sequence != context.shared.header->store.applied_sequence.load();
  if (!is_inherited_) return;
  const std::deque<JournalRecord>& records = context.map.get_journal().get_records();
  if (!records.empty() && records.back().sequence == root_.sequence) record_ = records.back();
  phase_ = Phase::kRoot;
}

Duration StoreCommitter::run_step() {
  pause_ = Duration::max();
  if (phase_ == Phase::kIdle) begin_turn();
  if (phase_ == Phase::kJournal) advance_journal_write();
  if (phase_ == Phase::kRoot) advance_root_write();
  if (phase_ == Phase::kMemory && apply_locations()) finish_commit();
  return pause_;
}

void StoreCommitter::request_commit(FormFunction form, DoneFunction on_done) {
  requests_.push_back({std::move(form), std::move(on_done)});
}

bool StoreCommitter::acquire_write_back_turn() {
  if (phase_ == Phase::kWriteBackTurn) return true;
  if (std::ranges::all_of(requests_, [](const Request& request) { return bool(request.form); }))
    requests_.emplace_back();
  return false;
}

void StoreCommitter::end_turn() {
  std::erase_if(requests_, [](const Request& request) { return !request.form; });
  if (phase_ == Phase::kWriteBackTurn) phase_ = Phase::kIdle;
}

void StoreCommitter::commit_write_back(WrittenTables written, DoneFunction on_done) {
  PAGEPOOL_CHECK(phase_ == Phase::kWriteBackTurn, "write-back has no turn");
  root_ = written.root;
  written_segments_ = written.changed_segments;
  written_tables_ = std::move(written);
  on_done_ = std::move(on_done);
  record_root();
}

double StoreCommitter::get_journal_fill() const {
  const StoreRoot& root = context_.map.get_root();
  const StoreShares& shares = context_.segments.get_shares();
  const auto max_extent_count =
      std::min<std::uint64_t>(shares.journal_count, kMaxJournalExtentCount);
  return std::max(static_cast<double>(root.get_journal_size_bytes()) /
                      static_cast<double>(shares.journal_limit_bytes),
                  static_cast<double>(subtract_saturating(root.extent_count, 1)) /
                      static_cast<double>(max_extent_count - 1));
}

bool StoreCommitter::can_append_record() const {
  const StoreGeometry& geometry = context_.get_geometry();
  return get_journal_fill() < 1 &&
         (context_.segments.count_free_segments() != 0 ||
          find_journal_space(context_.map.get_root(), geometry, get_max_item_size_bytes(geometry)));
}

void StoreCommitter::begin_turn() {
  if (requests_.empty()) return;
  if (const FileStatus& files = context_.shared.header->log.files; files.stops_writes()) {
    if (context_.failures.get_retry_delay(StoreJob::kCommit) == Duration::zero())
      context_.failures.record_outcome(StoreJob::kCommit, Failure(files.get_error()));
    return;
  }
  const bool can_append = can_append_record();
  const auto next = std::ranges::find_if(
      requests_, [&](const Request& request) { return can_append || !request.form; });
  if (next == requests_.end()) return;
  const Request request = std::move(*next);
  requests_.erase(next);
  pause_ = Duration::zero();
  if (!request.form) {
    phase_ = Phase::kWriteBackTurn;
    return;
  }

  const StoreRoot& root = context_.map.get_root();
  commit_ = {{}, root};
  request.form(commit_);
  if (extend_commit_) extend_commit_(commit_);
  if (commit_.changes == JournalChanges() && commit_.root == root) {
    if (request.on_done) request.on_done();
    return;
  }
  PAGEPOOL_FAILPOINT("store.before_journal_write");
  on_done_ = request.on_done;
  failed_append_count_ = 0;
  phase_ = Phase::kJournal;
}

std::optional<StoreAddress> StoreCommitter::find_record_address(std::size_t size_bytes) {
  const StoreGeometry& geometry = context_.get_geometry();
  std::optional<StoreAddress> address =
      new_journal_segment_ ? geometry.get_address(*new_journal_segment_)
                           : find_journal_space(context_.map.get_root(), geometry, size_bytes);
  // A write that is in flight there would replace the record later.
  if (address && context_.io.get_files().is_locked({geometry.get_segment(*address)}).value_or(true))
    address.reset();
  if (address && failed_append_count_ < kMaxAppendAttemptCount) return address;
  const std::optional<SegmentNumber> segment = context_.segments.allocate_segment(SpaceUser::kMap);
  if (!segment) return address;
  if (new_journal_segment_) {
    context_.segments.release_segment(*new_journal_segment_);
  } else if (address) {
    context_.segments.avoid_segment(geometry.get_segment(*address));
  }
  new_journal_segment_ = segment;
  failed_append_count_ = 0;
  return geometry.get_address(*segment);
}

void StoreCommitter::start_journal_write() {
  const StoreGeometry& geometry = context_.get_geometry();
  const StoreRoot& old_root = context_.map.get_root();
  JournalChanges& changes = commit_.changes;
  // The record includes the entry of its own segment, which depends on the record's size.
  const Table<SegmentEntry> other_segments = changes.segments;
  changes.segments.put_entry({UINT32_MAX});
  const std::size_t size_bytes = changes.get_record_size_bytes();
  changes.segments = other_segments;
  PAGEPOOL_CHECK(size_bytes <= get_max_item_size_bytes(geometry), "size_bytes={}", size_bytes);
  const std::optional<StoreAddress> address = find_record_address(size_bytes);
  if (!address) return;

  SegmentEntry entry =
      context_.segments.make_entry(geometry.get_segment(*address), SegmentState::kJournal);
  entry.age = old_root.sequence + 1;
  changes.segments.put_entry(entry);
  record_ = encode_journal_record(changes, old_root.sequence + 1, old_root.journal_checksum);
  changes.segments = other_segments;
  root_ = commit_.root;
  append_journal_record(root_, geometry, record_, *address);
  std::vector<StoreWrite> writes;
  append_mirrored_writes(writes, geometry, {*address, {record_.blocks, record_.buffer}});
  journal_write_.emplace(context_.io, limit_, writes);
}

void StoreCommitter::advance_journal_write() {
  if (!journal_write_ && context_.failures.get_retry_delay(StoreJob::kCommit) == Duration::zero())
    start_journal_write();
  const std::optional<Status> outcome = journal_write_ ? journal_write_->advance() : std::nullopt;
  if (outcome) {
    journal_write_.reset();
    context_.failures.record_outcome(StoreJob::kCommit, *outcome);
    ++failed_append_count_;
  }
  if (!journal_write_) pause_ = kCommitPollInterval;
  if (!outcome || !*outcome) return;
  PAGEPOOL_FAILPOINT("store.after_journal_write");
  new_journal_segment_.reset();
  record_root();
}

void StoreCommitter::record_root() {
  context_.shared.header->store.recorded_root.store(root_);
  PAGEPOOL_FAILPOINT("store.after_root_record");
  phase_ = Phase::kRoot;
}

void StoreCommitter::advance_root_write() {
  if (!root_write_ && context_.failures.get_retry_delay(StoreJob::kCommit) == Duration::zero()) {
    Result<std::optional<RootPair>> pair = RootPair::try_lock(context_.paths.get_manifest_path());
    if (!pair) context_.failures.record_outcome(StoreJob::kCommit, Failure(pair.error()));
    if (pair && *pair) root_write_.emplace(context_.io, std::move(**pair), root_);
  }
  const std::optional<Status> outcome = root_write_ ? root_write_->advance() : std::nullopt;
  if (outcome) {
    root_write_.reset();
    context_.failures.record_outcome(StoreJob::kCommit, *outcome);
  }
  if (!root_write_) pause_ = kCommitPollInterval;
  if (!outcome || !*outcome) return;
  PAGEPOOL_FAILPOINT("store.after_root_write");
  apply_to_map();
}

// From here on, a leaf that is loaded includes the commit.
void StoreCommitter::apply_to_map() {
  if (written_tables_) {
    context_.map.apply_write_back(*std::exchange(written_tables_, std::nullopt));
  } else if (!is_inherited_) {
    context_.map.apply_commit(root_, record_);
  }
  // Once a predecessor has raised the tail, misses need the locations that follow a truncation.
  const bool raises_tail = context_.shared.header->log.tail_lsn.load() < root_.tail_lsn;
  remaining_truncations_ = record_.truncations.first(raises_tail ? record_.truncations.size() : 0);
  remaining_pages_ = record_.pages;
  phase_ = Phase::kMemory;
}

void StoreCommitter::replace_location(MapKey key, RecordLocation old_location,
                                      RecordLocation new_location) {
  if (old_location == new_location) return;
  context_.segments.remove_record(old_location);
  if (observe_location_) observe_location_(key, old_location, new_location);
}

bool StoreCommitter::apply_locations() {
  pause_ = context_.failures.get_retry_delay(StoreJob::kCommit);
  if (pause_ != Duration::zero()) return false;
  LocationTable locations(context_.shared);
  while (!remaining_truncations_.empty()) {
    const auto [volume_index, page_count] = remaining_truncations_.front();
    const MapKey first_key = make_map_key(volume_index, page_count);
    if (!locations.clear_locations(volume_index, page_count, [&](RecordLocation location) {
          replace_location(first_key, location, {});
        })) {
      return false;
    }
    remaining_truncations_ = remaining_truncations_.subspan(1);
  }
  for (std::size_t count = 0; !remaining_pages_.empty(); ++count) {
    if (count == kMaxLocationsPerStep) return false;
    const RecordEntry& entry = remaining_pages_.front();
    const Result<RecordLocation> old_location =
        locations.exchange_location(entry.get_key(), entry.get_location());
    if (!old_location) {
      context_.failures.record_outcome(StoreJob::kCommit, Failure(old_location.error()));
      return false;
    }
    replace_location(entry.get_key(), *old_location, entry.get_location());
    remaining_pages_ = remaining_pages_.subspan(1);
  }
  context_.failures.record_outcome(StoreJob::kCommit, {});
  return true;
}

void StoreCommitter::finish_commit() {
  StoreState& store = context_.shared.header->store;
  PAGEPOOL_FAILPOINT("store.after_locations");
  context_.shared.header->log.tail_lsn.store(root_.tail_lsn);
  PAGEPOOL_FAILPOINT("store.after_tail");
  for (const SlotEntry& slot : record_.slots) {
    SlotTable(context_.shared)
        .store_slot({slot.slot_number, slot.generation, slot.segment, slot.is_in_log_file != 0});
    // Such a segment became free when an earlier commit dropped or replaced its slot.
    if (slot.is_in_log_file != 0) store.raise_generation(slot.segment);
  }
  for (const SegmentEntry& entry : record_.segments) {
    if (entry.state == SegmentState::kFree) store.raise_generation(entry.segment);
  }
  PAGEPOOL_FAILPOINT("store.after_generations");
  // A successor has read these entries with the segment table.
  if (!is_inherited_) context_.segments.apply_entries(record_.segments);
  context_.segments.apply_entries(std::exchange(written_segments_, {}).get_entries());
  if (!record_.slots.empty()) {
    store.assigned_end_lsn.store_maximum(
        context_.get_geometry().get_slot_start_lsn(record_.slots.back().slot_number + 1));
  }
  PAGEPOOL_FAILPOINT("store.after_slots");
  store.applied_sequence.store(root_.sequence);

  record_ = {};
  commit_ = {};
  is_inherited_ = false;
  phase_ = Phase::kIdle;
  context_.waker.wake_service(ServiceId::kWalWriter);
  if (const DoneFunction on_done = std::exchange(on_done_, {})) on_done();
}

}  // namespace pagepool
