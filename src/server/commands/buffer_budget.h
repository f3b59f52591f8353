#pragma once

#include <cstdint>

#include "layout/connection_table.h"
#include "layout/shared_state.h"
#include "platform/clock.h"

namespace pagepool {

// For all connection buffers together, beyond the retained prefix of each.
inline constexpr std::uint64_t kBufferBudgetBytes = 1 * kGiB;

// One worker's view of that budget. It sums the records, so a kill leaves no counter wrong.
class BufferBudget {
 public:
  BufferBudget(const SharedState& shared, const ConnectionTable& connections)
      : shared_(shared), connections_(connections) {}

  // The result may be a few milliseconds old.
  [[nodiscard]] bool is_exhausted();

 private:
  const SharedState& shared_;
  const ConnectionTable& connections_;
  TimePoint expiry_time_;
  bool is_exhausted_ = false;
};

// Lets a connection exceed the budget for one request, transaction or spilled pipeline. Otherwise
// incomplete requests could fill the budget, and none of them could complete. A permit belongs to
// the connection, so it survives a change of worker.
class BufferPermit {
 public:
  BufferPermit(ServerState& server, ChannelIndex channel_index);

  [[nodiscard]] bool is_held() const { return held_element_ != nullptr; }
  // Returns is_held(). A pipeline need never end, so pipelines get only half of the permits.
  [[nodiscard]] bool try_acquire(bool is_for_pipeline = false);
  void release();

 private:
  ServerState& server_;
  std::uint32_t owner_value_;
  Atomic<std::uint32_t>* held_element_ = nullptr;  // Of ServerState::buffer_permit_owners.
};

}  // namespace pagepool
