#include "resize/pin_wait.h"

#include <algorithm>

#include "base/failpoint.h"
#include "pool/pins.h"
#include "resize/kill_requests.h"

namespace pagepool {
namespace {

// A longer interval between two polls means that the machine was paused, the pin's owner too.
constexpr Duration kMaxCountedInterval = std::chrono::milliseconds(100);

}  // namespace

std::vector<Pin> list_pins(const SharedState& shared, FrameIndex first_index,
                           FrameIndex end_index) {
  std::vector<Pin> pins;
  for (const SlotIndex slot_index : find_pinning_slots(shared, first_index, end_index)) {
    // Loaded before the pins, so that a slot's next owner is never blamed for them.
    const SlotOwner owner{slot_index, shared.slots[slot_index].incarnation.load()};
    const std::uint32_t pin_count = shared.header->used_pin_group_count.load() * kPinsPerGroup;
    for (std::uint32_t pin_index = 0; pin_index < pin_count; ++pin_index) {
      const FrameIndex index = get_pin(shared, slot_index, pin_index).load() - 1;
      if (index >= first_index && index < end_index) pins.push_back({owner, index});
    }
  }
  return pins;
}

ActivityState PinWait::run_step() {
  ActivityState state;
  std::vector<SlotOwner> owners;
  for (const Pin& pin : list_pins(shared_, first_index_, end_index_)) {
    if (shared_.descriptors[pin.frame_index].status.load().state == FrameState::kRetired &&
        (owners.empty() || owners.back() != pin.owner)) {
      owners.push_back(pin.owner);
      state.waiting_slots.push_back(pin.owner.slot_index);
    }
  }
  if (owners.empty()) {
    request_kills(shared_, {});
    last_poll_time_.reset();
    waited_duration_ = {};
    return {.is_complete = true};
  }
  const TimePoint now = get_time();
  waited_duration_ += std::min(now - last_poll_time_.value_or(now), kMaxCountedInterval);
  last_poll_time_ = now;
  if (waited_duration_ >= kPinTimeout) state.failure = apply_timeout_action(std::move(owners));
  return state;
}

std::optional<ResizeFailure> PinWait::apply_timeout_action(std::vector<SlotOwner> owners) {
  // A server process keeps a pin only while it waits for I/O, which a kill would not end.
  std::erase_if(owners, [this](SlotOwner owner) {
    return shared_.slots[owner.slot_index].role.load() != Role::kAttached;
  });
  if (owners.empty()) return std::nullopt;
  if (shared_.get_config().pin_timeout_action == PinTimeoutAction::kRefuse) {
    return ResizeFailure{ReasonCode::kPinTimeout,
                         fmt::format("pid {} has pinned a page in the removed range for {}; make "
                                     "it unpin the page, or use --pin-timeout-action kill",
                                     shared_.slots[owners.front().slot_index].pid.load(),
                                     format_duration(kPinTimeout))};
  }
  request_kills(shared_, owners);
  PAGEPOOL_FAILPOINT("coordinator.after_kill_request");
  return std::nullopt;
}

}  // namespace pagepool
