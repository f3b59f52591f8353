#pragma once

#include <cstdint>
#include <optional>

#include "layout/shared_state.h"
#include "pool/page_table.h"
#include "registry/participant.h"

namespace pagepool {

// The frame transitions of one participant. Each claim is recorded in the slot's HeldFrames first,
// so reclaim_slot_frames() can finish or undo it after a kill. Every method runs inside a step,
// and no frame may remain held at its end.
class FrameHolder {
 public:
  explicit FrameHolder(Participant& participant);
  // For another thread of the participant's process. `owner_index` is not the index of a slot.
  FrameHolder(Participant& participant, HeldFrames& held, std::uint16_t owner_index);

  // Returns false if this process cannot map the descriptors up to `last_index`, or the page table.
  [[nodiscard]] bool try_access_descriptors(FrameIndex last_index) {
    return mapping_.try_access_descriptors(last_index) && shared_.maps_all_nodes();
  }
  [[nodiscard]] bool try_access_frame(FrameIndex index) { return mapping_.try_access_frame(index); }

  // Takes a free or resident frame for overwriting, and evicts its page with `eviction_stamp`.
  // Fails if the frame is held, retired or pinned.
  [[nodiscard]] std::optional<FrameReference> claim_frame(FrameIndex index,
                                                          std::uint32_t eviction_stamp = 0);

  // Frees all held frames.
  void free_held_frames();
  void free_last_frame(FrameReference frame);

  // Caches the most recently claimed frame, which now contains version `lsn` of `key`. If that is
  // not the newest version, or is cached already, it frees the frame and returns false.
  bool install_frame(FrameReference frame, PageKey key, Lsn lsn);

  // Passes all held frames to the wal_writer by storing `submitted_count` in the channel.
  void submit_held_frames(ChannelIndex channel_index, std::uint64_t submitted_count);

  // For a drain: evicts the frame's page and retires the frame. With a `target`, which is the most
  // recently claimed frame, the page moves there instead, and stays cached throughout; the target
  // is consumed in every case. Returns false if another process holds the frame. A retired frame
  // may still be pinned.
  bool retire_frame(FrameIndex index, std::optional<FrameReference> target = std::nullopt);

  // For a rollback: caches a retired frame's page again if it is still the newest version, and
  // otherwise frees the frame. Does nothing to a frame that is not retired.
  void restore_frame(FrameIndex index);

  // Caches the page of a resident frame that no entry references, if it is the newest version.
  // Otherwise it frees the frame and returns false. Does nothing to any other frame.
  bool link_resident_frame(FrameIndex index);

 private:
  [[nodiscard]] std::optional<FrameReference> hold_frame(FrameIndex index, FrameStatus observed);
  void finish_last_frame(FrameReference frame, FrameState state);
  bool move_page(FrameReference source, FrameReference target);

  const SharedState& shared_;
  PoolMapping& mapping_;
  PageTable page_table_;
  HeldFrames& held_;
  std::uint16_t slot_index_;
  std::uint32_t held_count_ = 0;
};

// Finishes or undoes the transitions in `held`, whose owner has ended.
void reclaim_held_frames(const SharedState& shared, HeldFrames& held, std::uint16_t owner_index);

// Finishes or undoes the frame transitions of a slot whose owner has ended, and clears its pins.
// The supervisor calls it before it frees the slot or passes on the owner's channels.
void reclaim_slot_frames(const SharedState& shared, SlotIndex slot_index);

}  // namespace pagepool
