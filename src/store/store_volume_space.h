#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "layout/shared_state.h"
#include "registry/waker.h"
#include "storage/store_shares.h"
#include "volumes/volume_space.h"

namespace pagepool {

// In a store, a volume has no files: its space is a share of the segments.
class StoreVolumeSpace final : public VolumeSpace {
 public:
  // As StoreSizer::poll_capacity(). It has no result until the store is open.
  using CapacityFunction = std::function<std::optional<Status>(const StoreContents&)>;

  StoreVolumeSpace(const SharedState& shared, Waker& waker, CapacityFunction poll_capacity);

  // Of the published volumes, as of the last operation's end.
  [[nodiscard]] const StoreContents& get_contents() const { return contents_; }

  [[nodiscard]] std::optional<Status> allocate_space(bool is_preallocated) override;
  void add_record(Lsn lsn) override;
  [[nodiscard]] std::optional<Status> release_space(const VolumeRecord& volume) override;
  void end_operation() override;
  [[nodiscard]] Duration get_sleep_time() const override;

 private:
  void count_published_volume(std::uint32_t volume_index);
  void request_seal() const;

  const SharedState& shared_;
  const VolumeOperationState& operation_;
  Waker& waker_;
  CapacityFunction poll_capacity_;
  std::vector<VolumeStatus> counted_volumes_;  // By index: what `contents_` includes.
  StoreContents contents_;
};

}  // namespace pagepool
