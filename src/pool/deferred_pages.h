#pragma once

#include <algorithm>
#include <optional>

#include "layout/shared_state.h"
#include "pool/ordering_list.h"

namespace pagepool {

// Finds the versions that are ordered but not committed. The page table never has those, so
// eviction, checkpoints and backups cannot meet one. See journal/decisions/deferred-commit.md.
class DeferredPages {
 public:
  explicit DeferredPages(const SharedState& shared)
      : log_(shared.header->log), state_(shared.header->deferred), list_(shared) {}

  [[nodiscard]] bool is_empty() const {
    if (state_.list_head.load().page_count != 0) return false;
    const Lsn end_lsn = state_.end_lsn.load();
    return state_.first_lsn.load() >= end_lsn;
  }
  // Returns a bound above the visible versions.
  [[nodiscard]] Lsn get_end_lsn() const {
    const Lsn list_end_lsn = list_.get_end_lsn();
    return std::max(list_end_lsn, state_.end_lsn.load());
  }

  // Whether the deferred version `lsn` is neither committed nor discarded. If so, its frame was
  // unchanged during any earlier copy.
  [[nodiscard]] bool is_pending(Lsn lsn) const { return state_.first_lsn.load_after_copy() <= lsn; }

  // Returns the newest pending version of `key` below `end_lsn`.
  [[nodiscard]] std::optional<DeferredPage> find_page(PageKey key, Lsn end_lsn = kAnyVersion) const;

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

 private:
  OrderingList list_;
};

}  // namespace pagepool
