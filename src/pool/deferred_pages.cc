#include "pool/deferred_pages.h"

namespace pagepool {

std::optional<DeferredPage> DeferredPages::find_page(PageKey key, Lsn end_lsn) const {
  if (const std::optional<DeferredPage> page = list_.find_page(key, end_lsn)) return page;
  end_lsn = std::min(end_lsn, state_.end_lsn.load());
  for (Lsn lsn = get_newest_lsn(key).load(); lsn != kUnwrittenLsn;) {
    const DeferredPageRecord& record = get_record(lsn);
    const bool is_match = record.key.load() == key && lsn < end_lsn;
    const DeferredPage page{lsn, record.frame_index.load()};
    lsn = record.previous_lsn.load();
    if (!is_pending(page.lsn)) break;  // The record may have been reused, and the rest is older.
    if (is_match) return page;
  }
  return std::nullopt;
}

// This stores the request and then loads the decided LSN; the wal_writer does the reverse.
bool DeferredPages::request_wake(Lsn lsn, SlotIndex slot_index) {
  Atomic<Lsn>& awaited_lsn = state_.awaited_lsns[slot_index];
  if (const Lsn previous_lsn = awaited_lsn.load(); previous_lsn == 0 || previous_lsn > lsn)
    awaited_lsn.store(lsn);
  if (!state_.has_had_waiters.load()) state_.has_had_waiters.store(true);
  return lsn >= get_decided_lsn();
}

}  // namespace pagepool
