#pragma once

#include <span>
#include <vector>

#include "platform/clock.h"
#include "pool/ordering_list.h"

namespace pagepool {

struct ListedWrite {
  ChannelIndex channel_index;
  Lsn lsn;
};

// The wal_writer's side of OrderingList, which it closes, clears and opens in turn. A successor
// begins with the first.
class OrderingListOwner : OrderingList {
 public:
  explicit OrderingListOwner(const SharedState& shared) : OrderingList(shared) {}

  // Returns the list's writes, oldest first. Valid until the next call.
  [[nodiscard]] std::span<const ListedWrite> close_list();

  // Requires that those writes are in the open batch and in the index of DeferredPages.
  void clear_list();

  // Lets clients order up to `page_capacity` pages from `lsn` on.
  void open_list(Lsn lsn, std::uint32_t page_capacity);

  [[nodiscard]] bool is_open() const { return is_open_; }

  // Whether there was a deferred write recently. An open list makes the wal_writer poll.
  [[nodiscard]] bool has_recent_writes(TimePoint now);

 private:
  std::vector<ListedWrite> writes_;
  bool is_open_ = true;  // A predecessor may have left it so.
  Lsn observed_end_lsn_ = 0;
  TimePoint idle_time_;
};

}  // namespace pagepool
