#include "supervisor/restart/saved_connection.h"

#include "base/check.h"
#include "pool/volume_table.h"
#include "registry/channels.h"

namespace pagepool {
namespace {

SavedBytes locate_bytes(const ConnectionTable& table, std::span<const char> bytes) {
  return {static_cast<std::uint64_t>(bytes.data() - reinterpret_cast<const char*>(table.server)),
          static_cast<std::uint32_t>(bytes.size())};
}

void restore_bytes(std::span<const std::byte> buffer_file, SavedBytes saved, std::span<char> buffer,
                   Atomic<std::uint32_t>& allocated_bytes) {
  PAGEPOOL_CHECK(saved.size_bytes <= buffer.size() &&
                     saved.offset_bytes + saved.size_bytes <= buffer_file.size(),
                 "offset_bytes={}, size_bytes={}", saved.offset_bytes, saved.size_bytes);
  allocated_bytes.store(round_up(saved.size_bytes, kRetainedBufferBytes));
  copy_shared_bytes(buffer.data(), buffer_file.data() + saved.offset_bytes, saved.size_bytes);
}

SavedTransaction save_transaction(const RunningInstance& instance, ChannelIndex index,
                                  const TransactionState& transaction) {
  const SharedState& shared = instance.shared;
  const std::span<char> snapshot = instance.connections.get_snapshot_buffer(index);
  SavedTransaction saved{
      .phase = transaction.phase,
      .first_version = transaction.first_version,
      .queued_bytes = transaction.queued_bytes,
      .watched_page_count = transaction.watched_page_count,
      .command_count = transaction.command_count,
      .read_page_count = transaction.read_page_count,
      .written_page_count = transaction.written_page_count,
      .has_seen_rename =
          transaction.rename_count != shared.header->volume_operation.rename_count.load(),
      .has_failed_watch = transaction.has_failed_watch,
      .snapshot = locate_bytes(instance.connections, snapshot.first(transaction.snapshot_bytes))};
  // During the reply, read_page_count counts only the pages that have been sent.
  const std::size_t condition_count =
      transaction.watched_page_count +
      transaction.snapshot_bytes / shared.get_config().page_size_bytes;
  for (const PageCondition& condition :
       std::span(shared.channels[index].conditions).first(condition_count)) {
    saved.conditions.push_back({condition.key.volume_id, condition.key.page_number,
                                condition.version,
                                check_page_key(shared, condition.key) != ErrorCode::kOk ||
                                    may_version_have_recurred(shared, condition)});
  }
  return saved;
}

TransactionState restore_transaction(const SharedState& shared, Channel& channel,
                                     const SavedTransaction& saved) {
  constexpr std::uint64_t kRecordedTruncationCount =
      std::tuple_size_v<decltype(VolumeSlot::truncated_sizes)>;
  for (std::size_t index = 0; index < saved.conditions.size(); ++index) {
    const SavedCondition& source = saved.conditions[index];
    PageCondition& condition = channel.conditions.at(index);
    condition = {{source.volume_id, source.page_number}, source.version};
    // The index of a deleted volume can be beyond the table, and its key is refused in any case.
    if (get_volume_index(source.volume_id) >= shared.get_used_volumes().size()) continue;
    condition.truncation_count = load_truncation_count(shared, condition.key) -
                                 (source.may_have_recurred ? kRecordedTruncationCount : 0);
  }
  return {.first_version = saved.first_version,
          .queued_bytes = saved.queued_bytes,
          .snapshot_bytes = saved.snapshot.size_bytes,
          .rename_count =
              shared.header->volume_operation.rename_count.load() - (saved.has_seen_rename ? 1 : 0),
          .watched_page_count = saved.watched_page_count,
          .command_count = saved.command_count,
          .read_page_count = saved.read_page_count,
          .written_page_count = saved.written_page_count,
          .phase = saved.phase,
          .has_failed_watch = saved.has_failed_watch};
}

std::vector<SavedWrite> save_writes(Channel& channel, const ConnectionState& state) {
  std::vector<SavedWrite> writes;
  for (std::uint64_t position = state.consumed_write_count;
       position < channel.completed_count.load(); ++position) {
    const WriteRequest& write = channel.get_write(position);
    const WriteResult& result = write.result;
    if (result.code == ErrorCode::kBusy) break;  // It runs again, with the writes after it.
    const PageKey failed_key = channel.get_page(write, result.failed_page_index).key;
    writes.push_back(
        {.request_index = static_cast<std::uint32_t>(write.tag - state.request_sequence),
         .page_count = write.page_count,
         .code = result.code,
         .version = result.lsn,
         .failed_page_index = result.failed_page_index,
         .failed_volume_id = failed_key.volume_id,
         .failed_page_number = failed_key.page_number,
         .checkpoint_errno = result.checkpoint_errno,
         .log_errno = result.log_errno});
  }
  return writes;
}

void restore_writes(Channel& channel, std::span<const SavedWrite> writes) {
  // Only an EXEC needs its failed key, and nothing is submitted behind one.
  for (std::size_t position = 0; position < writes.size(); ++position) {
    const SavedWrite& saved = writes[position];
    WriteRequest& write = channel.get_write(position);
    write = {.tag = saved.request_index,
             .page_count = saved.page_count,
             .result = {.code = saved.code,
                        .failed_page_index = saved.failed_page_index,
                        .lsn = saved.version,
                        .checkpoint_errno = saved.checkpoint_errno,
                        .log_errno = saved.log_errno}};
    channel.get_page(write, saved.failed_page_index).key = {saved.failed_volume_id,
                                                            saved.failed_page_number};
  }
  channel.submitted_count.store(writes.size());
  channel.completed_count.store(writes.size());
}

}  // namespace

SavedConnection save_connection(const RunningInstance& instance, ChannelIndex index,
                                int descriptor) {
  const ConnectionTable& table = instance.connections;
  const ConnectionRecord& record = table.records[index];
  const ConnectionCommit& commit = record.commits[record.commit_count.load() % 2];
  const ConnectionState& state = commit.state;
  const ConnectionOrigin origin = record.origin.load();
  Channel& channel = instance.shared.channels[index];
  const auto input =
      table.get_input_buffer(index).first(state.input_end + commit.received.get_size_bytes());
  const auto output = table.get_output_buffer(index).first(state.output_end);
  SavedConnection saved{
      .descriptor = descriptor,
      .accept_sequence = record.accept_sequence.load(),
      .accept_time_ns = origin.accept_time.time_since_epoch().count(),
      .peer = std::string(origin.peer.get_text()),
      .name = std::string(record.name.load().get_text()),
      .initial_access_level = origin.access_level,
      .access_level = state.access_level,
      .uses_resp3 = state.uses_resp3,
      .is_background = state.is_background,
      .expects_primary = state.expects_primary,
      // Release 0.4.0 would send the first byte of the reply again.
      .is_closing = state.is_closing || state.sent_reply_type != 0,
      .sent_reply_type = static_cast<std::uint8_t>(state.is_closing ? '\0' : state.sent_reply_type),
      .idle_lsn = record.idle_lsn.load(),
      .fence_epoch = state.fence_epoch,
      .input =
          locate_bytes(table, input.subspan(state.input_begin - state.transaction.queued_bytes)),
      .output =
          locate_bytes(table, output.subspan(state.output_begin + commit.sent.get_size_bytes())),
      .step_index = state.request.step_index,
      .operand = state.request.operand,
      .transaction = save_transaction(instance, index, state.transaction),
      .writes = save_writes(channel, state)};
  if (channel.mailbox.completed_count.load() != state.consumed_control_count) {
    const ControlReply& reply = channel.mailbox.reply;
    saved.control_reply = {/*exists=*/true, reply.code, reply.value,
                           std::string(reply.text.get_text())};
  }
  // A result without effect is a read, for which the next instance cannot check the lease.
  if (state.lease_term != 0 && !instance.shared.header->group.holds_lease(state.lease_term)) {
    const auto reject_read = [](ErrorCode& code) {
      if (code != ErrorCode::kOk && code != ErrorCode::kOutcomeUnknown) code = ErrorCode::kReadOnly;
    };
    for (SavedWrite& write : saved.writes) reject_read(write.code);
    reject_read(saved.control_reply.code);
  }
  return saved;
}

// The first unanswered request gets the sequence 0, which is also the mailbox's initial tag.
void restore_connection(const RunningInstance& instance, ChannelIndex index,
                        const SavedConnection& saved, std::span<const std::byte> buffer_file) {
  const ConnectionTable& table = instance.connections;
  ConnectionRecord& record = table.records[index];
  Channel& channel = instance.shared.channels[index];
  restore_bytes(buffer_file, saved.input, table.get_input_buffer(index),
                record.allocated_input_bytes);
  restore_bytes(buffer_file, saved.output, table.get_output_buffer(index),
                record.allocated_output_bytes);
  restore_bytes(buffer_file, saved.transaction.snapshot, table.get_snapshot_buffer(index),
                record.allocated_snapshot_bytes);
  record.commits[0].state = {
      .input_begin = saved.transaction.queued_bytes,
      .input_end = saved.input.size_bytes,
      .output_end = saved.output.size_bytes,
      .fence_epoch = saved.fence_epoch,
      .request = {.step_index = saved.step_index, .operand = saved.operand},
      .transaction = restore_transaction(instance.shared, channel, saved.transaction),
      .access_level = saved.access_level,
      .expects_primary = saved.expects_primary,
      .uses_resp3 = saved.uses_resp3,
      .is_background = saved.is_background,
      .sent_reply_type = static_cast<char>(saved.sent_reply_type),
      .is_closing = saved.is_closing && saved.sent_reply_type == 0};
  record.idle_lsn.store(std::min(record.idle_lsn.load(), saved.idle_lsn));
  record.name.store(ClientName(saved.name));
  record.origin.store({saved.initial_access_level, decltype(ConnectionOrigin::peer)(saved.peer),
                       TimePoint(Duration(saved.accept_time_ns))});
  record.accept_sequence.store(saved.accept_sequence);
  restore_writes(channel, saved.writes);
  if (const SavedControlReply& reply = saved.control_reply; reply.exists) {
    channel.mailbox.reply = {reply.code, reply.value, decltype(ControlReply::text)(reply.text)};
    channel.mailbox.submitted_count.store(1);
    channel.mailbox.completed_count.store(1);
  }
}

}  // namespace pagepool
