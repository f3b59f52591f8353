#include "resize/pin_wait.h"

#include <algorithm>
#include <utility>

#include "base/failpoint.h"
#include "pool/pins.h"
#include "resize/kill_requests.h"

namespace pagepool {
namespace {

// A longer interval between two polls means that the machine was paused, the pin's owner too.
constexpr Duration kMaxCountedInterval = std::chrono::milliseconds(100);
constexpr Duration kPinPollInterval = std::chrono::milliseconds(5);

}  // namespace

std::map<int, HugePageSet> PinWait::find_inherited_pages_by_pid(
    std::span<const FrameIndex> sorted_indexes) {
  std::map<int, HugePageSet> pages_by_pid;
  if (sorted_indexes.empty()) return pages_by_pid;
  if (predecessors_.empty()) {
    if (auto pools = attach_stopped_pools(shared_.header->takeover.get_predecessors()))
      predecessors_ = std::move(*pools);
  }
  for (const StoppedPool& pool : predecessors_) {
    for (const auto& [pid, index] : pool.list_pins_with_pids()) {
      if (std::ranges::binary_search(sorted_indexes, index))
        pages_by_pid[pid].insert(get_huge_page_index(shared_.get_config(), index));
    }
  }
  return pages_by_pid;
}

PinWait::BlockingHolders PinWait::find_blocking_holders() {
  const InstanceConfig& config = shared_.get_config();
  std::vector<std::pair<SlotOwner, HugePageSet>> holders;
  for (const Pin& pin : list_pins(shared_, first_index_, end_index_)) {
    if (shared_.descriptors[pin.frame_index].status.load().state != FrameState::kRetired) continue;
    if (holders.empty() || holders.back().first != pin.owner)
      holders.emplace_back(pin.owner, HugePageSet());
    holders.back().second.insert(get_huge_page_index(config, pin.frame_index));
  }
  const auto count_pages = [](const auto& holder) { return holder.second.size(); };
  std::ranges::stable_sort(holders, {}, count_pages);

  const std::size_t max_page_count = get_huge_page_index(config, end_index_ - first_index_) / 4;
  HugePageSet retained_pages;
  const auto try_retain = [&](HugePageSet& pages) {
    std::erase_if(pages, [&](std::uint32_t page) { return retained_pages.contains(page); });
    if (retained_pages.size() + pages.size() > max_page_count) return false;
    retained_pages.merge(pages);
    return true;
  };
  const std::vector<FrameIndex> inherited_indexes =
      list_inherited_pins(shared_, first_index_, end_index_);
  const auto pages_by_pid = find_inherited_pages_by_pid(inherited_indexes);
  std::vector<std::pair<int, HugePageSet>> inherited(pages_by_pid.begin(), pages_by_pid.end());
  std::ranges::stable_sort(inherited, {}, count_pages);
  BlockingHolders blocking;
  for (auto& [pid, pages] : inherited) {
    if (!try_retain(pages)) blocking.inherited_pids.push_back(pid);
  }
  for (auto& [owner, pages] : holders) {
    if (!try_retain(pages)) blocking.owners.push_back(owner);
  }
  std::ranges::sort(blocking.owners, {}, &SlotOwner::slot_index);
  for (const FrameIndex index : inherited_indexes)
    retained_pages.insert(get_huge_page_index(config, index));
  blocking.exceeds_limit = !blocking.owners.empty() || retained_pages.size() > max_page_count;
  return blocking;
}

ActivityState PinWait::run_step() {
  const auto [owners, inherited_pids, exceeds_limit] = find_blocking_holders();
  if (!exceeds_limit) {
    request_kills(shared_, {});
    last_poll_time_.reset();
    waited_duration_ = {};
    return {.is_complete = true};
  }
  const TimePoint now = get_time();
  waited_duration_ += std::min(now - last_poll_time_.value_or(now), kMaxCountedInterval);
  last_poll_time_ = now;
  if (waited_duration_ >= kMinPinWait &&
      shared_.header->resize.operation.load().kills_pin_holders) {
    request_kills(shared_, owners, inherited_pids);
    PAGEPOOL_FAILPOINT("coordinator.after_kill_request");
  }
  ActivityState state{.sleep_duration = kPinPollInterval,
                      .inherited_pin_pids = inherited_pids,
                      .waits_for_pins = true};
  const int denied_pid = shared_.header->resize.denied_inherited_pid.load();
  if (waited_duration_ >= kMinPinWait && std::ranges::count(inherited_pids, denied_pid) != 0)
    state.failure = describe_denied_kill(denied_pid);
  for (const SlotOwner owner : owners) state.waiting_slots.push_back(owner.slot_index);
  return state;
}

}  // namespace pagepool
