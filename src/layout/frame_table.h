#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "layout/frame.h"

namespace pagepool {

inline constexpr std::uint32_t kFramesPerGroup = 16;

// All memory that is proportional to the number of frames. It is interleaved, so that a resize
// populates or releases one range of huge pages.
struct alignas(64) FrameGroup {
  std::array<FrameDescriptor, kFramesPerGroup> descriptors;
  std::array<Atomic<std::uint32_t>, kFramesPerGroup> probation_ring;  // A frame index plus 1, or 0.
};

// Presents one member of all groups as an array with an element per frame.
template <auto kMember>
class FrameArray {
 public:
  FrameArray() = default;
  FrameArray(std::span<FrameGroup> groups, FrameIndex frame_count)
      : groups_(groups.data()), frame_count_(frame_count) {}

  auto& operator[](std::size_t index) const {
    return (groups_[index / kFramesPerGroup].*kMember)[index % kFramesPerGroup];
  }
  [[nodiscard]] FrameIndex size() const { return frame_count_; }

 private:
  FrameGroup* groups_ = nullptr;
  FrameIndex frame_count_ = 0;
};

}  // namespace pagepool
