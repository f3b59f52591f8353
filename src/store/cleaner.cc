#include "store/cleaner.h"

#include <algorithm>

#include "base/failpoint.h"
#include "pool/location_table.h"
#include "store/victim_choice.h"

namespace pagepool {
namespace {

constexpr std::size_t kMaxVictimCount = 64;
constexpr Duration kSearchInterval = std::chrono::milliseconds(250);
constexpr Duration kMinPostponement = std::chrono::milliseconds(100);
constexpr Duration kMaxPostponement = std::chrono::minutes(10);

}  // namespace

Cleaner::Cleaner(const StoreContext& context, StoreCommitter& committer,
                 const SlotAssigner& assigner, const SpacePolicy& policy, LeafRepairer& repairer)
    : context_(context),
      committer_(committer),
      assigner_(assigner),
      policy_(policy),
      repairer_(repairer),
      limit_(context.shared.header->pacing, WorkKind::kSweep) {}

Duration Cleaner::run_step(std::uint64_t surplus_count, bool are_all_leaves_loaded) {
  passes_.remove_if([](const Pass& pass) { return pass.phase == Phase::kDone; });
  start_pass(surplus_count);
  limit_.set_urgency(compute_urgency());
  Duration timeout = Duration::max();
  for (Pass& pass : passes_) {
    const Phase old_phase = pass.phase;
    timeout = std::min(timeout, advance_pass(pass, are_all_leaves_loaded));
    if (pass.phase != old_phase) timeout = Duration::zero();
  }
  return std::min(timeout, limit_.take_pause());
}

bool Cleaner::needs_space(std::uint64_t surplus_count) const {
  std::int64_t headroom = assigner_.get_headroom();
  for (const Pass& pass : passes_) headroom += std::ssize(pass.freed_victims);
  return headroom < static_cast<std::int64_t>(policy_.target_headroom + surplus_count);
}

// It reaches 1 before writers slow down. The outputs of the passes return as victims.
double Cleaner::compute_urgency() const {
  const auto full_speed_headroom = static_cast<double>(
      policy_.throttle_headroom + policy_.pass_count * policy_.pass_output_count);
  const double headroom =
      static_cast<double>(assigner_.get_headroom()) +
      static_cast<double>(context_.segments.count_reserved_segments(SpaceUser::kCleaner));
  const double range =
      std::max(static_cast<double>(policy_.target_headroom) - full_speed_headroom, 1.0);
  return std::clamp(1 - (headroom - full_speed_headroom) / range, 0.0, 1.0);
}

bool Cleaner::is_eligible(SegmentNumber segment) const {
  for (const Pass& pass : passes_) {
    if (std::ranges::find(pass.victims, segment) != pass.victims.end()) return false;
  }
  // Standbys and backups still read a retained slot.
  for (const SlotEntry& slot : context_.map.get_tables().slots.get_entries()) {
    if (slot.is_in_log_file == 0 && slot.segment == segment) return false;
  }
  const auto postponed = postponed_victims_.find(segment);
  if (postponed == postponed_victims_.end() || get_time() >= postponed->second.end_time)
    return true;
  const std::optional<RecordEntry>& record = postponed->second.unreadable_record;
  return record &&
         LocationTable(context_.shared).load_location(record->get_key()) != record->get_location();
}

// The live counts are hints, so a VictimReader can find more or less.
std::vector<SegmentNumber> Cleaner::choose_victims(std::uint64_t max_output_count) const {
  const std::span<const SegmentEntry> segments = context_.segments.get_entries();
  std::vector<SegmentNumber> victims = rank_victims(
      context_.get_geometry(), segments, context_.map.get_root().tail_lsn, kMaxVictimCount,
      [&](SegmentNumber segment) {
        return (max_output_count != 0 || segments[segment].live_bytes == 0) && is_eligible(segment);
      });
  std::vector<std::uint64_t> live_bytes;
  live_bytes.reserve(victims.size());
  for (const SegmentNumber segment : victims) live_bytes.push_back(segments[segment].live_bytes);
  std::uint64_t remaining_bytes = choose_copied_bytes(
      live_bytes, get_min_output_bytes(context_.get_geometry()), max_output_count);
  std::size_t count = 0;
  for (; count < victims.size() && (remaining_bytes != 0 || live_bytes[count] == 0); ++count)
    remaining_bytes = subtract_saturating(remaining_bytes, live_bytes[count]);
  victims.resize(count);
  return victims;
}

// Without a need for space, a pass frees only empty segments, which the log then need not zero.
void Cleaner::start_pass(std::uint64_t surplus_count) {
  if (passes_.size() >= policy_.pass_count ||
      (!passes_.empty() && passes_.back().phase < Phase::kWrite) ||
      context_.failures.get_retry_delay(StoreJob::kCleaning) != Duration::zero() ||
      context_.shared.header->log.files.stops_writes()) {
    return;
  }
  const bool is_needed = needs_space(surplus_count);
  const std::uint64_t sequence = context_.map.get_root().sequence;
  if (get_time() < search_time_ && (!is_needed || sequence == searched_sequence_)) return;
  const std::uint64_t max_output_count =
      std::min(is_needed ? policy_.pass_output_count : 0,
               context_.segments.count_allocatable_segments(SpaceUser::kCleaner));
  std::vector<SegmentNumber> victims = choose_victims(max_output_count);
  search_time_ = get_time() + kSearchInterval;
  searched_sequence_ = victims.empty() && is_needed ? sequence : 0;
  if (victims.empty()) {
    if (passes_.empty()) context_.failures.record_outcome(StoreJob::kCleaning, {});
    return;
  }
  Pass& pass = passes_.emplace_back(Pass{Phase::kSelect, max_output_count, std::move(victims)});
  for (const SegmentNumber segment : pass.victims)
    pass.readers.emplace_back(context_, repairer_, limit_, segment);
}

Duration Cleaner::advance_pass(Pass& pass, bool are_all_leaves_loaded) {
  constexpr int kMaxVictimsPerStep = 4;
  Duration timeout = Duration::max();
  if (pass.phase == Phase::kSelect) {
    int active_count = 0;
    for (VictimReader& reader : pass.readers) {
      if (reader.is_finished()) continue;
      if (active_count++ == kMaxVictimsPerStep) break;
      timeout = std::min(timeout, reader.run_step(are_all_leaves_loaded));
      if (reader.is_finished()) timeout = Duration::zero();
    }
    if (active_count == 0) plan_pass(pass);
  } else if (pass.phase == Phase::kRead) {
    if (pass.copier->advance_reads()) check_records(pass);
    if (pass.copier->has_completed_reads()) timeout = Duration::zero();
  } else if (pass.phase == Phase::kWrite) {
    const std::optional<Status> outcome =
        pass.copier->advance_writes(context_.map.get_root().tail_lsn);
    if (!outcome) return timeout;
    context_.failures.record_outcome(StoreJob::kCleaning, *outcome);
    *outcome ? request_commit(pass) : abandon_pass(pass);
  }
  return timeout;
}

// Also sets pass.freed_victims.
std::vector<RecordMove> Cleaner::choose_moves(Pass& pass, std::uint64_t max_output_count) const {
  const StoreGeometry& geometry = context_.get_geometry();
  std::vector<std::uint64_t> live_bytes;
  for (const VictimReader& reader : pass.readers) live_bytes.push_back(reader.get_cost_bytes());
  std::uint64_t remaining_bytes =
      choose_copied_bytes(live_bytes, get_min_output_bytes(geometry), max_output_count);
  std::vector<RecordMove> moves;
  pass.freed_victims.clear();
  for (const VictimReader& reader : pass.readers) {
    std::size_t moved_count = 0;
    // The last record can exceed the remaining bytes, and still fits the last output.
    for (; moved_count < reader.get_moves().size() && remaining_bytes != 0; ++moved_count) {
      moves.push_back(reader.get_moves()[moved_count]);
      remaining_bytes =
          subtract_saturating(remaining_bytes, get_move_cost_bytes(geometry, moves.back()));
    }
    if (moved_count == reader.get_moves().size())
      pass.freed_victims.push_back(reader.get_segment());
  }
  return moves;
}

void Cleaner::plan_pass(Pass& pass) {
  const StoreGeometry& geometry = context_.get_geometry();
  pass.readers.remove_if([this](const VictimReader& reader) {
    if (reader.is_postponed()) {
      postpone_victim(reader.get_segment(), std::nullopt);
    } else {
      context_.segments.set_live_bytes(reader.get_segment(), reader.get_cost_bytes());
    }
    return reader.is_postponed();
  });
  std::vector<RecordCopier::Output> outputs;
  while (outputs.size() < pass.max_output_count) {
    const std::optional<SegmentNumber> segment =
        context_.segments.allocate_segment(SpaceUser::kCleaner);
    if (!segment) break;
    outputs.push_back({*segment, static_cast<std::uint32_t>(outputs.size() + 1)});
  }
  std::vector<RecordMove> moves = choose_moves(pass, outputs.size());
  if (moves.size() > 2 * get_max_record_count(geometry)) moves = choose_moves(pass, 2);
  pass.readers.clear();

  std::ranges::sort(moves, std::greater(),
                    [](const RecordMove& move) { return move.entry.get_version().lsn; });
  for (const std::size_t count = distribute_moves(geometry, moves); outputs.size() > count;
       outputs.pop_back()) {
    context_.segments.release_segment(outputs.back().segment, /*is_unused=*/true);
  }
  if (moves.empty()) return pass.freed_victims.empty() ? abandon_pass(pass) : request_commit(pass);
  pass.copier.emplace(context_, limit_, std::move(outputs), std::move(moves),
                      /*is_from_log_file=*/false);
  pass.phase = Phase::kRead;
}

// Copying the other records of a victim that stays would take a segment and free none.
void Cleaner::check_records(Pass& pass) {
  const StoreGeometry& geometry = context_.get_geometry();
  std::optional<SegmentNumber> damaged_segment;
  for (const RecordMove& move : pass.copier->get_moves()) {
    const SegmentNumber segment = geometry.get_segment(move.entry.get_location().get_address());
    if (move.state == RecordMove::State::kCopied || segment == damaged_segment ||
        LocationTable(context_.shared).load_location(move.entry.get_key()) !=
            move.entry.get_location()) {
      continue;
    }
    damaged_segment = segment;
    postpone_victim(segment, move.entry);
    log_error(
        "cannot move volume_id={} page_number={} out of segment={}: {}; the segment stays in use "
        "until the page is readable or written again",
        move.entry.get_page_key().volume_id, move.entry.get_page_key().page_number, segment,
        move.state == RecordMove::State::kInvalid ? "its record is damaged"
                                                  : pass.copier->get_read_error().message);
  }
  if (damaged_segment) return abandon_pass(pass);
  PAGEPOOL_FAILPOINT("store.after_clean_read");
  pass.phase = Phase::kWrite;
}

void Cleaner::abandon_pass(Pass& pass) {
  if (pass.copier) pass.copier->release_segments();
  pass.phase = Phase::kDone;
}

void Cleaner::postpone_victim(SegmentNumber segment, std::optional<RecordEntry> unreadable_record) {
  Postponement& postponement = postponed_victims_[segment];
  postponement.delay = std::clamp(2 * postponement.delay, kMinPostponement,
                                  unreadable_record ? kMaxPostponement : 10 * kMinPostponement);
  postponement.end_time = get_time() + postponement.delay;
  postponement.unreadable_record = unreadable_record;
}

void Cleaner::request_commit(Pass& pass) {
  PAGEPOOL_FAILPOINT("store.after_clean_write");
  pass.phase = Phase::kCommit;
  committer_.request_commit([this, &pass](Commit& commit) { form_commit(pass, commit); },
                            [&pass] { pass.phase = Phase::kDone; });
}

void Cleaner::form_commit(const Pass& pass, Commit& commit) {
  const StoreGeometry& geometry = context_.get_geometry();
  for (const SegmentNumber segment : pass.freed_victims) {
    commit.changes.segments.put_entry(context_.segments.make_entry(segment, SegmentState::kFree));
    postponed_victims_.erase(segment);
  }
  if (!pass.copier) return;
  std::vector<SegmentEntry> outputs = pass.copier->get_segment_entries();
  const LocationTable locations(context_.shared);
  for (const RecordMove& move : pass.copier->get_moves()) {
    if (move.state != RecordMove::State::kCopied) continue;
    // A LeafRepairer can also have given the location to a page that was damaged.
    if (locations.load_location(move.entry.get_key()) == move.entry.get_location()) {
      commit.changes.pages.push_back(move.get_new_entry());
    } else if (move.is_journaled) {
      outputs[move.output_index].live_bytes -= get_move_cost_bytes(geometry, move);
    }
  }
  sort_record_entries(commit.changes.pages);
  commit.changes.segments.put_entries(outputs);
  context_.shared.header->store.space.cleaned_bytes.add_as_owner(outputs.size() *
                                                                 geometry.get_segment_size_bytes());
}

}  // namespace pagepool
