#include "store/store_volume_space.h"

#include "pool/unsealed_volume_records.h"
#include "registry/service.h"

namespace pagepool {

StoreVolumeSpace::StoreVolumeSpace(const SharedState& shared, Waker& waker,
                                   CapacityFunction poll_capacity)
    : shared_(shared),
      operation_(shared.header->volume_operation),
      waker_(waker),
      poll_capacity_(std::move(poll_capacity)) {
  for (std::uint32_t index = 0; index < shared.get_used_volumes().size(); ++index)
    count_published_volume(index);
}

void StoreVolumeSpace::count_published_volume(std::uint32_t volume_index) {
  if (volume_index >= counted_volumes_.size()) counted_volumes_.resize(volume_index + 1);
  VolumeStatus& volume = counted_volumes_[volume_index];
  if (volume.id != 0) contents_.remove_volume(volume.page_count);
  volume = volume_index < shared_.get_used_volumes().size()
               ? shared_.volumes[volume_index].status.load()
               : VolumeStatus();
  if (volume.id != 0) contents_.add_volume(volume.page_count);
}

void StoreVolumeSpace::request_seal() const {
  shared_.header->store.requested_seal_lsn.store_maximum(shared_.header->log.published_lsn.load());
  waker_.wake_service(ServiceId::kWalWriter);
}

std::optional<Status> StoreVolumeSpace::allocate_space(bool /*is_preallocated*/) {
  const UnsealedVolumeRecords records(shared_);
  if (records.count_records() >= records.get_capacity()) {
    request_seal();
    const int system_errno = shared_.header->log.checkpoint_errno.load();
    if (system_errno == 0) return std::nullopt;
    return Status(make_system_error(system_errno, "cannot seal the {} volume records of the log",
                                    records.count_records()));
  }
  if (!operation_.needs_space()) return Status();

  const VolumeRecord& record = operation_.record;
  count_published_volume(get_volume_index(record.id));
  StoreContents contents = contents_;
  if (const VolumeStatus volume = counted_volumes_[get_volume_index(record.id)]; volume.id != 0)
    contents.remove_volume(volume.page_count);
  contents.add_volume(record.page_count);
  return poll_capacity_(contents);
}

void StoreVolumeSpace::add_record(Lsn lsn) {
  UnsealedVolumeRecords records(shared_);
  records.add_record(operation_.record, lsn);
  // Removed pages become garbage only once their truncation is sealed.
  const VolumeRecord& record = operation_.record;
  const InstanceConfig& config = shared_.get_config();
  const std::uint64_t removed_count = record.old_page_count - record.count_retained_pages();
  if (removed_count * config.get_blocks_per_page() >= config.geometry.slot_block_count ||
      records.count_records() == records.get_capacity() / 2) {
    request_seal();
  }
}

// The segments return in the background, once the cleaner has freed them.
std::optional<Status> StoreVolumeSpace::release_space(const VolumeRecord& volume) {
  count_published_volume(get_volume_index(volume.id));
  std::ignore = poll_capacity_(contents_);
  return Status();
}

void StoreVolumeSpace::end_operation() {
  if (operation_.kind != VolumeOperation::kPreallocate)
    std::ignore = release_space(operation_.record);
}

// The end of an allocation or of a commit starts another step.
Duration StoreVolumeSpace::get_sleep_time() const { return kMaxServiceSleep; }

}  // namespace pagepool
