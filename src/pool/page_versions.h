#pragma once

#include "pool/page_table.h"

// The transitions that change which version of a page is the newest. Those that only change where
// it is are in FrameHolder.

namespace pagepool {

// For the wal_writer. Makes `frame`, which a submitted write holds, version `lsn` of the page.
void link_written_frame(const SharedState& shared, PageRecord record, FrameReference frame,
                        Lsn lsn);

// Whether link_written_frame() has taken effect and finish_written_frame() has not, as after a
// kill.
[[nodiscard]] bool is_written_frame_unfinished(const SharedState& shared, PageRecord record,
                                               FrameReference frame);

// Stores the page's checksum, and makes the linked `frame` evictable.
void finish_written_frame(const SharedState& shared, PageRecord record, FrameReference frame,
                          std::uint32_t checksum);

// Makes a removed page unwritten or, for a member's copy, stores `replacement`.
void clear_page_entry(const SharedState& shared, Atomic<PageEntry>& entry,
                      PageEntry replacement = {});

}  // namespace pagepool
