#include "pool/page_versions.h"

#include "base/failpoint.h"
#include "pool/eviction_policy.h"
#include "pool/free_frames.h"

namespace pagepool {
namespace {

// After a kill before this, the frame stays resident, unreferenced, until it is evicted.
void free_replaced_frame(const SharedState& shared, PageEntry old_entry) {
  if (old_entry.is_resident()) free_frame(shared, old_entry.get_frame(), FrameState::kResident);
}

}  // namespace

void link_written_frame(const SharedState& shared, PageRecord record, FrameReference frame,
                        Lsn lsn) {
  shared.descriptors[frame.index].lsn.store_release(lsn);
  const PageEntry old_entry = record.entry->exchange(PageEntry::make_resident(frame));
  PAGEPOOL_FAILPOINT("wal_writer.during_publish");
  AllocatorState& allocator = shared.header->allocator;
  EvictionPolicy(allocator, shared.frame_groups, allocator.allocation_limit.load())
      .admit_written_page(frame.index, old_entry);
  free_replaced_frame(shared, old_entry);
}

bool is_written_frame_unfinished(const SharedState& shared, PageRecord record,
                                 FrameReference frame) {
  // Unless the entry references the frame, its descriptor may have been released.
  if (record.entry->load() != PageEntry::make_resident(frame)) return false;
  const FrameStatus status = shared.descriptors[frame.index].status.load();
  return status.state == FrameState::kHeld && status.version == frame.version;
}

void finish_written_frame(const SharedState& shared, PageRecord record, FrameReference frame,
                          std::uint32_t checksum) {
  record.checksum->store_release(checksum);
  shared.descriptors[frame.index].status.store_release({FrameState::kResident, 0, frame.version});
}

void clear_page_entry(const SharedState& shared, Atomic<PageEntry>& entry, PageEntry replacement) {
  free_replaced_frame(shared, entry.exchange(replacement));
}

}  // namespace pagepool
