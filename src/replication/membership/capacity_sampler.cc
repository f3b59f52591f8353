#include "replication/membership/capacity_sampler.h"

#include "pool/volume_table.h"

namespace pagepool {

// A volume operation changes the free space and the volumes at different times, so a sample that
// overlaps one is dropped.
void CapacitySampler::run_step(TimePoint now) {
  constexpr Duration kSampleInterval = std::chrono::milliseconds(200);
  const VolumeOperationState& operation = shared_.header->volume_operation;
  if (const std::optional<Status> status = task_.take_result();
      status && *status && space_.total_bytes != 0) {
    const std::uint64_t used_bytes =
        count_volume_pages(shared_) * shared_.get_config().page_size_bytes +
        shared_.header->spare.disk_bytes.load();
    if (!operation.is_active.load() && operation.submitted_number.load() == operation_number_)
      capacity_bytes_ = used_bytes + space_.free_bytes;
  }
  if (task_.is_pending() || now < next_sample_time_) return;
  operation_number_ = operation.submitted_number.load();
  if (operation.is_active.load()) return;
  next_sample_time_ = now + kSampleInterval;
  task_.start(
      [this]() -> Status {
        PAGEPOOL_ASSIGN(const File directory, File::open_path(data_directory_, O_PATH));
        PAGEPOOL_ASSIGN(space_, directory.get_disk_space());
        return {};
      },
      [] {});
}

}  // namespace pagepool
