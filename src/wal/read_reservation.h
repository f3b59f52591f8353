#pragma once

#include <cstdint>
#include <unordered_set>

#include "layout/channel.h"
#include "platform/clock.h"

namespace pagepool {

// The pages on which a transaction has had repeated conflicts. Other writes to them wait for its
// next attempt, which would otherwise never succeed on a page that always has a write in flight.
// It is only a hint: the conditions are checked in any case (journal/decisions/transactions.md).
class ReadReservation {
 public:
  // For the conditions of the rejected write at `position`.
  ReadReservation(Channel& channel, std::uint64_t position);

  [[nodiscard]] bool is_held_by(const Channel& channel) const { return &channel == &channel_; }
  [[nodiscard]] bool blocks_write(Channel& channel, const WriteRequest& request) const;

  // Whether the holder has had its result for too long. Call it regularly.
  [[nodiscard]] bool has_expired();

 private:
  const Channel& channel_;
  std::uint64_t position_;
  std::unordered_set<PageKey, PageKeyHash> keys_;
  TimePoint expiry_time_ = TimePoint::max();
};

}  // namespace pagepool
