#pragma once

#include <cstdint>
#include <optional>

#include "base/logged_page.h"
#include "layout/shared_state.h"

namespace pagepool {

// Maps log positions back to pages, so that the checkpointer finds the dirty pages without reading
// the log. Recovery and then the wal_writer write it, in LSN order.
class LogIndex {
 public:
  explicit LogIndex(const SharedState& shared) : shared_(shared) {}

  // Resets the elements of the batch at [lsn, next_lsn). Call it before add_page() for its pages.
  void add_batch(Lsn lsn, Lsn next_lsn);

  // Call it after add_batch() for the batch at `lsn`, which has `record`.
  void add_volume_record(const VolumeRecord& record, Lsn lsn);

  // Records that the newest image of its key is `page`. It can be repeated after a kill.
  void add_page(const LoggedPage& page);

  // Call it for each batch with LSNs, before LogState::published_lsn reaches its `next_lsn`.
  void finish_batch(Lsn next_lsn, const SlotEnd& batch) {
    const std::span<SlotEnd> ends = shared_.log_slot_ends;
    const std::uint64_t block_count = shared_.get_config().get_wrap_block_count();
    if (!ends.empty() && next_lsn % block_count == 0)
      ends[(next_lsn / block_count - 1) % ends.size()] = batch;
  }
  // For a slot that is published and not sealed.
  [[nodiscard]] SlotEnd get_slot_end(std::uint64_t slot_number) const {
    return shared_.log_slot_ends[slot_number % shared_.log_slot_ends.size()];
  }

  // Records that the image at `lsn` is obsolete. It ignores an LSN below LogState::tail_lsn.
  void remove_page(Lsn lsn);

  // Returns the element for a position in [tail_lsn, published_lsn).
  [[nodiscard]] PageKey get_key(Lsn lsn) const { return get_element(lsn).load(); }
  // For a version in the page table. The result is valid if the tail has not passed it afterwards,
  // and is always within the limits of a record.
  [[nodiscard]] LogExtent get_extent(Lsn lsn) const {
    const std::uint32_t page_size_bytes = shared_.get_config().page_size_bytes;
    if (shared_.log_records.empty()) return {lsn * kBlockSizeBytes, page_size_bytes};
    const IndexedRecord record = shared_.log_records[lsn % shared_.log_records.size()].load();
    return {lsn * kBlockSizeBytes + record.distance_bytes, record.size_bytes};
  }
  // In a packed log, returns the page whose version is the position `lsn`, if it has a record. That
  // includes the superseded ones.
  [[nodiscard]] std::optional<LoggedPage> find_page(Lsn lsn) const;
  [[nodiscard]] static bool is_page_key(PageKey key) {
    return key.volume_id != get_volume_index(key.volume_id);
  }
  [[nodiscard]] static bool is_batch_start(PageKey key) {
    return key != PageKey{} && !is_page_key(key);
  }
  [[nodiscard]] std::optional<Truncation> find_truncation(Lsn lsn) const {
    const PageKey key = get_key(lsn);
    if (key.volume_id == 0 || is_page_key(key)) return std::nullopt;
    return Truncation{lsn, key.volume_id - 1, key.page_number};
  }
  [[nodiscard]] bool is_superseded(Lsn lsn) const {
    const std::uint64_t index = lsn % shared_.log_index.size();
    return (shared_.superseded_images[index / 64].load() >> index % 64 & 1) != 0;
  }

  // Counts the pages whose newest version is in the log and not in their volume file.
  [[nodiscard]] std::uint64_t count_dirty_pages() const;

 private:
  [[nodiscard]] bool is_newest_image(Lsn lsn) const {
    return is_page_key(get_key(lsn)) && !is_superseded(lsn);
  }
  void toggle_superseded(Lsn lsn) {
    const std::uint64_t index = lsn % shared_.log_index.size();
    Atomic<std::uint64_t>& word = shared_.superseded_images[index / 64];
    word.store_release(word.load() ^ std::uint64_t{1} << index % 64);
  }
  [[nodiscard]] Atomic<PageKey>& get_element(Lsn lsn) const {
    return shared_.log_index[lsn % shared_.log_index.size()];
  }
  [[nodiscard]] Atomic<std::int32_t>& get_segment_page_count(Lsn lsn) const {
    const auto counts = shared_.log_segment_page_counts;
    return counts[lsn / kLogSegmentBlockCount % counts.size()];
  }

  const SharedState& shared_;
};

}  // namespace pagepool
