#include "pool/frame_holder.h"

#include "base/checksum.h"
#include "base/failpoint.h"
#include "pool/free_frames.h"
#include "pool/pins.h"

namespace pagepool {
namespace {

// Returns the entry that referenced `held_frame` before it was claimed, if it was resident.
PageEntry get_previous_entry(FrameReference held_frame) {
  return PageEntry::make_resident({held_frame.index, held_frame.version - 1});
}

// Evicts the page that `held_frame` contained when it was claimed, unless it has been replaced.
void unlink_frame(const SharedState& shared, FrameReference held_frame,
                  std::uint32_t eviction_stamp) {
  const FrameDescriptor& descriptor = shared.descriptors[held_frame.index];
  const PageRecord record = PageTable(shared).find_record(descriptor.key.load());
  if (record.entry == nullptr) return;
  record.entry->compare_and_swap(get_previous_entry(held_frame),
                                 PageEntry::make_stored(descriptor.lsn.load(), eviction_stamp));
}

}  // namespace

FrameHolder::FrameHolder(Participant& participant)
    : FrameHolder(participant,
                  participant.get_shared_state().held_frames[participant.get_slot_index()],
                  participant.get_slot_index()) {}

FrameHolder::FrameHolder(Participant& participant, HeldFrames& held, std::uint16_t owner_index)
    : shared_(participant.get_shared_state()),
      mapping_(participant.get_mapping()),
      page_table_(shared_),
      held_(held),
      slot_index_(owner_index) {}

std::optional<FrameReference> FrameHolder::hold_frame(FrameIndex index, FrameStatus observed) {
  const FrameReference frame{index, observed.version + 1};
  held_.frames[held_count_].store_release(frame);
  held_.count.store_release(held_count_ + 1);
  if (!shared_.descriptors[index].status.compare_and_swap(
          observed, {FrameState::kHeld, slot_index_, frame.version})) {
    held_.count.store_release(held_count_);
    return std::nullopt;
  }
  ++held_count_;
  return frame;
}

void FrameHolder::finish_last_frame(FrameReference frame, FrameState state) {
  shared_.descriptors[frame.index].status.store_release({state, 0, frame.version});
  held_.count.store_release(--held_count_);
}

void FrameHolder::free_last_frame(FrameReference frame) {
  free_frame(shared_, frame, FrameState::kHeld);
  held_.count.store_release(--held_count_);
}

std::optional<FrameReference> FrameHolder::claim_frame(FrameIndex index,
                                                       std::uint32_t eviction_stamp) {
  FrameDescriptor& descriptor = shared_.descriptors[index];
  const FrameStatus observed = descriptor.status.load();
  if (observed.state != FrameState::kFree && observed.state != FrameState::kResident) {
    return std::nullopt;
  }
  // After the load of the status, so that this covers the entry that must be unlinked.
  if (!shared_.maps_all_nodes()) return std::nullopt;
  const std::optional<FrameReference> frame = hold_frame(index, observed);
  if (!frame) return std::nullopt;
  PAGEPOOL_FAILPOINT("pool.after_claim");
  if (observed.state == FrameState::kResident) unlink_frame(shared_, *frame, eviction_stamp);
  if (descriptor.may_be_pinned.load()) {
    if (is_frame_pinned(shared_, index)) {
      finish_last_frame(*frame, FrameState::kFree);  // Without a hint: an eviction retries it.
      return std::nullopt;
    }
    descriptor.may_be_pinned.store_release(false);
  }
  descriptor.is_unverified.store_release(false);
  return frame;
}

void FrameHolder::free_held_frames() {
  while (held_count_ != 0) free_last_frame(held_.frames[held_count_ - 1].load());
}

bool FrameHolder::install_frame(FrameReference frame, PageKey key, Lsn lsn) {
  FrameDescriptor& descriptor = shared_.descriptors[frame.index];
  descriptor.key.store_release(key);
  descriptor.lsn.store_release(lsn);
  const ObservedRecord record = page_table_.observe_record(key);
  const PageEntry observed = record.value;
  // The entry is null if the page was removed.
  if (record.entry == nullptr || !observed.is_stored_at(lsn) ||
      !record.entry->compare_and_swap(observed, PageEntry::make_resident(frame))) {
    free_last_frame(frame);
    return false;
  }
  PAGEPOOL_FAILPOINT("pool.after_install");
  finish_last_frame(frame, FrameState::kResident);
  return true;
}

void FrameHolder::submit_held_frames(ChannelIndex channel_index, std::uint64_t submitted_count) {
  held_.submitting_channel_index.store_release(channel_index);
  held_.submitting_count.store_release(submitted_count);
  PAGEPOOL_FAILPOINT("write.before_submit");
  shared_.channels[channel_index].submitted_count.store(submitted_count);
  PAGEPOOL_FAILPOINT("write.after_submit");
  held_count_ = 0;
  held_.count.store_release(0);
  held_.submitting_count.store_release(0);
}

bool FrameHolder::move_page(FrameReference source, FrameReference target) {
  const FrameDescriptor& source_descriptor = shared_.descriptors[source.index];
  FrameDescriptor& target_descriptor = shared_.descriptors[target.index];
  const PageKey key = source_descriptor.key.load();
  const std::span page(mapping_.get_frame_data(target.index), shared_.get_config().page_size_bytes);
  copy_shared_bytes(page.data(), mapping_.get_frame_data(source.index), page.size());
  target_descriptor.key.store_release(key);
  target_descriptor.lsn.store_release(source_descriptor.lsn.load());
  target_descriptor.usage_count.store_release(source_descriptor.usage_count.load());
  target_descriptor.probation_index.store_release(kNoProbationIndex);
  const auto [entry, checksum] = page_table_.find_record(key);
  return entry != nullptr &&
         (!source_descriptor.is_unverified.load() ||
          matches_page_checksum(page, checksum->load())) &&
         entry->compare_and_swap(get_previous_entry(source), PageEntry::make_resident(target));
}

bool FrameHolder::retire_frame(FrameIndex index, std::optional<FrameReference> target) {
  FrameDescriptor& descriptor = shared_.descriptors[index];
  const FrameStatus observed = descriptor.status.load();
  std::optional<FrameReference> frame;
  if (observed.state == FrameState::kFree || observed.state == FrameState::kResident) {
    frame = hold_frame(index, observed);
  }
  bool is_moved = false;
  if (frame) {
    if (observed.state == FrameState::kResident) {
      is_moved = target && move_page(*frame, *target);
      if (!is_moved)
        unlink_frame(shared_, *frame, PageEntry::make_shrink_stamp(descriptor.get_usage_count()));
    } else {
      descriptor.lsn.store_release(kUnwrittenLsn);
    }
    finish_last_frame(*frame, FrameState::kRetired);
  }
  if (is_moved) {
    finish_last_frame(*target, FrameState::kResident);
  } else if (target) {
    free_last_frame(*target);
  }
  return frame || observed.state == FrameState::kRetired;
}

void FrameHolder::restore_frame(FrameIndex index) {
  const FrameDescriptor& descriptor = shared_.descriptors[index];
  const FrameStatus observed = descriptor.status.load();
  if (observed.state != FrameState::kRetired) return;
  const std::optional<FrameReference> frame = hold_frame(index, observed);
  if (!frame) return;
  const Lsn lsn = descriptor.lsn.load();
  if (lsn == kUnwrittenLsn) return free_last_frame(*frame);
  install_frame(*frame, descriptor.key.load(), lsn);
}

bool FrameHolder::link_resident_frame(FrameIndex index) {
  const FrameDescriptor& descriptor = shared_.descriptors[index];
  const FrameStatus observed = descriptor.status.load();
  if (observed.state != FrameState::kResident ||
      page_table_.load_entry(descriptor.key.load()) ==
          PageEntry::make_resident({index, observed.version})) {
    return true;
  }
  const std::optional<FrameReference> frame = hold_frame(index, observed);
  return !frame || install_frame(*frame, descriptor.key.load(), descriptor.lsn.load());
}

void reclaim_held_frames(const SharedState& shared, HeldFrames& held, std::uint16_t owner_index) {
  const std::uint64_t submitting_count = held.submitting_count.load();
  const Channel& channel = shared.channels[held.submitting_channel_index.load()];
  const bool is_submitted =
      submitting_count != 0 && channel.submitted_count.load() >= submitting_count;
  const std::uint32_t held_count = is_submitted ? 0 : held.count.load();
  for (std::uint32_t held_index = 0; held_index < held_count; ++held_index) {
    const FrameReference frame = held.frames[held_index].load();
    FrameDescriptor& descriptor = shared.descriptors[frame.index];
    const FrameStatus held_status{FrameState::kHeld, owner_index, frame.version};
    if (descriptor.status.load() != held_status) continue;
    if (PageTable(shared).load_entry(descriptor.key.load()) == PageEntry::make_resident(frame)) {
      descriptor.status.store({FrameState::kResident, 0, frame.version});
    } else {
      unlink_frame(shared, frame, /*eviction_stamp=*/0);
      free_frame(shared, frame, FrameState::kHeld);
    }
  }
  held.count.store(0);
  held.submitting_count.store(0);
}

void reclaim_slot_frames(const SharedState& shared, SlotIndex slot_index) {
  reclaim_held_frames(shared, shared.held_frames[slot_index], slot_index);
  clear_pins(shared, slot_index);
  shared.slots[slot_index].overdue_read_count.store(0);
}

}  // namespace pagepool
