#pragma once

#include <cstdint>
#include <vector>

#include "base/page_key.h"
#include "base/result.h"

namespace pagepool {

// Chooses the ids of new volumes.
class VolumeIds {
 public:
  // Records that `volume_id` is the last id of its index. It ignores 0, and can be repeated.
  void record_id(VolumeId volume_id, bool is_live);

  // Returns an id that was never used and has the lowest free index.
  Result<VolumeId> choose_id();

 private:
  struct LastId {
    VolumeId id = 0;
    bool is_live = false;
  };

  std::vector<LastId> last_ids_;  // By volume index.
  std::uint32_t volume_count_ = 0;
  std::uint32_t first_free_index_ = 0;  // A lower bound.
};

}  // namespace pagepool
