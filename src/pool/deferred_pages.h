#pragma once

#include <algorithm>
#include <optional>

#include "layout/shared_state.h"

namespace pagepool {

struct DeferredPage {
  Lsn lsn;
  FrameIndex frame_index;
};

// Finds the versions that are ordered but not committed. The page table never has those, so
// eviction, checkpoints and backups cannot meet one. See journal/deferred-commit.md.
class DeferredPages {
 public:
  explicit DeferredPages(const SharedState& shared)
      : log_(shared.header->log), state_(shared.header->deferred) {}

  [[nodiscard]] bool is_empty() const {
    const Lsn end_lsn = get_end_lsn();
    return state_.first_lsn.load() >= end_lsn;
  }
  [[nodiscard]] Lsn get_end_lsn() const { return state_.end_lsn.load(); }

  // Whether the deferred version `lsn` is neither committed nor discarded. If so, its frame was
  // unchanged during any earlier copy.
  [[nodiscard]] bool is_pending(Lsn lsn) const { return state_.first_lsn.load_after_copy() <= lsn; }

  // Returns the newest pending version of `key` below `end_lsn`.
  [[nodiscard]] std::optional<DeferredPage> find_page(PageKey key, Lsn end_lsn) const;

  // Each version below the result is committed, with all of its batch, or discarded.
  [[nodiscard]] Lsn get_decided_lsn() const {
    return std::max(log_.published_lsn.load(), state_.discarded_lsn.load());
  }

  // Returns whether `lsn` is undecided. If so, the slot is woken when it changes, or earlier.
  [[nodiscard]] bool request_wake(Lsn lsn, SlotIndex slot_index);

 protected:
  [[nodiscard]] auto& get_newest_lsn(PageKey key) const {
    return state_.newest_lsns[PageKeyHash()(key) % state_.newest_lsns.size()];
  }
  [[nodiscard]] DeferredPageRecord& get_record(Lsn lsn) const {
    return state_.pages[lsn % state_.pages.size()];
  }

  const LogState& log_;
  DeferredState& state_;
};

}  // namespace pagepool
