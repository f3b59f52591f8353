#include "wal/read_reservation.h"

#include <algorithm>
#include <span>

namespace pagepool {

ReadReservation::ReadReservation(Channel& channel, std::uint64_t position)
    : channel_(channel), position_(position) {
  const std::uint32_t condition_count = channel.get_write(position).condition_count;
  for (const PageCondition& condition : std::span(channel.conditions).first(condition_count)) {
    keys_.insert(condition.key);
  }
}

bool ReadReservation::blocks_write(Channel& channel, const WriteRequest& request) const {
  if (is_held_by(channel)) return false;
  for (std::uint32_t page_index = 0; page_index < request.page_count; ++page_index) {
    if (keys_.contains(channel.get_page(request, page_index).key)) return true;
  }
  return false;
}

bool ReadReservation::has_expired() {
  constexpr Duration kResubmissionTimeout = std::chrono::milliseconds(20);
  if (channel_.completed_count.load() <= position_) return false;
  const TimePoint now = get_time();
  expiry_time_ = std::min(expiry_time_, now + kResubmissionTimeout);
  return now >= expiry_time_;
}

}  // namespace pagepool
