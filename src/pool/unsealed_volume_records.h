#pragma once

#include <algorithm>
#include <vector>

#include "layout/shared_state.h"

namespace pagepool {

// The log's volume records from the tail on, for recovery and the checkpointer. A record is added
// once the page table reflects it. Until then VolumeOperationState::unapplied_lsn is its LSN, and
// the tail must not pass that.
class UnsealedVolumeRecords {
 public:
  explicit UnsealedVolumeRecords(const SharedState& shared)
      : records_(shared.volume_records),
        count_(shared.header->store.volume_record_count),
        log_(shared.header->log) {}

  // Requires count_records() < get_capacity(). Ignores a record that a predecessor has added.
  void add_record(const VolumeRecord& record, Lsn lsn, CheckpointerView view = {}) {
    const std::uint64_t count = count_.load();
    if (count != 0 && get_record(count - 1).lsn >= lsn) return;
    records_[count % records_.size()] = {lsn, record};
    count_.store(count + 1, view);
  }

  // Returns the records in [first_lsn, end_lsn), in order. `first_lsn` is not below the tail.
  [[nodiscard]] std::vector<LoggedVolumeRecord> list_records(Lsn first_lsn, Lsn end_lsn) const {
    std::vector<LoggedVolumeRecord> records;
    const std::uint64_t end_position = find_position(end_lsn);
    for (std::uint64_t position = find_position(first_lsn); position < end_position; ++position)
      records.push_back(get_record(position));
    return records;
  }

  [[nodiscard]] std::uint64_t count_records() const {
    return count_.load() - find_position(log_.tail_lsn.load());
  }
  // One more element is the one being written.
  [[nodiscard]] std::uint64_t get_capacity() const { return records_.size() - 1; }

 private:
  [[nodiscard]] const LoggedVolumeRecord& get_record(std::uint64_t position) const {
    return records_[position % records_.size()];
  }
  // Of the first record at or above `lsn`.
  [[nodiscard]] std::uint64_t find_position(Lsn lsn) const {
    std::uint64_t end = count_.load();
    std::uint64_t first = end - std::min(end, get_capacity());
    while (first < end) {
      const std::uint64_t middle = (first + end) / 2;
      if (get_record(middle).lsn < lsn) {
        first = middle + 1;
      } else {
        end = middle;
      }
    }
    return first;
  }

  std::span<LoggedVolumeRecord> records_;
  Atomic<std::uint64_t, Owner::kCheckpointer>& count_;
  const LogState& log_;
};

}  // namespace pagepool
