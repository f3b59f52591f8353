#include "store/segment_io.h"

namespace pagepool {
namespace {

constexpr Duration kMinTransferTimeout = std::chrono::seconds(1);
constexpr Duration kMaxTransferTimeout = std::chrono::minutes(10);
// A raised timeout lasts for this many times its length.
constexpr int kRaisedTimeoutLifetime = 16;

const char* describe_operation(IoOperation operation) {
  if (operation == IoOperation::kRead) return "read";
  return operation == IoOperation::kWrite ? "write" : "sync";
}

}  // namespace

void SegmentIo::start_read(SegmentId segment, std::uint64_t offset_bytes, TransferBuffer buffer,
                           TransferLimit& limit, Handler handler) {
  const Result<SharedFile> file = files_.open_for_reads(segment);
  if (!file) {
    open_failures_.emplace_back(
        [handler = std::move(handler), error = file.error()] { handler(Failure(error)); });
    return;
  }
  start_transfer(IoOperation::kRead, *file, files_.get_offset_bytes(segment) + offset_bytes,
                 std::move(buffer), &limit, std::move(handler));
}

void SegmentIo::start_write(const SharedFile& file, SegmentId segment, std::uint64_t offset_bytes,
                            TransferBuffer buffer, TransferLimit& limit, Handler handler) {
  start_transfer(IoOperation::kWrite, file, files_.get_offset_bytes(segment) + offset_bytes,
                 std::move(buffer), &limit, std::move(handler));
}

void SegmentIo::start_sync(const SharedFile& file, Handler handler) {
  start_transfer(IoOperation::kSyncData, file, 0, {}, nullptr, std::move(handler));
}

void SegmentIo::start_transfer(IoOperation operation, const SharedFile& file,
                               std::uint64_t offset_bytes, TransferBuffer buffer,
                               TransferLimit* limit, Handler handler) {
  const std::span<std::byte> bytes = buffer.bytes;
  if (operation == IoOperation::kWrite) state_.written_bytes.add_as_owner(bytes.size());
  if (limit != nullptr) limit->begin_transfer(bytes.size());
  const Duration timeout = get_timeout();
  queue_.enqueue_transfer(
      operation, *file, offset_bytes, bytes,
      [=, this, buffer = std::move(buffer), handler = std::move(handler),
       start_time = get_time()](int system_errno) {
        if (limit != nullptr) limit->end_transfer(bytes.size(), get_time() - start_time);
        if (system_errno == 0) return handler({});
        if (system_errno == IoQueue::kOverdue) record_overdue_operation(timeout);
        handler(make_system_error(system_errno == IoQueue::kOverdue ? ETIMEDOUT : system_errno,
                                  "cannot {} {} bytes at offset {} of '{}'",
                                  describe_operation(operation), bytes.size(), offset_bytes,
                                  file->get_path()));
      },
      timeout);
}

Duration SegmentIo::get_timeout() const {
  const bool is_raised = raised_timeout_ != Duration::zero() &&
                         get_time() - overdue_time_ < kRaisedTimeoutLifetime * raised_timeout_;
  return is_raised ? raised_timeout_ : kMinTransferTimeout;
}

void SegmentIo::record_overdue_operation(Duration timeout) {
  raised_timeout_ = std::max(get_timeout(), std::min(2 * timeout, kMaxTransferTimeout));
  overdue_time_ = get_time();
}

void SegmentIo::process_completions() {
  for (const std::function<void()>& report_failure : std::exchange(open_failures_, {}))
    report_failure();
  queue_.process_completions();
}

}  // namespace pagepool
