#include "server/commands/buffer_budget.h"

#include <algorithm>
#include <utility>

namespace pagepool {

bool BufferBudget::is_exhausted() {
  constexpr Duration kResultLifetime = std::chrono::milliseconds(5);
  if (get_time() < expiry_time_) return is_exhausted_;
  std::uint64_t total_bytes = 0;
  const std::uint32_t channel_count = shared_.header->used_channel_count.load();
  for (const ConnectionRecord& record : connections_.records.first(channel_count)) {
    for (const std::uint32_t size_bytes :
         {record.allocated_input_bytes.load(), record.allocated_output_bytes.load(),
          record.allocated_snapshot_bytes.load()}) {
      total_bytes += size_bytes - std::min(size_bytes, kRetainedBufferBytes);
    }
  }
  expiry_time_ = get_time() + kResultLifetime;
  is_exhausted_ = total_bytes >= kBufferBudgetBytes;
  return is_exhausted_;
}

BufferPermit::BufferPermit(ServerState& server, ChannelIndex channel_index)
    : server_(server), owner_value_(channel_index + 1) {
  for (Atomic<std::uint32_t>& element : server_.buffer_permit_owners) {
    if (element.load() == owner_value_) held_element_ = &element;
  }
}

bool BufferPermit::try_acquire(bool is_for_pipeline) {
  const std::span<Atomic<std::uint32_t>> owners = server_.buffer_permit_owners;
  for (Atomic<std::uint32_t>& element : owners.subspan(is_for_pipeline ? owners.size() / 2 : 0)) {
    if (!is_held() && element.compare_and_swap(0, owner_value_)) held_element_ = &element;
  }
  return is_held();
}

void BufferPermit::release() {
  if (is_held()) std::exchange(held_element_, nullptr)->store(0);
}

}  // namespace pagepool
