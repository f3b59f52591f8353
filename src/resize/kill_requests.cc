#include "resize/kill_requests.h"

#include <algorithm>

namespace pagepool {

std::vector<SlotIndex> take_kill_requests(const SharedState& shared) {
  std::vector<SlotIndex> slot_indexes;
  for (Atomic<SlotOwner>& request : shared.header->resize.kill_requests) {
    if (request.load() == SlotOwner{}) continue;
    const SlotOwner owner = request.exchange({});
    const ProcessSlot& slot = shared.slots[owner.slot_index];
    if (slot.incarnation.load() == owner.incarnation && slot.state.load() == SlotState::kActive) {
      slot_indexes.push_back(owner.slot_index);
    }
  }
  return slot_indexes;
}

std::vector<int> take_inherited_kill_requests(const SharedState& shared) {
  std::vector<int> pids;
  for (Atomic<std::int32_t>& request : shared.header->resize.inherited_kill_requests) {
    if (request.load() != 0) pids.push_back(request.exchange(0));
  }
  std::erase(pids, 0);
  return pids;
}

void report_kill_denied(const SharedState& shared, SlotIndex slot_index, SupervisorView view) {
  shared.header->resize.denied_kills.at(slot_index)
      .store(shared.slots[slot_index].incarnation.load(), view);
}

void record_kill(const SharedState& shared, int pid, Role role, std::string_view cause,
                 SupervisorView view) {
  shared.header->resize.kills.append_element(
      {get_unix_time(), pid, role, decltype(KillRecord::cause)(cause)}, view);
}

void request_kills(const SharedState& shared, std::span<const SlotOwner> owners,
                   std::span<const int> inherited_pids) {
  auto& pids = shared.header->resize.inherited_kill_requests;
  for (std::size_t index = 0; index < pids.size(); ++index)
    pids[index].store_release(index < inherited_pids.size() ? inherited_pids[index] : 0);
  auto& requests = shared.header->resize.kill_requests;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    requests[index].store_release(index < owners.size() ? owners[index] : SlotOwner{});
  }
}

void mark_blocking_slots(const SharedState& shared, std::span<const SlotIndex> sorted_indexes) {
  const std::span<ProcessSlot> slots = shared.get_used_slots();
  for (SlotIndex index = 0; index < slots.size(); ++index) {
    const bool is_blocking = std::ranges::binary_search(sorted_indexes, index);
    Atomic<bool>& flag = slots[index].blocks_resize;
    if (flag.load() != is_blocking) flag.store(is_blocking);
  }
}

bool is_kill_denied(const SharedState& shared, SlotIndex slot_index) {
  const std::uint32_t incarnation = shared.header->resize.denied_kills.at(slot_index).load();
  return incarnation != 0 && incarnation == shared.slots[slot_index].incarnation.load();
}

}  // namespace pagepool
