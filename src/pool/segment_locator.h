#pragma once

#include <optional>

#include "layout/shared_state.h"
#include "storage/page_locator.h"

namespace pagepool {

// Steps 2 to 4 and 6 of a miss in an instance with segments; see spec/store-format.md. Any process
// may use it, beside the checkpointer.
class SegmentLocator {
 public:
  explicit SegmentLocator(const SharedState& shared) : shared_(shared) {}

  // Returns nothing, and requests the leaf, if that has the location and is not loaded yet. The
  // result is valid if `lsn` is still the page's version afterwards. It has no bytes if the page
  // has no record.
  [[nodiscard]] std::optional<ImageLocation> locate_image(PageKey key, Lsn lsn) const;

  // Call it after a read from `location`. If it returns true, the segment may have been reused.
  [[nodiscard]] bool has_image_moved(const ImageLocation& location) const {
    return shared_.header->store.load_generation(location.segment) != location.generation;
  }

 private:
  // As locate_image(), without the generation.
  [[nodiscard]] std::optional<ImageLocation> find_location(PageKey key, Lsn lsn) const;
  [[nodiscard]] ImageLocation find_logged_location(Lsn lsn) const;

  const SharedState& shared_;
};

}  // namespace pagepool
