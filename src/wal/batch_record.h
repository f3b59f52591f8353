#pragma once

#include <cstdint>
#include <span>

#include "layout/shared_state.h"
#include "registry/pool_mapping.h"
#include "storage/log_format.h"

namespace pagepool {

[[nodiscard]] inline BatchRecord& get_batch_record(LogState& log, std::uint64_t batch_number,
                                                   WalWriterView view = {}) {
  return log.batches.get_writable(view)[batch_number % kMaxUnpublishedBatchCount];
}

[[nodiscard]] inline std::span<const BatchedWrite> get_writes(const BatchRecord& batch) {
  return std::span(batch.writes).first(batch.write_count);
}

// Calls visit(staged_page, lsn) for each page of `write`, unless the write has completed, after
// which its channel may hold other pages. The LSN means nothing for a rejected write.
template <typename Visitor>
void visit_pages(const SharedState& shared, const BatchedWrite& write, Visitor visit) {
  Channel& channel = shared.channels[write.channel_index];
  if (channel.completed_count.load() > write.position) return;
  const WriteRequest& request = channel.get_write(write.position);
  const Lsn blocks_per_page = shared.get_config().get_blocks_per_page();
  for (std::uint32_t page_index = 0; page_index < request.page_count; ++page_index) {
    visit(channel.get_page(request, page_index), write.result.lsn + page_index * blocks_per_page);
  }
}

// The same for all accepted writes of `batch`, in LSN order.
template <typename Visitor>
void visit_logged_pages(const SharedState& shared, const BatchRecord& batch, Visitor visit) {
  for (const BatchedWrite& write : get_writes(batch)) {
    if (write.result.code == ErrorCode::kOk) visit_pages(shared, write, visit);
  }
}

// Requires that no write of `batch` has completed.
inline void fill_batch_header(const SharedState& shared, const BatchRecord& batch,
                              BatchHeader& header) {
  const InstanceConfig& config = shared.get_config();
  header.instance_id = config.instance_id;
  header.epoch = config.start_epoch;
  header.lsn = batch.lsn;
  header.next_lsn = batch.next_lsn;
  header.durable_lsn = batch.durable_lsn;
  header.previous_checksum = batch.previous_checksum;
  header.format_version = BatchGeometry::create(config).get_format_version();
  header.committed_lsn = batch.committed_lsn;
  header.origin = batch.origin;
  header.volume_record.reset();
  if (batch.volume_record_number != 0)
    header.volume_record = shared.header->volume_operation.record;
  if (batch.control.kind == ControlKind::kVolume) header.volume_record = batch.control.volume;
  header.group_record.clear();
  if (batch.control.kind == ControlKind::kGroup) {
    const std::span<const std::byte> bytes = get_record_bytes(batch.control.group.record);
    header.group_record.assign(bytes.begin(), bytes.end());
  }
  header.pages.clear();
  visit_logged_pages(shared, batch, [&](const StagedPage& page, Lsn /*lsn*/) {
    header.pages.push_back({page.key, page.checksum, page.get_record_size(config.page_size_bytes)});
  });
}

// Returns the request with which the checkpointer applies another member's `record`.
[[nodiscard]] inline VolumeRequest make_replication_request(const VolumeRecord& record) {
  return {.operation = VolumeOperation::kReplicate,
          .volume_id = record.id,
          .page_count = record.page_count,
          .name = record.name,
          .state = record.state,
          .sequence = record.sequence};
}

// Returns the bytes that the log stores for `page`, in the frames of `mapping`.
[[nodiscard]] inline std::span<const std::byte> get_staged_record(PoolMapping& mapping,
                                                                  const StagedPage& page,
                                                                  std::uint32_t page_size_bytes) {
  if (page.is_omitted) return {};
  if (page.record.size_bytes == 0)
    return {mapping.get_frame_data(page.frame.index), page_size_bytes};
  return {mapping.get_frame_data(page.record.frame.index) + page.record.offset_bytes,
          page.record.size_bytes};
}

}  // namespace pagepool
