#pragma once

#include <cstdint>

#include "base/group_record.h"
#include "base/volume_record.h"

namespace pagepool {

enum class ControlKind : std::uint32_t { kNone, kVolume, kGroup };

// What a batch without pages has in a group with majority commits.
struct ControlRecord {
  ControlKind kind = ControlKind::kNone;
  VolumeRecord volume;
  LoggedGroupRecord group;  // With the batch's term and LSN.
};

}  // namespace pagepool
