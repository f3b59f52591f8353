#pragma once

#include "layout/shared_state.h"

namespace pagepool {

// Which leaves of the stored map have arrived in shared memory. No answer changes from true to
// false within a start, and all are true in an instance without a map. Any process may use this.
class LoadedLeaves {
 public:
  explicit LoadedLeaves(const SharedState& shared) : shared_(shared) {}

  // Whether the LocationTable has the locations of the leaf of `key`.
  [[nodiscard]] bool is_leaf_loaded(MapKey key) const {
    const Atomic<std::uint32_t>* state = find_state(key);
    return state == nullptr || state->load() == kLoadedLeafState;
  }

  // Whether an empty entry that is loaded after this call means that the page is unwritten.
  [[nodiscard]] bool is_version_loaded(PageKey key) const {
    const VolumeSlot* volume = find_volume(get_map_key(key));
    return volume == nullptr || key.page_number >= volume->stored_page_count.load() ||
           is_leaf_loaded(get_map_key(key));
  }

  // Requests the leaf unless is_version_loaded(). Returns whether it can be expected to arrive.
  [[nodiscard]] bool awaits_version(PageKey key) const {
    if (is_version_loaded(key)) return false;
    request_leaf(get_map_key(key));
    return shared_.header->store.load_errno.load() == 0;
  }

  // Has the leaf of `key` loaded before the others. The caller polls, and repeats the request.
  void request_leaf(MapKey key) const {
    auto& requests = shared_.header->store.leaf_requests;
    const PageKey hashed{get_key_volume_index(key), get_key_page_number(key) / kLeafPageCount};
    Atomic<MapKey>& request = requests[(PageKeyHash()(hashed) >> 32) % requests.size()];
    if (request.load() == 0) request.store(get_leaf_key(key) + 1);
  }

  // Returns the leaf's element of SharedState::leaf_states, or null if the start found no volume
  // with that leaf.
  [[nodiscard]] Atomic<std::uint32_t>* find_state(MapKey key) const {
    const VolumeSlot* volume = find_volume(key);
    const std::uint32_t leaf_number = get_key_page_number(key) / kLeafPageCount;
    if (volume == nullptr || leaf_number >= volume->stored_leaf_count) return nullptr;
    return &shared_.leaf_states[volume->first_leaf_state_index + leaf_number];
  }

 private:
  [[nodiscard]] const VolumeSlot* find_volume(MapKey key) const {
    const std::uint32_t index = get_key_volume_index(key);
    return index < shared_.get_used_volumes().size() ? &shared_.volumes[index] : nullptr;
  }

  const SharedState& shared_;
};

}  // namespace pagepool
