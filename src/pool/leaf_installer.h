#pragma once

#include <optional>
#include <span>
#include <vector>

#include "pool/frame_holder.h"
#include "pool/loaded_leaves.h"
#include "pool/location_table.h"

namespace pagepool {

// Puts the leaves of the stored map into shared memory. For the checkpointer, inside its steps.
// Nobody wakes that for a request, so it sleeps only briefly while a leaf is unloaded.
class LeafInstaller {
 public:
  // Completes the addition of a node that a killed predecessor began.
  explicit LeafInstaller(Participant& participant);

  // Returns the keys of the unloaded leaves for which requests have waited since the last call.
  [[nodiscard]] std::vector<MapKey> take_requested_leaves();

  // Returns the key of the first unloaded leaf at or after `leaf_key`.
  [[nodiscard]] std::optional<MapKey> find_unloaded_leaf(MapKey leaf_key) const;

  // Each span has kLeafPageCount elements, which include all commits that shared memory reflects.
  // Does nothing to a loaded leaf. Fails if there is no memory; the call can then be repeated.
  Status install_leaf(MapKey leaf_key, std::span<const Lsn> versions,
                      std::span<const RecordLocation> locations,
                      std::span<const std::uint32_t> checksums);

  // The same for a leaf whose pages are all unwritten.
  void install_empty_leaf(MapKey leaf_key);

 private:
  Status store_versions(MapKey leaf_key, std::span<const Lsn> versions,
                        std::span<const std::uint32_t> checksums);
  void finish_leaf(MapKey leaf_key);

  const SharedState& shared_;
  LoadedLeaves leaves_;
  PageTable page_table_;
  LocationTable locations_;
  FrameHolder holder_;
};

}  // namespace pagepool
