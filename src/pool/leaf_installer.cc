#include "pool/leaf_installer.h"

#include <algorithm>

#include "base/check.h"
#include "base/failpoint.h"
#include "pool/frame_adoption.h"

namespace pagepool {

static_assert(kLeafPageCount == kPagesPerLeaf);

LeafInstaller::LeafInstaller(Participant& participant)
    : shared_(participant.get_shared_state()),
      leaves_(shared_),
      page_table_(shared_, NodeUser::kLoader),
      locations_(shared_),
      holder_(participant) {
  page_table_.finish_allocation();
}

std::vector<MapKey> LeafInstaller::take_requested_leaves() {
  std::vector<MapKey> leaf_keys;
  for (Atomic<MapKey>& request : shared_.header->store.leaf_requests) {
    if (request.load() == 0) continue;
    const MapKey leaf_key = request.exchange(0) - 1;
    if (!leaves_.is_leaf_loaded(leaf_key)) leaf_keys.push_back(leaf_key);
  }
  return leaf_keys;
}

std::optional<MapKey> LeafInstaller::find_unloaded_leaf(MapKey leaf_key) const {
  while (leaf_key >> 32 < shared_.get_used_volumes().size()) {
    const Atomic<std::uint32_t>* state = leaves_.find_state(leaf_key);
    if (state != nullptr && state->load() != kLoadedLeafState) return leaf_key;
    leaf_key = round_up(leaf_key + 1, state == nullptr ? make_map_key(1, 0) : kLeafPageCount);
  }
  return std::nullopt;
}

Status LeafInstaller::install_leaf(MapKey leaf_key, std::span<const Lsn> versions,
                                   std::span<const RecordLocation> locations,
                                   std::span<const std::uint32_t> checksums) {
  if (leaves_.is_leaf_loaded(leaf_key)) return {};
  PAGEPOOL_TRY(locations_.store_leaf(leaf_key, locations));
  PAGEPOOL_FAILPOINT("loader.after_locations");
  PAGEPOOL_TRY(store_versions(leaf_key, versions, checksums));
  PAGEPOOL_FAILPOINT("loader.after_versions");
  finish_leaf(leaf_key);
  return {};
}

void LeafInstaller::install_empty_leaf(MapKey leaf_key) {
  if (leaves_.is_leaf_loaded(leaf_key)) return;
  // A killed predecessor may have stored locations that a commit has removed since.
  const Status status =
      locations_.store_leaf(leaf_key, std::array<RecordLocation, kLeafPageCount>{});
  PAGEPOOL_CHECK(status, "an empty leaf needs no node: {}", status.error().message);
  finish_leaf(leaf_key);
}

// The wal_writer may publish any of the pages meanwhile. It stores the checksum after the entry, so
// one that is still 0 is either overwritten later or belongs to the version that is stored here.
Status LeafInstaller::store_versions(MapKey leaf_key, std::span<const Lsn> versions,
                                     std::span<const std::uint32_t> checksums) {
  const PageKey first_key{get_key_volume_index(leaf_key), get_key_page_number(leaf_key)};
  const std::uint32_t end_number = shared_.volumes[first_key.volume_id].stored_page_count.load();
  versions = versions.first(std::min<std::size_t>(
      versions.size(), end_number - std::min(end_number, first_key.page_number)));
  if (std::ranges::all_of(versions, [](Lsn lsn) { return lsn == kUnwrittenLsn; })) return {};
  const PageRecord first = page_table_.create_record(first_key);
  if (first.entry == nullptr) {
    return make_error(ErrorCode::kResourceExhausted,
                      "cannot allocate page table memory for volume_index={} page_number={}",
                      first_key.volume_id, first_key.page_number);
  }
  for (std::size_t index = 0; index < versions.size(); ++index) {
    if (versions[index] == kUnwrittenLsn || first.entry[index].load() != PageEntry()) continue;
    first.checksum[index].compare_and_swap(0, checksums[index]);
    first.entry[index].compare_and_swap({}, PageEntry::make_stored(versions[index]));
  }
  return {};
}

void LeafInstaller::finish_leaf(MapKey leaf_key) {
  Atomic<std::uint32_t>& state = *leaves_.find_state(leaf_key);
  link_adopted_frames(shared_, holder_, leaf_key, state.load());
  state.store(kLoadedLeafState);
}

}  // namespace pagepool
