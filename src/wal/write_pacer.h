#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "access/disk_shares.h"
#include "access/write_admission.h"
#include "layout/shared_state.h"

namespace pagepool {

// Holds back the channels whose next write exceeds its flow's share of the disk.
class WritePacer {
 public:
  explicit WritePacer(const SharedState& shared)
      : shared_(shared), shares_(shared.header->disk_queue.write_shares) {}

  [[nodiscard]] bool is_pacing() const { return shares_.is_pacing(); }
  // Reserves a time for each new write of the channel, from `first_position` on. All at once, so
  // that a pipeline does not wait for one round of its flow per write.
  void reserve_writes(ChannelIndex channel_index, std::uint64_t first_position) {
    Channel& channel = shared_.channels[channel_index];
    const std::uint64_t end_position = channel.submitted_count.load();
    for (std::uint64_t position = first_position; position < end_position; ++position) {
      if (const auto [entry, is_new] = start_times_.try_emplace({channel_index, position}); is_new)
        entry->second = reserve_start_time(channel_index, channel.get_write(position));
    }
  }
  // Returns true if the channel must wait for the time of its write at `position`.
  [[nodiscard]] bool try_delay_write(ChannelIndex channel_index, std::uint64_t position,
                                     TimePoint now) {
    if (!shares_.is_pacing()) return false;
    if (!start_times_.contains({channel_index, position})) reserve_writes(channel_index, position);
    const TimePoint time = start_times_[{channel_index, position}];
    if (time > now) delayed_channels_.emplace(time, channel_index);
    return time > now;
  }
  // Call one of these two when a write joins a batch.
  void forget_write(ChannelIndex channel_index, std::uint64_t position) {
    start_times_.erase({channel_index, position});
  }
  void charge_listed_write(ChannelIndex channel_index, std::uint64_t position) {
    if (start_times_.erase({channel_index, position}) != 0) return;
    const WriteRequest& request = shared_.channels[channel_index].get_write(position);
    list_resume_time_ = std::max(list_resume_time_, reserve_start_time(channel_index, request));
  }

  void resume_channels(TimePoint now, std::deque<ChannelIndex>& queue) {
    if (delayed_channels_.empty()) return;
    const auto end =
        shares_.is_pacing() ? delayed_channels_.upper_bound(now) : delayed_channels_.end();
    for (auto entry = delayed_channels_.begin(); entry != end; ++entry)
      queue.push_back(entry->second);
    delayed_channels_.erase(delayed_channels_.begin(), end);
  }

  void record_completion(ChannelIndex channel_index, const WriteRequest& request) const {
    shares_.record_completion(get_flow(channel_index, request), get_cost(request));
  }

  // Returns TimePoint::max() if no channel waits.
  [[nodiscard]] TimePoint get_resume_time() const {
    return delayed_channels_.empty() ? TimePoint::max() : delayed_channels_.begin()->first;
  }
  // A write in the OrderingList cannot be delayed.
  [[nodiscard]] bool allows_listed_writes(TimePoint now) const {
    return delayed_channels_.empty() && now >= list_resume_time_;
  }

 private:
  [[nodiscard]] FlowIndex get_flow(ChannelIndex channel_index, const WriteRequest& request) const {
    const bool is_bulk = get_write_class(request.page_count) == WriteClass::kBulk;
    const TrafficClass by_size = is_bulk ? TrafficClass::kBulk : TrafficClass::kNormal;
    return get_flow_index(shared_.channels[channel_index].get_page(request, 0).key.volume_id,
                          request.deferral.is_background ? TrafficClass::kBackground : by_size);
  }
  [[nodiscard]] std::uint32_t get_cost(const WriteRequest& request) const {
    return request.page_count * shared_.get_config().get_blocks_per_page();
  }
  [[nodiscard]] TimePoint reserve_start_time(ChannelIndex channel_index,
                                             const WriteRequest& request) const {
    if (!shares_.is_pacing()) return {};
    return shares_.reserve_start_time(get_flow(channel_index, request), get_cost(request),
                                      get_time());
  }

  const SharedState& shared_;
  DiskShares shares_;
  std::map<std::pair<ChannelIndex, std::uint64_t>, TimePoint> start_times_;  // By position.
  std::multimap<TimePoint, ChannelIndex> delayed_channels_;
  TimePoint list_resume_time_;
};

}  // namespace pagepool
