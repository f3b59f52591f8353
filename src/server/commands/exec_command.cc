// EXEC, with optimistic concurrency control (journal/decisions/transactions.md). It copies the
// pages that the transaction reads into the connection's snapshot buffer, and records their
// versions as conditions in the channel. The wal_writer checks those when it orders the
// transaction's one write. Both are in shared memory, so a successor can reply after that write has
// replaced the pages.

#include <algorithm>
#include <atomic>
#include <unordered_map>

#include "base/check.h"
#include "server/commands/arguments.h"
#include "server/commands/commands.h"

namespace pagepool {
namespace {

// From the first conflict. Longer than any stall that the watchdog permits.
constexpr Duration kConflictTimeout = std::chrono::seconds(5);

// One run of EXEC. Until the reply starts, RequestState::step_index is 1 if the read conditions
// have their keys, and `operand` is the deadline for conflicts, or 0.
class TransactionRun {
 public:
  explicit TransactionRun(Request& request)
      : request_(request),
        environment_(request.environment),
        shared_(environment_.shared),
        page_size_bytes_(shared_.get_config().page_size_bytes),
        transaction_(request.state.transaction),
        progress_(request.state.request),
        conditions_(request.get_channel().conditions) {}

  CommandResult advance_transaction() {
    if (transaction_.phase == TransactionPhase::kReplying) return write_replies();
    return is_write_submitted(request_) ? handle_write_result() : run_attempt();
  }

 private:
  enum class SnapshotStatus : std::uint8_t { kUnchanged, kChanged, kWaitingForRead };

  // A new name is visible before rename_count rises. Call it after resolving the keys.
  [[nodiscard]] bool may_have_missed_rename() const {
    const VolumeOperationState& operation = shared_.header->volume_operation;
    return transaction_.watched_page_count != 0 &&
           ((operation.is_active.load() && operation.kind == VolumeOperation::kRename) ||
            operation.rename_count.load() != transaction_.rename_count);
  }

  CommandResult run_attempt() {
    if (transaction_.has_failed_watch) {
      if (transaction_.watched_page_count != 0) return write_watch_failure();
      return request_.write_error_line(
          "EXECABORT the transaction had no effect, because a WATCH before it failed; repeat it");
    }
    const std::uint32_t rename_count = shared_.header->volume_operation.rename_count.load();
    if (std::exchange(transaction_.rename_count, rename_count) != rename_count) {
      if (transaction_.watched_page_count != 0) return write_watch_failure();
      progress_.step_index = 0;
    }
    const bool has_read_keys = std::exchange(progress_.step_index, 1) != 0;
    if (!has_read_keys) PAGEPOOL_TRY(resolve_commands(/*includes_reads=*/true));

    // If a pass changes nothing, all pages had their versions at its start.
    SnapshotStatus status = SnapshotStatus::kChanged;
    Lsn published_lsn = 0;
    for (int pass_count = 0; pass_count < 2 && status == SnapshotStatus::kChanged; ++pass_count) {
      published_lsn = shared_.header->log.published_lsn.load();
      PAGEPOOL_ASSIGN(status, refresh_snapshot());
    }
    if (status == SnapshotStatus::kWaitingForRead) return CommandStatus::kWaitingForRead;
    for (const PageCondition& condition : conditions_.first(transaction_.watched_page_count)) {
      if (environment_.reader.awaits_deferred_write(condition.key, progress_.deferred_end_lsn))
        return CommandStatus::kWaitingForRead;
      // The WATCH may have preceded a restart.
      if (environment_.reader.awaits_version(condition.key)) return CommandStatus::kWaitingForRead;
      if (!is_current(condition)) return write_watch_failure();
    }
    if (status == SnapshotStatus::kChanged) return schedule_retry();

    if (transaction_.written_page_count == 0) {
      // The wal_writer publishes a batch page by page, so the snapshot may hold only part of it.
      const bool may_be_partial = std::ranges::any_of(get_reads(), [&](const PageCondition& read) {
        return read.key.volume_id != 0 && read.version >= published_lsn;
      });
      return may_be_partial || may_have_missed_rename() ? CommandStatus::kPolling
                                                        : start_reply(/*first_version=*/0);
    }
    if (has_read_keys) PAGEPOOL_TRY(resolve_commands(/*includes_reads=*/false));
    if (may_have_missed_rename()) return CommandStatus::kPolling;
    // A reservation delays other writers, so it follows only the second conflict.
    request_.get_channel().requests_reservation = progress_.operand != 0;
    request_.get_channel().watched_condition_count = transaction_.watched_page_count;
    PAGEPOOL_ASSIGN(
        const SubmitStatus submit_status,
        submit_page_writes(request_, request_.state.request_sequence,
                           transaction_.watched_page_count + transaction_.read_page_count, '*'));
    return submit_status == SubmitStatus::kSubmitted ? handle_write_result()
                                                     : request_.get_submission_wait();
  }

  // Fills environment_.page_writes, and with `includes_reads` resets the read conditions.
  Status resolve_commands(bool includes_reads) {
    std::vector<PageWrite>& writes = environment_.page_writes;
    writes.clear();
    std::unordered_map<PageKey, std::size_t, PageKeyHash> last_write_indexes;
    std::size_t read_index = 0;
    for (std::size_t remaining_bytes = transaction_.queued_bytes; remaining_bytes != 0;) {
      const ParsedRequest parsed = parse_queued_command(remaining_bytes);
      remaining_bytes -= parsed.size_bytes;
      const ServerCommand* command = find_command(parsed.arguments);
      if (command == nullptr || command->kind == CommandKind::kQuery) continue;
      if (command->kind == CommandKind::kWrite) {
        std::size_t index = writes.size();
        PAGEPOOL_TRY(append_page_writes(environment_, parsed.arguments));
        for (; index < writes.size(); ++index) {
          const bool is_first =
              last_write_indexes.insert_or_assign(writes[index].key, index).second;
          if (is_first || writes[index].expected_version == kAnyVersion) continue;
          return make_error(ErrorCode::kConflict,
                            "cannot write {}: an earlier command of the transaction changes its "
                            "version; nothing was written",
                            quote_argument(parsed.arguments[1]));
        }
      } else if (includes_reads) {
        PAGEPOOL_ASSIGN(const auto keys, resolve_read_keys(environment_.volumes, parsed.arguments,
                                                           kMaxConditionCount));
        for (const PageKey key : keys) {
          if (const auto write = last_write_indexes.find(key); write != last_write_indexes.end()) {
            copy_own_write(read_index++, write->second);
          } else {
            get_reads()[read_index++] = {key, kAnyVersion};
          }
        }
      }
    }
    return {};
  }

  // Such a read depends on no other client. Its condition has no key, and holds `write_index`.
  void copy_own_write(std::size_t read_index, std::size_t write_index) {
    get_reads()[read_index] = {.version = write_index};
    copy_shared_bytes(get_snapshot_page(read_index), environment_.page_writes[write_index].data,
                      page_size_bytes_);
  }

  // Copies each page whose current version is not in the snapshot buffer.
  Result<SnapshotStatus> refresh_snapshot() {
    SnapshotStatus status = SnapshotStatus::kUnchanged;
    const std::span<PageCondition> reads = get_reads();
    for (std::size_t index = 0; index < reads.size(); ++index) {
      PageCondition& read = reads[index];
      if (read.key.volume_id == 0 || is_current(read)) continue;
      // The fences keep a kill during the copy from leaving a version with other bytes.
      read.version = kAnyVersion;
      std::atomic_signal_fence(std::memory_order_seq_cst);
      read.truncation_count = load_truncation_count(shared_, read.key);
      const ReadResult result = environment_.reader.read_page(
          read.key, reinterpret_cast<std::byte*>(get_snapshot_page(index)), ReadMode::kCached,
          progress_.deferred_end_lsn);
      if (result.is_pending()) {
        for (const PageCondition& later : reads.subspan(index + 1)) {
          if (later.version == kAnyVersion && !environment_.reader.prefetch_page(later.key)) break;
        }
        return SnapshotStatus::kWaitingForRead;
      }
      if (result.code != ErrorCode::kOk) {
        return make_error(result.code, "the transaction had no effect: cannot read {}: {}",
                          describe_page(environment_.volumes, read.key),
                          describe_read_error(result));
      }
      std::atomic_signal_fence(std::memory_order_seq_cst);
      read.version = result.version;
      status = SnapshotStatus::kChanged;
    }
    return status;
  }

  CommandResult handle_write_result() {
    if (const std::optional<CommandStatus> status = poll_write(request_)) return *status;
    const WriteRequest& write = consume_write(request_);
    const WriteResult& result = write.result;
    if (result.code == ErrorCode::kOk) return start_reply(result.lsn);
    if (result.failed_page_index >= write.page_count + transaction_.watched_page_count) {
      return schedule_retry();
    }
    if (result.failed_page_index >= write.page_count) return write_watch_failure();
    const PageKey key = request_.get_channel().get_page(write, result.failed_page_index).key;
    return make_error(result.code, "the transaction failed as a whole: cannot write {}: {}",
                      describe_page(environment_.volumes, key),
                      describe_write_error(shared_, result));
  }

  // Yields, so that the consumption of a rejected write is committed before the next submission.
  CommandResult schedule_retry() {
    const std::uint64_t now_ns = get_time().time_since_epoch().count();
    // The operand is the deadline, and its lowest bits count the attempts: a restart or a slow disk
    // can use up the time without any conflict.
    constexpr std::uint64_t kMinAttemptCount = 64;
    if (progress_.operand == 0)
      progress_.operand = round_up(now_ns + kConflictTimeout.count(), kMinAttemptCount);
    const bool has_attempts_left = (progress_.operand + 1) % kMinAttemptCount != 0;
    if (has_attempts_left) ++progress_.operand;
    if (has_attempts_left || now_ns < progress_.operand) return CommandStatus::kYielding;
    return make_error(ErrorCode::kConflict,
                      "the transaction had no effect: other clients kept changing the pages that "
                      "it reads for {}; repeat it, or read those pages outside it",
                      format_duration(kConflictTimeout));
  }

  CommandStatus write_watch_failure() {
    return request_.write_encoded(request_.state.uses_resp3 ? "_\r\n" : "*-1\r\n");
  }

  CommandStatus start_reply(Lsn first_version) {
    transaction_.phase = TransactionPhase::kReplying;
    transaction_.first_version = first_version;
    transaction_.read_page_count = transaction_.written_page_count = 0;
    progress_ = {};
    request_.write_array_header(transaction_.command_count);
    return write_replies();
  }

  // RequestState belongs to the first queued command.
  CommandStatus write_replies() {
    while (transaction_.queued_bytes != 0) {
      if (request_.state.output_end >= kOutputBatchBytes) {
        return CommandStatus::kWaitingForOutputSpace;
      }
      const ParsedRequest parsed = parse_queued_command(transaction_.queued_bytes);
      const CommandStatus status = write_reply(parsed.arguments);
      if (status != CommandStatus::kComplete) return status;
      transaction_.queued_bytes -= parsed.size_bytes;
      progress_ = {};
    }
    return CommandStatus::kComplete;
  }

  CommandStatus write_reply(Arguments arguments) {
    const ServerCommand* command = find_command(arguments);
    if (command == nullptr) return CommandStatus::kComplete;
    Request request = request_;
    request.arguments = arguments;
    if (command->kind == CommandKind::kQuery) {
      const CommandResult result = command->run(request);
      return result ? *result : request.write_error(result.error());
    }
    if (command->kind == CommandKind::kWrite) {
      const Lsn version = get_written_version(transaction_.written_page_count);
      transaction_.written_page_count += count_written_pages(arguments);
      return write_acknowledgement(request, version);
    }
    return write_read_reply(request, [this] {
      const std::size_t index = transaction_.read_page_count++;
      const PageCondition read = get_reads()[index];
      return VersionedPage{
          {get_snapshot_page(index), page_size_bytes_},
          read.key.volume_id == 0 ? get_written_version(read.version) : read.version};
    });
  }

  // Parses the queued command that starts `distance_bytes` before EXEC.
  [[nodiscard]] ParsedRequest parse_queued_command(std::size_t distance_bytes) const {
    const std::span<char> input = environment_.connections.get_input_buffer(request_.channel_index);
    RequestProgress progress;
    const ParsedRequest parsed =
        parse_request({&input[request_.state.input_begin - distance_bytes], distance_bytes},
                      kRequestLimits, environment_.argument_buffer, progress);
    PAGEPOOL_CHECK(parsed.is_complete(), "no queued command at distance_bytes={}", distance_bytes);
    return parsed;
  }

  // The key is checked last, because a truncation or deletion clears the entry.
  [[nodiscard]] bool is_current(const PageCondition& condition) const {
    return PageTable(shared_).load_lsn(condition.key) == condition.version &&
           check_page_key(shared_, condition.key) == ErrorCode::kOk &&
           !may_version_have_recurred(shared_, condition);
  }

  [[nodiscard]] std::span<PageCondition> get_reads() const {
    return conditions_.subspan(transaction_.watched_page_count, transaction_.read_page_count);
  }

  [[nodiscard]] char* get_snapshot_page(std::size_t read_index) const {
    return environment_.connections.get_snapshot_buffer(request_.channel_index).data() +
           read_index * page_size_bytes_;
  }

  [[nodiscard]] Lsn get_written_version(std::size_t write_index) const {
    return transaction_.first_version + write_index * shared_.get_config().get_blocks_per_page();
  }

  Request& request_;
  CommandEnvironment& environment_;
  const SharedState& shared_;
  std::uint32_t page_size_bytes_;
  TransactionState& transaction_;
  RequestState& progress_;
  std::span<PageCondition> conditions_;
};

}  // namespace

CommandResult run_exec(Request& request) {
  TransactionState& transaction = request.state.transaction;
  if (transaction.phase == TransactionPhase::kNone) {
    return make_error(ErrorCode::kInvalidArgument, "EXEC without MULTI");
  }
  CommandResult result = transaction.phase == TransactionPhase::kAborted
                             ? request.write_error_line(
                                   "EXECABORT the transaction had no effect, because one of "
                                   "its commands was rejected")
                             : TransactionRun(request).advance_transaction();
  if (!result || *result == CommandStatus::kComplete) transaction = {};
  return result;
}

}  // namespace pagepool
