#include "server/worker/connection_stream.h"

#include <algorithm>

#include "base/failpoint.h"

namespace pagepool {
namespace {

// Like kMaxReceiveBytes, these bound the time for which one connection occupies its worker.
constexpr std::uint32_t kMaxEarlyCompactionBytes = 2 * kMiB;
constexpr std::uint32_t kMaxTrimBytes = 32 * kMiB;
// Freeing shared memory visits every worker's mapping. If connections did that after each short
// backlog, the cost would cause the next backlog. So a buffer in use keeps this much until it
// has been too large in this many trims in a row.
constexpr std::uint32_t kBusyBufferBytes = 8 * kMiB;
constexpr std::uint32_t kBusyTrimDelayCount = 30;
// The kernel frees one range of a segment at a time, so workers that tried together would wait for
// each other (journal/decisions/disk-delays.md). The lease of a stopped or killed worker expires.
constexpr Duration kTrimLeaseDuration = std::chrono::milliseconds(100);

bool try_acquire_lease(Atomic<TimePoint>& lease_end_time) {
  const TimePoint end_time = lease_end_time.load();
  const TimePoint now = get_time();
  return now >= end_time && lease_end_time.compare_and_swap(end_time, now + kTrimLeaseDuration);
}

template <typename Transfer>
TransferStatus run_system_call(ConnectionRecord& record, const Transfer& transfer) {
  record.is_in_system_call.store_release(true);
  PAGEPOOL_FAILPOINT("worker.before_transfer");
  const TransferStatus status = transfer();
  record.is_in_system_call.store_release(false);
  return status;
}

}  // namespace

ConnectionStream::ConnectionStream(const ConnectionTable& table, ChannelIndex channel_index,
                                   int socket)
    : server_(*table.server),
      record_(table.records[channel_index]),
      socket_(socket),
      commit_count_(record_.commit_count.load()),
      state_(get_commit().state),
      input_{table.get_input_buffer(channel_index), record_.allocated_input_bytes},
      output_{table.get_output_buffer(channel_index), record_.allocated_output_bytes},
      snapshot_{table.get_snapshot_buffer(channel_index), record_.allocated_snapshot_bytes} {
  state_.input_end += get_commit().received.get_size_bytes();
  advance_output(get_commit().sent.get_size_bytes());
}

void ConnectionStream::commit_state() {
  input_.record_use(state_.input_end);
  output_.record_use(state_.output_end);
  snapshot_.record_use(state_.transaction.snapshot_bytes);
  ++commit_count_;
  ConnectionCommit& commit = get_commit();
  commit.state = state_;
  commit.received.clear_size();
  commit.sent.clear_size();
  PAGEPOOL_FAILPOINT("worker.before_commit");
  record_.commit_count.store_release(commit_count_);
  // Later stores overwrite what the previous commit names, so they must not move before this one.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  PAGEPOOL_FAILPOINT("worker.after_commit");
}

void ConnectionStream::receive_input(std::uint32_t max_size_bytes) {
  compact_input();
  const std::uint32_t buffer_bytes =
      std::min({max_size_bytes, kMaxReceiveBytes, kInputCapacityBytes - state_.input_end});
  TransferRecord& transfer = get_commit().received;
  const TransferStatus status = run_system_call(record_, [&] {
    return receive_bytes(socket_, input_.bytes.subspan(state_.input_end, buffer_bytes), transfer);
  });
  if (status != TransferStatus::kTransferred) {
    is_readable_ = false;
    has_input_ended_ = status == TransferStatus::kEndOfStream;
    has_failed_ = status == TransferStatus::kFailed;
    return;
  }
  PAGEPOOL_FAILPOINT("worker.after_receive");
  // A short read has emptied the socket. An end of stream that has already arrived is the only
  // thing that produces no further event.
  is_readable_ = transfer.get_size_bytes() == buffer_bytes || has_hangup_;
  state_.input_end += transfer.get_size_bytes();
  commit_state();
}

// Moves the input to offset 0, if that is cheap relative to the bytes consumed, or unavoidable.
// The ranges never overlap, so the committed input stays intact.
void ConnectionStream::compact_input() {
  const std::uint32_t offset = state_.input_begin - state_.transaction.queued_bytes;
  const std::uint32_t size_bytes = state_.input_end - offset;
  const bool is_cheap = size_bytes <= std::min(offset / 4, kMaxEarlyCompactionBytes);
  if (offset == 0 || (!is_cheap && state_.input_end < kInputCapacityBytes)) return;
  copy_shared_bytes(input_.bytes.data(), input_.bytes.data() + offset, size_bytes);
  state_.input_begin -= offset;
  state_.input_end -= offset;
  commit_state();
}

void ConnectionStream::send_output(std::uint32_t withheld_bytes) {
  if (!has_unsent_output(withheld_bytes) || is_output_blocked_) return;
  TransferRecord& transfer = get_commit().sent;
  PAGEPOOL_FAILPOINT("worker.before_send");
  const TransferStatus status = run_system_call(record_, [&] {
    return send_bytes(
        socket_,
        output_.bytes.first(state_.output_end - withheld_bytes).subspan(state_.output_begin),
        transfer);
  });
  PAGEPOOL_FAILPOINT("worker.after_send");
  advance_output(transfer.get_size_bytes());
  is_output_blocked_ = has_unsent_output(withheld_bytes);
  has_failed_ |= status == TransferStatus::kFailed;
}

void ConnectionStream::advance_output(std::uint32_t sent_bytes) {
  state_.output_begin += sent_bytes;
  if (!has_unsent_output()) state_.output_begin = state_.output_end = 0;
  commit_state();
}

void ConnectionStream::trim_buffers() {
  compact_input();
  record_.is_in_system_call.store_release(true);
  input_.trim_memory(state_.input_end, server_.trim_lease_end_time);
  output_.trim_memory(state_.output_end, server_.trim_lease_end_time);
  snapshot_.trim_memory(state_.transaction.snapshot_bytes, server_.trim_lease_end_time);
  record_.is_in_system_call.store_release(false);
}

void ConnectionStream::release_unused_memory() {
  compact_input();
  record_.is_in_system_call.store_release(true);
  input_.release_unused_memory(state_.input_end);
  snapshot_.release_unused_memory(state_.transaction.snapshot_bytes);
  record_.is_in_system_call.store_release(false);
}

void ConnectionStream::Buffer::release_unused_memory(std::uint32_t used_bytes) {
  peak_bytes = 0;
  record_use(used_bytes);
  trim_buffer(bytes, allocated_bytes, std::max(peak_bytes, kRetainedBufferBytes));
}

void ConnectionStream::Buffer::record_use(std::uint32_t size_bytes) {
  if (size_bytes <= peak_bytes) return;
  peak_bytes = round_up(size_bytes, kRetainedBufferBytes);
  allocated_bytes.store_maximum(peak_bytes);
}

void ConnectionStream::Buffer::trim_memory(std::uint32_t used_bytes,
                                           Atomic<TimePoint>& lease_end_time) {
  const std::uint32_t min_size_bytes =
      std::max(allocated_bytes.load(), kMaxTrimBytes) - kMaxTrimBytes;
  // Twice the peak is kept, so that a varying load does not free and fault the same pages.
  const std::uint32_t needed_bytes = std::max(2 * peak_bytes, kRetainedBufferBytes);
  oversize_count = allocated_bytes.load() > needed_bytes ? oversize_count + 1 : 0;
  const bool is_busy = peak_bytes != 0 && oversize_count < kBusyTrimDelayCount;
  const std::uint32_t size_bytes =
      std::max({needed_bytes, is_busy ? kBusyBufferBytes : 0, min_size_bytes});
  if (allocated_bytes.load() > size_bytes && try_acquire_lease(lease_end_time)) {
    trim_buffer(bytes, allocated_bytes, size_bytes);
    lease_end_time.store({});
  }
  peak_bytes = 0;
  record_use(used_bytes);
}

}  // namespace pagepool
