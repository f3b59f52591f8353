#pragma once

#include <cstdint>
#include <span>

#include "layout/shared_state.h"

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

}  // namespace pagepool
