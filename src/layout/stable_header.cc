#include "layout/stable_header.h"

#include <bit>

#include "layout/shared_state.h"

namespace pagepool {

void write_stable_header(const SharedState& shared) {
  const InstanceConfig& config = shared.get_config();
  ControlHeader& control = *shared.header;
  const auto get_offset = [&](const auto& field) -> std::uint64_t {
    return reinterpret_cast<const std::byte*>(&field) - reinterpret_cast<std::byte*>(&control);
  };
  StableHeader& header = control.stable;
  header.version = kStableHeaderVersion;
  header.instance_id = config.instance_id;
  header.owner_segment_id.store(config.control_segment.id);
  header.supervisor_pid = config.supervisor_pid;
  header.chunk_properties = ChunkProperties::from_config(config);
  header.pins_per_group = kPinsPerGroup;
  for (std::uint32_t end = 0; end < config.max_extent_count;) {
    end = config.get_chunk_from(end).end;
    control.takeover.chunk_end_extents.at(header.chunk_count++) = end;
  }

  static_assert(offsetof(pthread_mutex_t, __data.__lock) == 0);
  header.supervisor_liveness = {get_offset(control.supervisor_liveness)};
  header.used_slot_count = {get_offset(control.used_slot_count)};
  header.used_pin_group_count = {get_offset(control.used_pin_group_count)};
  header.usable_extent_count = {get_offset(control.mapping.usable_extent_count)};
  header.chunk_segments = {get_offset(control.chunks.segments)};
  header.chunk_end_extents = {get_offset(control.takeover.chunk_end_extents)};
  header.missing_huge_page_counts = {get_offset(control.resize.missing_huge_page_counts)};

  const ProcessSlot& slot = shared.slots.front();
  header.slot_liveness = {get_offset(slot.liveness), sizeof(slot)};
  header.slot_pids = {get_offset(slot.pid), sizeof(slot)};
  header.slot_step_counts = {get_offset(slot.step_count), sizeof(slot)};
  header.pins = {get_offset(shared.pin_groups.front()),
                 static_cast<std::uint32_t>(shared.slots.size() * sizeof(PinGroup)),
                 sizeof(std::uint32_t), std::countr_zero(kPinsPerGroup)};
  header.slot_pin_stride_bytes = sizeof(PinGroup);

  const auto describe_frames = [&]<typename T>(const T& field) -> StableArray<T> {
    return {get_offset(field), sizeof(FrameGroup), sizeof(FrameDescriptor),
            std::countr_zero(kFramesPerGroup)};
  };
  header.frame_statuses = describe_frames(shared.descriptors[0].status);
  header.frame_keys = describe_frames(shared.descriptors[0].key);
  header.frame_lsns = describe_frames(shared.descriptors[0].lsn);
  header.frame_usage_counts = describe_frames(shared.descriptors[0].usage_count);

  const BatchRecord& batch = control.log.batches->front();
  control.stable_log = {
      .version = kStableLogHeaderVersion,
      .start_record_count = config.start_record_count,
      .batch_count = config.is_group_member ? 0 : std::uint32_t{kMaxUnpublishedBatchCount},
      .start_records = {get_offset(shared.start_records.front())},
      .published_lsn = {get_offset(control.log.published_lsn)},
      .discarded_lsn = {get_offset(control.deferred.discarded_lsn)},
      .batch_next_lsns = {get_offset(batch.next_lsn), sizeof(batch)},
      .batch_header_checksums = {get_offset(batch.header_checksum), sizeof(batch)}};
}

}  // namespace pagepool
