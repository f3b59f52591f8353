#include "pool/ordering_list.h"

namespace pagepool {

std::optional<Lsn> OrderingList::try_append_write(OrderingListHead head, ChannelIndex channel_index,
                                                  std::uint64_t position) {
  Channel& channel = shared_.channels[channel_index];
  WriteRequest& request = channel.get_write(position);
  // Both belong to `sequence` if the compare-and-swap succeeds.
  const Lsn list_lsn = state_.list_lsn.load();
  const std::uint32_t page_capacity = state_.list_page_capacity.load();
  for (std::uint32_t index = 0; index < request.page_count; ++index)
    get_listed_lsn(channel.get_page(request, index).key).store_maximum(list_lsn);
  for (const std::uint32_t sequence = head.sequence;
       head.sequence == sequence && head.is_open &&
       head.page_count + request.page_count <= page_capacity;
       head = load_head()) {
    request.previous_head = head;
    const OrderingListHead new_head{
        .sequence = sequence,
        .channel_index = static_cast<std::uint16_t>(channel_index),
        .write_index = static_cast<std::uint8_t>(position % kChannelWriteCapacity),
        .is_open = 1,
        .page_count = static_cast<std::uint8_t>(head.page_count + request.page_count)};
    if (state_.list_head.compare_and_swap(head, new_head))
      return get_page_lsn(list_lsn, head.page_count);
  }
  return std::nullopt;
}

Lsn OrderingList::get_end_lsn() const {
  const std::uint32_t page_count = load_head().page_count;
  return page_count == 0 ? 0 : get_page_lsn(state_.list_lsn.load(), page_count);
}

std::optional<DeferredPage> OrderingList::find_page(PageKey key, Lsn end_lsn) const {
  OrderingListHead head = load_head();
  if (head.page_count == 0) return std::nullopt;
  const Lsn list_lsn = state_.list_lsn.load();
  if (get_listed_lsn(key).load() < list_lsn) return std::nullopt;
  while (head.page_count != 0) {
    Channel& channel = shared_.channels[head.channel_index];
    const WriteRequest request = channel.get_write(head.write_index);
    std::optional<DeferredPage> page;
    for (std::uint32_t index = 0; index < request.page_count; ++index) {
      const StagedPage& staged_page = channel.get_page(request, index);
      const Lsn lsn = get_page_lsn(list_lsn, request.previous_head.page_count + index);
      if (staged_page.key == key && lsn < end_lsn) page = {lsn, staged_page.frame.index};
    }
    // Once the list is cleared, the write can complete and its channel can be reused.
    if (state_.list_head.load_after_copy().sequence != head.sequence) break;
    if (page) return page;
    head = request.previous_head;
  }
  return std::nullopt;
}

}  // namespace pagepool
