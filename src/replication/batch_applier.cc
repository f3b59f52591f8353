#include "replication/batch_applier.h"

#include "registry/channels.h"
#include "wal/batch_record.h"

namespace pagepool {

std::optional<VolumeRequest> find_failed_volume_request(const StreamContext& context) {
  const Mailbox& mailbox = context.shared.channels[kStreamChannelIndex].mailbox;
  const std::uint64_t count = mailbox.completed_count.load();
  if (count == 0 || mailbox.reply.code == ErrorCode::kOk ||
      mailbox.tags[(count - 1) % 2] != context.log.get_end_lsn()) {
    return std::nullopt;
  }
  return read_control_request<VolumeRequest>(mailbox);
}

BatchApplier::BatchApplier(StreamContext& context)
    : context_(context),
      channel_(context.shared.channels[kStreamChannelIndex]),
      writer_(context.participant, context.waker),
      consumed_count_(channel_.submitted_count.load()),
      next_lsn_(context.log.get_confirmed_lsn()) {
  context.shared.header->member.is_stream_closed.store(false);
}

Status BatchApplier::check_results() {
  for (const std::uint64_t count = channel_.completed_count.load(); consumed_count_ < count;) {
    const WriteRequest& write = channel_.get_write(consumed_count_++);
    if (write.result.code == ErrorCode::kOk) continue;
    return make_error(ErrorCode::kIo, "cannot log the batch at lsn={}: {}", write.tag,
                      describe_write_error(context_.shared, write.result));
  }
  if (!has_volume_request_ || is_control_request_pending(channel_.mailbox)) return {};
  has_volume_request_ = false;
  if (channel_.mailbox.reply.code == ErrorCode::kOk) return {};
  return make_error(ErrorCode::kIo, "cannot apply a volume operation: {}",
                    channel_.mailbox.reply.text.get_text());
}

Result<bool> BatchApplier::submit_batch(const EncodedBatch& batch) {
  const BatchHeader& header = batch.header;
  if (header.lsn != next_lsn_) {
    return make_error(ErrorCode::kProtocol, "a batch has lsn={}, but the log ends at lsn={}",
                      header.lsn, next_lsn_);
  }
  const std::uint64_t position = channel_.submitted_count.load();
  if (has_volume_request_) return false;
  if (position - consumed_count_ == kChannelWriteCapacity) return request_capacity();
  context_.shared.header->stream.next_lsns[position % kChannelWriteCapacity] = header.next_lsn;
  context_.shared.header->stream.origins[position % kChannelWriteCapacity] = header.origin;
  const bool has_majority_commits = context_.log.has_majority_commits();
  if (header.volume_record && !has_majority_commits) {
    if (!is_idle()) return false;
    submit_volume_record(*header.volume_record, header.origin);
  } else if (header.pages.empty()) {
    if (has_majority_commits) store_control_record(header, position);
    const WriteRequest& previous = channel_.get_write(position - 1);
    channel_.get_write(position) = {
        .tag = header.lsn,
        .first_page_position = previous.first_page_position + previous.page_count};
    channel_.submitted_count.store(position + 1);
    context_.waker.wake_service(ServiceId::kWalWriter);
  } else {
    PAGEPOOL_ASSIGN(const bool is_submitted, submit_pages(batch));
    if (!is_submitted) return request_capacity();
  }
  next_lsn_ = header.next_lsn;
  return true;
}

// It is logged at once, and a volume record is applied only after its commit.
void BatchApplier::store_control_record(const BatchHeader& header, std::uint64_t position) {
  ControlRecord& record =
      context_.shared.header->member.streamed_records[position % kChannelWriteCapacity];
  record.kind = ControlKind::kNone;
  if (header.volume_record) {
    record = {.kind = ControlKind::kVolume, .volume = *header.volume_record};
    volume_record_end_lsn_ = header.next_lsn;
  } else if (!header.group_record.empty()) {
    record = {.kind = ControlKind::kGroup, .group = load_group_record(header)};
  }
}

bool BatchApplier::is_changing_volume() const {
  return has_volume_request_ || context_.log.get_end_lsn() < volume_record_end_lsn_ ||
         context_.shared.header->member.has_unpublished_volume_record(context_.shared.header->log);
}

// The commit that would free the capacity may need the next batch. Returns false.
bool BatchApplier::request_capacity() {
  if (context_.log.has_majority_commits() && !is_idle() &&
      context_.shared.header->member.committed_lsn.load() <= context_.log.get_end_lsn() &&
      context_.log.get_confirmed_lsn() >= next_lsn_ &&
      !context_.shared.header->member.needs_stream_capacity.exchange(true)) {
    context_.waker.wake_service(ServiceId::kWalWriter);
  }
  return false;
}

// Returns false unless all records are valid. The pages are decompressed here, so that the standby
// confirms only what it can read, and has them cached for a failover.
bool BatchApplier::decode_pages(const EncodedBatch& batch) {
  const std::size_t page_size_bytes = context_.shared.get_config().page_size_bytes;
  const std::size_t page_count = batch.header.pages.size();
  if (decompressed_pages_.get_bytes().size() < page_count * page_size_bytes)
    decompressed_pages_ = AlignedBuffer(page_count * page_size_bytes);
  for (std::size_t index = 0; index < page_count; ++index) {
    context_.participant.report_progress();
    if (batch.header.has_record(index) &&
        decode_record(
            batch.get_image(index), batch.header.pages[index].checksum,
            decompressed_pages_.get_bytes().subspan(index * page_size_bytes, page_size_bytes))
            .empty()) {
      return false;
    }
  }
  return true;
}

Result<bool> BatchApplier::submit_pages(const EncodedBatch& batch) {
  if (verified_lsn_ != next_lsn_ && !decode_pages(batch)) {
    return make_error(ErrorCode::kProtocol, "the batch at lsn={} was damaged in transit",
                      next_lsn_);
  }
  verified_lsn_ = next_lsn_;
  const std::size_t page_size_bytes = context_.shared.get_config().page_size_bytes;
  pages_.clear();
  records_.resize(batch.header.pages.size());
  for (std::size_t index = 0; index < records_.size(); ++index) {
    const std::span<const std::byte> record = batch.get_image(index);
    records_[index] = {record, batch.header.pages[index].checksum};
    const std::byte* data = record.size() == page_size_bytes
                                ? record.data()
                                : &decompressed_pages_.get_bytes()[index * page_size_bytes];
    pages_.push_back({.key = batch.header.pages[index].key,
                      .data = record.empty() ? nullptr : data,
                      .logged = &records_[index]});
  }
  return writer_.submit_write(kStreamChannelIndex, consumed_count_, pages_, /*tag=*/next_lsn_) ==
         SubmitStatus::kSubmitted;
}

void BatchApplier::submit_volume_record(const VolumeRecord& record, const BatchOrigin& origin) {
  context_.shared.header->stream.volume_origin = origin;
  submit_control_request(context_.shared, context_.waker, kStreamChannelIndex,
                         ServiceId::kCheckpointer, /*tag=*/context_.log.get_end_lsn(),
                         make_replication_request(record));
  has_volume_request_ = true;
}

}  // namespace pagepool
