#pragma once

#include <cstdint>
#include <functional>

#include "checkpoint/catalog_writer.h"
#include "checkpoint/spare_space.h"
#include "checkpoint/volume_file_writer.h"
#include "volumes/volume_space.h"

namespace pagepool {

// The space of volumes that each have their own files. A creation or extension takes it from the
// spare file if necessary.
class VolumeFileSpace final : public VolumeSpace {
 public:
  VolumeFileSpace(const SharedState& shared, Waker& waker, const DataPaths& paths,
                  const VolumeFileWriter& checkpoint_writer, CatalogWriter& catalog_writer,
                  SpareSpace& spare)
      : shared_(shared),
        operation_(shared.header->volume_operation),
        waker_(waker),
        paths_(paths),
        checkpoint_writer_(checkpoint_writer),
        catalog_writer_(catalog_writer),
        spare_(spare) {}

  [[nodiscard]] std::optional<Status> allocate_space(bool is_preallocated) override;
  [[nodiscard]] bool try_begin_removal() override {
    return try_exclude_volume(operation_.record.id);
  }
  void add_record(Lsn lsn) override;
  [[nodiscard]] std::optional<Status> release_space(const VolumeRecord& volume) override;
  void end_operation() override;
  [[nodiscard]] Duration get_sleep_time() const override { return sleep_time_; }

  // Returns the volume whose files the checkpoint must leave alone, or 0. There is none while the
  // operation waits for log space, or for writes that may need a checkpoint.
  [[nodiscard]] VolumeId get_excluded_volume() const { return excluded_volume_id_; }

 private:
  enum class Stage : std::uint8_t { kReserve, kAllocate, kReclaim };

  [[nodiscard]] bool try_exclude_volume(VolumeId volume_id);
  [[nodiscard]] ChecksumBlockRange get_added_blocks() const;
  [[nodiscard]] std::uint64_t count_added_bytes() const;
  [[nodiscard]] std::optional<Status> reserve_catalog_entry();
  void start_allocation();
  [[nodiscard]] bool try_reclaim_space();
  [[nodiscard]] bool has_reclaimed_space();
  void start_task(std::function<Status()> function);

  const SharedState& shared_;
  const VolumeOperationState& operation_;
  Waker& waker_;
  const DataPaths& paths_;
  const VolumeFileWriter& checkpoint_writer_;
  CatalogWriter& catalog_writer_;
  SpareSpace& spare_;
  BackgroundTask task_;
  Stage stage_ = Stage::kReserve;
  VolumeId excluded_volume_id_ = 0;
  Duration sleep_time_{};
  bool is_reservation_refused_ = false;  // Then the operation has touched no file.
  std::uint32_t reclaim_count_ = 0;      // Of the current operation.
  bool can_reclaim_ = false;             // When its last allocation began.
  TimePoint reclaim_deadline_;
};

}  // namespace pagepool
