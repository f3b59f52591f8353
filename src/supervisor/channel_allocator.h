#pragma once

#include <optional>
#include <vector>

#include "base/log.h"
#include "registry/channels.h"

namespace pagepool {

// Assigns channels to connections and library handles.
class ChannelAllocator {
 public:
  ChannelAllocator(const SharedState& shared, const Waker& waker)
      : shared_(shared), waker_(waker) {}

  // Returns a channel without pending requests, if there is one.
  [[nodiscard]] std::optional<ChannelIndex> allocate_channel() {
    if (free_indexes_.empty()) {
      auto& used_count = shared_.header->used_channel_count;
      if (used_count.load() == shared_.channels.size()) return std::nullopt;
      if (const Status status = shared_.extend_table(GrowingTable::kChannels,
                                                     (used_count.load() + 1) * sizeof(Channel));
          !status) {
        log_error("cannot add a channel: {}", status.error().message);
        return std::nullopt;
      }
      return used_count.fetch_add(1);
    }
    const ChannelIndex index = free_indexes_.back();
    free_indexes_.pop_back();
    return index;
  }

  // Nobody may submit to the channel any more. It is reused once its requests have completed.
  void release_channel(ChannelIndex index) {
    if (!try_free_channel(index)) draining_indexes_.push_back(index);
  }

  // Frees the channel unless it has pending requests, or one that fences must still find.
  [[nodiscard]] bool try_free_channel(ChannelIndex index) {
    if (notify_pending_requests(shared_, waker_, index)) return false;
    if (has_undecided_request(shared_, get_channel(index))) return false;
    free_indexes_.push_back(index);
    return true;
  }

  [[nodiscard]] std::size_t count_allocated_channels() const {
    return shared_.header->used_channel_count.load() - free_indexes_.size();
  }

  [[nodiscard]] Channel& get_channel(ChannelIndex index) const { return shared_.channels[index]; }

  void collect_drained_channels() {
    for (const ChannelIndex index : std::exchange(draining_indexes_, {})) release_channel(index);
  }

 private:
  const SharedState& shared_;
  const Waker& waker_;
  std::vector<ChannelIndex> free_indexes_;
  std::vector<ChannelIndex> draining_indexes_;
};

}  // namespace pagepool
