#pragma once

#include <array>
#include <cstdint>

#include "base/page_key.h"
#include "layout/channel.h"
#include "layout/frame.h"
#include "layout/instance_config.h"
#include "platform/atomic.h"

namespace pagepool {

struct DeferredPageRecord {
  Atomic<PageKey, Owner::kWalWriter> key;
  Atomic<FrameIndex, Owner::kWalWriter> frame_index;
  Atomic<Lsn, Owner::kWalWriter> previous_lsn;  // The next older page with the same hash.
};

// The pages of deferred writes that are ordered, but not yet committed and in the page table. Those
// are the ones in [first_lsn, end_lsn), so one store removes a page from every chain.
struct DeferredState {
  alignas(64) Atomic<Lsn, Owner::kWalWriter> first_lsn;
  Atomic<Lsn, Owner::kWalWriter> end_lsn;
  // Deferred versions below this may have been discarded, because the log could not be written.
  Atomic<Lsn, Owner::kWalWriter> discarded_lsn;
  Atomic<bool> has_had_waiters;  // Until then, `awaited_lsns` is all zeros.
  // See OrderingList. The other two change only while it is closed and empty.
  Atomic<OrderingListHead> list_head;
  Atomic<Lsn, Owner::kWalWriter> list_lsn;  // Of its first page.
  Atomic<std::uint32_t, Owner::kWalWriter> list_page_capacity;
  // By key hash: at least `list_lsn` if the list has such a page.
  alignas(64) std::array<Atomic<Lsn>, 2048> listed_lsns;
  alignas(64) std::array<Atomic<Lsn, Owner::kWalWriter>,
                         2 * kMaxDeferredBlockCount> newest_lsns;  // By key hash.
  std::array<DeferredPageRecord, kMaxDeferredBlockCount> pages;    // By LSN.
  // By slot index: the lowest version whose commit must wake the slot, or 0.
  std::array<Atomic<Lsn>, InstanceConfig{}.slot_capacity> awaited_lsns;
};

}  // namespace pagepool
