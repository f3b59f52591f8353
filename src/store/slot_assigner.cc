#include "store/slot_assigner.h"

#include <algorithm>

namespace pagepool {
namespace {

constexpr std::uint64_t kMinLeadCount = 2;
constexpr std::uint64_t kMaxLeadCount = 8;
constexpr Duration kZeroingRetryDelay = std::chrono::seconds(1);

}  // namespace

SlotAssigner::SlotAssigner(const StoreContext& context, StoreCommitter& committer,
                           const SpacePolicy& policy)
    : context_(context),
      committer_(committer),
      policy_(policy),
      log_(context.shared.header->log),
      log_slot_count_(context.shared.get_config().log_block_count /
                      context.get_geometry().slot_block_count),
      zeroing_limit_(context.shared.header->pacing, WorkKind::kCheckpoint) {
  committer_.set_commit_extension([this](Commit& commit) { extend_commit(commit); });
}

std::uint64_t SlotAssigner::get_unused_slot() const {
  return divide_rounding_up(std::max(log_.ordered_lsn.load(), log_.tail_lsn.load()),
                            context_.get_geometry().slot_block_count);
}

std::uint64_t SlotAssigner::get_unassigned_slot() const {
  const StoreGeometry& geometry = context_.get_geometry();
  return geometry.get_slot_number(
      std::max(context_.shared.header->store.assigned_end_lsn.load(), log_.tail_lsn.load()));
}

// An idle instance zeroes few segments. Under load, the lead lasts for half a second.
std::uint64_t SlotAssigner::get_lead_count() const {
  return std::min(kMaxLeadCount, kMinLeadCount + log_.block_rate.load() / 2 /
                                                     context_.get_geometry().slot_block_count);
}

std::uint64_t SlotAssigner::count_missing_slots(const StoreRoot& root) const {
  // The log index has one element for each block from the tail on.
  const std::uint64_t end_slot =
      std::min(get_unused_slot() + get_lead_count(),
               context_.get_geometry().get_slot_number(root.tail_lsn) + log_slot_count_);
  return subtract_saturating(end_slot, get_unassigned_slot());
}

bool SlotAssigner::is_lead_short() const {
  return get_unassigned_slot() < get_unused_slot() + divide_rounding_up(get_lead_count(), 2);
}

std::int64_t SlotAssigner::get_headroom(SpaceUser user) const {
  const SegmentAllocator& segments = context_.segments;
  std::uint64_t available_count = segments.count_free_segments();
  if (!has_log_file()) {
    available_count += segments.count_reserved_segments(SpaceUser::kControl) +
                       get_unassigned_slot() - get_unused_slot();
  }
  return static_cast<std::int64_t>(available_count - segments.get_floor(user));
}

std::int64_t SlotAssigner::get_headroom() const { return get_headroom(SpaceUser::kPages); }

void SlotAssigner::publish_limits() {
  const StoreGeometry& geometry = context_.get_geometry();
  // Loaded first: a slot that begins meanwhile then lowers the limits, and does not raise them.
  const std::uint64_t unused_slot = get_unused_slot();
  if (has_log_file()) {
    context_.segments.set_promised_count(unused_slot -
                                         geometry.get_slot_number(log_.tail_lsn.load()));
  }
  const auto get_end_lsn = [&](SpaceUser user) {
    return geometry.get_slot_start_lsn(unused_slot + std::max<std::int64_t>(get_headroom(user), 0));
  };
  StoreSpaceState& space = context_.shared.header->store.space;
  const Lsn old_page_end_lsn = space.page_end_lsn.load();
  Lsn page_end_lsn = get_end_lsn(SpaceUser::kPages);
  // Below the floor, pages may only fill a slot that was open to them.
  if (get_headroom() < 0) page_end_lsn = std::min(page_end_lsn, old_page_end_lsn);
  const Lsn control_end_lsn = has_log_file()
                                  ? geometry.get_slot_start_lsn(unused_slot + log_slot_count_)
                                  : get_end_lsn(SpaceUser::kControl);
  space.throttle_block_count.store(policy_.throttle_headroom * geometry.slot_block_count);
  space.page_end_lsn.store(page_end_lsn);
  if (space.control_end_lsn.exchange(control_end_lsn) < control_end_lsn ||
      old_page_end_lsn < page_end_lsn) {
    context_.waker.wake_service(ServiceId::kWalWriter);
  }
}

// A member keeps sealed slots for standbys that lag, while the space is not needed.
Lsn SlotAssigner::choose_retained_lsn(const StoreRoot& root) const {
  const bool is_space_short =
      !has_log_file() && get_headroom() < static_cast<std::int64_t>(policy_.throttle_headroom);
  if (!context_.shared.get_config().is_group_member || is_space_short) return root.tail_lsn;
  // A segment of `wal_segments` is free only in the commit after the one that drops its slot.
  const Lsn lsn = context_.get_geometry().get_slot_start_lsn(
      subtract_saturating(get_unused_slot() + 2 * kMaxLeadCount, log_slot_count_));
  return std::clamp(lsn, root.retained_lsn, root.tail_lsn);
}

Duration SlotAssigner::run_step() {
  if (!has_log_file()) prepare_segments();
  const StoreRoot& root = context_.map.get_root();
  // Slots usually join the commits of other jobs.
  const bool is_due = is_lead_short() && count_missing_slots(root) != 0 && can_assign_slot();
  if (!has_request_ && !committer_.has_requests() &&
      (is_due || choose_retained_lsn(root) > root.retained_lsn)) {
    has_request_ = true;
    committer_.request_commit([](Commit& /*commit*/) {}, [this] { has_request_ = false; });
  }
  return zeroing_limit_.take_pause();
}

// A write to an unwritten block makes the log's sync commit the file system's journal.
void SlotAssigner::prepare_segments() {
  if (zeroing_) advance_zeroing();
  while (!zeroing_ && written_segments_.size() < count_missing_slots(context_.map.get_root()) &&
         get_time() >= zeroing_time_) {
    const std::optional<SegmentNumber> segment = context_.segments.allocate_segment(
        SpaceUser::kControl, SegmentAllocator::Preference::kFullyWritten);
    if (!segment) return;
    if (context_.segments.get_entries()[*segment].is_fully_written != 0) {
      written_segments_.push_back(*segment);
      continue;
    }
    zeroing_ = std::make_shared<Zeroing>(Zeroing{*segment});
    Result<File> file = context_.io.get_files().open_for_writes({*segment});
    zeroing_->has_failed = !file;
    if (file) zeroing_->file = std::make_shared<const File>(std::move(*file));
    advance_zeroing();
  }
}

// The zeros need no sync or read-back, because no reader relies on them.
void SlotAssigner::advance_zeroing() {
  const std::uint64_t segment_bytes = context_.get_geometry().get_segment_size_bytes();
  if (zeros_.bytes.empty()) {
    zeros_ = context_.io.get_chunks().allocate_chunk(
        std::min(ChunkPool::kChunkSizeBytes, segment_bytes));
    std::ranges::fill(zeros_.bytes, std::byte{0});
  }
  while (!zeroing_->has_failed && zeroing_->offset_bytes < segment_bytes &&
         zeroing_->pending_count < 2 && zeroing_limit_.can_start_transfer()) {
    const std::size_t size_bytes =
        std::min(zeros_.bytes.size(), segment_bytes - zeroing_->offset_bytes);
    ++zeroing_->pending_count;
    context_.io.start_write(zeroing_->file, {zeroing_->segment}, zeroing_->offset_bytes,
                            {zeros_.bytes.first(size_bytes), zeros_.owner}, zeroing_limit_,
                            [zeroing = zeroing_](const Status& result) {
                              --zeroing->pending_count;
                              zeroing->has_failed |= !result;
                            });
    zeroing_->offset_bytes += size_bytes;
  }
  if (zeroing_->pending_count != 0) return;
  if (zeroing_->has_failed) {
    context_.segments.release_segment(zeroing_->segment);
    zeroing_time_ = get_time() + kZeroingRetryDelay;
    zeroing_.reset();
  } else if (zeroing_->offset_bytes == segment_bytes) {
    written_segments_.push_back(zeroing_->segment);
    zeroing_.reset();
  }
}

// The log does not wait for zeros.
std::optional<SegmentEntry> SlotAssigner::take_store_segment() {
  if (!written_segments_.empty()) {
    const SegmentNumber segment = written_segments_.front();
    written_segments_.pop_front();
    return SegmentEntry{segment, SegmentState::kSlot, /*is_fully_written=*/1};
  }
  if (!is_lead_short()) return std::nullopt;
  const std::optional<SegmentNumber> segment = context_.segments.allocate_segment(
      SpaceUser::kControl, SegmentAllocator::Preference::kFullyWritten);
  if (!segment) return std::nullopt;
  return context_.segments.make_entry(*segment, SegmentState::kSlot);
}

std::vector<SegmentNumber> SlotAssigner::list_free_log_segments() const {
  std::vector<bool> is_taken(context_.map.get_root().log_segment_count);
  for (const SlotEntry& slot : context_.map.get_tables().slots.get_entries())
    is_taken.at(slot.segment) = true;
  for (const SegmentNumber segment : reserved_log_segments_) is_taken[segment] = true;
  for (const SegmentNumber segment : assigned_log_segments_) is_taken[segment] = true;
  std::vector<SegmentNumber> segments;
  const auto add_segment = [&](SegmentNumber segment) {
    if (segments.size() <= kMaxLeadCount && !is_taken[segment] &&
        !context_.io.get_files().is_locked({segment, /*is_in_log_file=*/true}).value_or(true)) {
      segments.push_back(segment);
    }
  };
  for (SegmentNumber segment = 0; segment < is_taken.size(); ++segment) {
    if (std::ranges::count(failed_log_segments_, segment) == 0) add_segment(segment);
  }
  std::ranges::for_each(failed_log_segments_, add_segment);
  return segments;
}

// A replacement frees as many segments as it takes, so it may use the cleaner's reserve. The empty
// slots can hold all others.
std::optional<SegmentNumber> SlotAssigner::take_replacement_segment() {
  if (!has_log_file()) {
    return context_.segments.allocate_segment(SpaceUser::kCleaner,
                                              SegmentAllocator::Preference::kFullyWritten);
  }
  const std::vector<SegmentNumber> segments = list_free_log_segments();
  if (segments.empty()) return std::nullopt;
  // The copy is written before the commit, and a miss may still read the segment's earlier slot.
  context_.shared.header->store.raise_generation(segments.front());
  return *reserved_log_segments_.insert(segments.front()).first;
}

void SlotAssigner::release_replacement_segment(SegmentNumber segment) {
  if (reserved_log_segments_.erase(segment) == 0) return context_.segments.release_segment(segment);
  avoid_segment(segment);
}

void SlotAssigner::avoid_segment(SegmentNumber segment) {
  if (!has_log_file()) return context_.segments.avoid_segment(segment);
  std::erase(failed_log_segments_, segment);
  failed_log_segments_.push_back(segment);
}

bool SlotAssigner::can_assign_slot() const {
  if (has_log_file()) return list_free_log_segments().size() > 1;
  return !written_segments_.empty() ||
         context_.segments.count_allocatable_segments(SpaceUser::kControl) != 0;
}

void SlotAssigner::extend_commit(Commit& commit) {
  commit.root.retained_lsn = choose_retained_lsn(commit.root);
  const std::uint64_t first_slot = get_unassigned_slot();
  const std::uint64_t missing_count = count_missing_slots(commit.root);
  const std::uint64_t generation = commit.root.sequence + 1;
  if (has_log_file()) {
    assigned_log_segments_.clear();
    const std::vector<SegmentNumber> segments = list_free_log_segments();
    // One remains for the replacement of a slot.
    for (std::size_t index = 0; index < missing_count && index + 1 < segments.size(); ++index) {
      commit.changes.slots.put_entry({first_slot + index, generation, segments[index], 1});
      assigned_log_segments_.push_back(segments[index]);
    }
    return;
  }
  for (std::uint64_t index = 0; index < missing_count; ++index) {
    const std::optional<SegmentEntry> entry = take_store_segment();
    if (!entry) break;
    commit.changes.segments.put_entry(*entry);
    commit.changes.slots.put_entry({first_slot + index, generation, entry->segment, 0});
  }
}

}  // namespace pagepool
