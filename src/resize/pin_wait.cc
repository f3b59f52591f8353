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

std::optional<std::vector<SlotOwner>> PinWait::find_blocking_owners() const {
  const InstanceConfig& config = shared_.get_config();
  std::vector<std::pair<SlotOwner, HugePageSet>> holders;
  for (const Pin& pin : list_pins(shared_, first_index_, end_index_)) {
    if (shared_.descriptors[pin.frame_index].status.load().state != FrameState::kRetired) continue;
    if (holders.empty() || holders.back().first != pin.owner)
      holders.emplace_back(pin.owner, HugePageSet());
    holders.back().second.insert(get_huge_page_index(config, pin.frame_index));
  }
  std::ranges::stable_sort(holders, {}, [](const auto& holder) { return holder.second.size(); });

  const std::size_t max_page_count = get_huge_page_index(config, end_index_ - first_index_) / 4;
  HugePageSet retained_pages;
  for (const FrameIndex index : list_inherited_pins(shared_, first_index_, end_index_))
    retained_pages.insert(get_huge_page_index(config, index));
  if (retained_pages.size() > max_page_count) return std::nullopt;
  std::vector<SlotOwner> owners;
  for (auto& [owner, pages] : holders) {
    std::erase_if(pages, [&](std::uint32_t page) { return retained_pages.contains(page); });
    if (retained_pages.size() + pages.size() <= max_page_count) {
      retained_pages.merge(pages);
    } else {
      owners.push_back(owner);
    }
  }
  std::ranges::sort(owners, {}, &SlotOwner::slot_index);
  return owners;
}

ActivityState PinWait::run_step() {
  const std::optional<std::vector<SlotOwner>> blocking_owners = find_blocking_owners();
  if (!blocking_owners) return {.sleep_duration = kPinPollInterval, .waits_for_pins = true};
  const std::vector<SlotOwner>& owners = *blocking_owners;
  if (owners.empty()) {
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
    request_kills(shared_, owners);
    PAGEPOOL_FAILPOINT("coordinator.after_kill_request");
  }
  ActivityState state{.sleep_duration = kPinPollInterval, .waits_for_pins = true};
  for (const SlotOwner owner : owners) state.waiting_slots.push_back(owner.slot_index);
  return state;
}

}  // namespace pagepool
