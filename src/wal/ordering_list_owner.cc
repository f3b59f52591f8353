#include "wal/ordering_list_owner.h"

#include <algorithm>
#include <utility>

namespace pagepool {
namespace {

constexpr Duration kListIdleTimeout = std::chrono::milliseconds(10);

}  // namespace

std::span<const ListedWrite> OrderingListOwner::close_list() {
  is_open_ = false;
  OrderingListHead head{};
  OrderingListHead closed_head{};
  do {
    closed_head = head = load_head();
    closed_head.is_open = 0;
  } while (!state_.list_head.compare_and_swap(head, closed_head));
  writes_.clear();
  while (head.page_count != 0) {
    const ChannelIndex channel_index = head.channel_index;
    head = shared_.channels[channel_index].get_write(head.write_index).previous_head;
    writes_.push_back({channel_index, get_page_lsn(state_.list_lsn.load(), head.page_count)});
  }
  std::reverse(writes_.begin(), writes_.end());
  return writes_;
}

void OrderingListOwner::clear_list() {
  state_.list_head.store({.sequence = load_head().sequence + 1});
}

void OrderingListOwner::open_list(Lsn lsn, std::uint32_t page_capacity) {
  is_open_ = true;
  state_.list_lsn.store_release(lsn);
  state_.list_page_capacity.store_release(page_capacity);
  state_.list_head.store({.sequence = load_head().sequence, .is_open = 1});
}

bool OrderingListOwner::has_recent_writes(TimePoint now) {
  if (const Lsn lsn = state_.end_lsn.load(); std::exchange(observed_end_lsn_, lsn) != lsn)
    idle_time_ = now + kListIdleTimeout;
  return now < idle_time_;
}

}  // namespace pagepool
