#include "storage/io_queue.h"

namespace pagepool {

void IoQueue::Meter::begin_transfer(TimePoint now) {
  if (pending_count++ == 0) counted_time = now;
}

void IoQueue::Meter::end_transfer(std::size_t size_bytes, TimePoint now) {
  --pending_count;
  ++activity.operation_count;
  activity.size_bytes += size_bytes;
  activity.busy_time += now - std::exchange(counted_time, now);
}

void IoQueue::enqueue_transfer(IoOperation operation, const File& file, std::uint64_t offset_bytes,
                               std::span<std::byte> bytes, Handler handler, Duration timeout) {
  const TimePoint now = get_time();
  all_meter_.begin_transfer(now);
  if (operation == IoOperation::kWrite) write_meter_.begin_transfer(now);
  transfers_[next_tag_] = {operation, bytes.size(), std::move(handler),
                           timeout == Duration::max() ? TimePoint::max() : now + timeout};
  engine_->enqueue_request({operation, file.get_descriptor(), offset_bytes, bytes, next_tag_++});
}

bool IoQueue::process_completions() {
  // Taken first, so that a pause of this process makes no finished transfer overdue.
  const TimePoint now = get_time();
  engine_->reap_completions(completions_);
  for (const IoCompletion& completion : completions_) {
    Transfer transfer = std::move(transfers_.extract(completion.tag).mapped());
    report_result(transfer, completion.get_errno(transfer.size_bytes));
  }
  for (auto& [tag, transfer] : transfers_) {
    if (now >= transfer.deadline) report_result(transfer, kOverdue);
  }
  return !completions_.empty();
}

void IoQueue::report_result(Transfer& transfer, int system_errno) {
  if (std::exchange(transfer.is_reported, true)) return;
  const TimePoint now = get_time();
  all_meter_.end_transfer(transfer.size_bytes, now);
  if (transfer.operation == IoOperation::kWrite)
    write_meter_.end_transfer(transfer.size_bytes, now);
  transfer.handler(system_errno);
}

}  // namespace pagepool
