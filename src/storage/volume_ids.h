#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/page_key.h"
#include "base/result.h"

namespace pagepool {

// Chooses the ids of new volumes. Their indexes leave no gap, so the first used index after the
// last gap is a marker: new volumes take only higher indexes, and start at its use count.
class VolumeIds {
 public:
  // Records that `volume_id` is the last id of its index. It ignores 0, and can be repeated.
  void record_id(VolumeId volume_id, bool is_live);

  // Returns an id that was never used and has the lowest free index above the marker, if any.
  Result<VolumeId> choose_id();

  // Returns the id of a free entry that is a new marker, unless its index would reach
  // `index_capacity`. It skips the ids that volumes of a lost history can have had. `seed` must
  // differ for each loss.
  [[nodiscard]] std::optional<VolumeId> choose_marker_id(
      std::uint64_t seed, std::uint32_t index_capacity = 1U << kVolumeIndexBitCount) const;

 private:
  struct LastId {
    VolumeId id = 0;
    bool is_live = false;
  };

  [[nodiscard]] bool is_used(std::uint32_t index) const;
  [[nodiscard]] std::uint32_t find_used_end_index() const;
  void find_marker();
  [[nodiscard]] std::uint32_t find_available_index(std::uint32_t first_index) const;

  std::vector<LastId> last_ids_;  // By volume index.
  std::uint32_t volume_count_ = 0;
  bool may_have_new_marker_ = false;
  std::uint32_t min_index_ = 0;  // The one after the marker, or 0.
  std::uint32_t first_use_count_ = 1;
  std::uint32_t first_free_index_ = 0;  // A lower bound, from `min_index_` on.
};

}  // namespace pagepool
