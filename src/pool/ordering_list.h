#pragma once

#include <optional>

#include "layout/shared_state.h"

namespace pagepool {

struct DeferredPage {
  Lsn lsn;
  FrameIndex frame_index;
};

// The deferred writes that clients have ordered themselves, each with one compare-and-swap, in log
// space that the wal_writer has set aside. The list is linked through the writes' channels, newest
// first. The wal_writer closes it before it assigns any LSN. See
// journal/decisions/deferred-commit.md.
class OrderingList {
 public:
  explicit OrderingList(const SharedState& shared)
      : shared_(shared), state_(shared.header->deferred) {}

  [[nodiscard]] OrderingListHead load_head() const { return state_.list_head.load(); }

  // Appends the submitted write at `position` and returns its version, unless the list is full or
  // has been closed since `head` was loaded. That load must precede the write's validation and its
  // submission: the wal_writer can invalidate or order the write only while the list is closed.
  [[nodiscard]] std::optional<Lsn> try_append_write(OrderingListHead head,
                                                    ChannelIndex channel_index,
                                                    std::uint64_t position);

  [[nodiscard]] bool is_half_full() const {
    return 2 * load_head().page_count > state_.list_page_capacity.load();
  }

  // Returns a bound above the versions in the list, or 0 if it is empty.
  [[nodiscard]] Lsn get_end_lsn() const;

  // Returns the newest version of `key` below `end_lsn`. A caller that gets none searches the index
  // of DeferredPages next, which each write enters before it leaves the list.
  [[nodiscard]] std::optional<DeferredPage> find_page(PageKey key, Lsn end_lsn) const;

 protected:
  [[nodiscard]] Lsn get_page_lsn(Lsn list_lsn, std::uint32_t page_index) const {
    return list_lsn + Lsn{page_index} * shared_.get_config().get_blocks_per_page();
  }

  const SharedState& shared_;
  DeferredState& state_;

 private:
  [[nodiscard]] Atomic<Lsn>& get_listed_lsn(PageKey key) const {
    return state_.listed_lsns[PageKeyHash()(key) % state_.listed_lsns.size()];
  }
};

}  // namespace pagepool
