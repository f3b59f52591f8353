// SET, MSET and PAGE.SET. A write stays in the input buffer until its reply is committed, and the
// channel shows whether it was submitted, so it takes effect exactly once.

#include "base/check.h"
#include "base/failpoint.h"
#include "protocol/request_parser.h"
#include "server/commands/arguments.h"
#include "server/commands/commands.h"
#include "server/commands/late_write.h"

namespace pagepool {
namespace {

bool is_page_set(Arguments arguments) { return matches_keyword(arguments[0], "PAGE.SET"); }

Result<Lsn> parse_expected_version(Arguments options) {
  if (options.empty()) return kAnyVersion;
  if (options.size() != 2 || !matches_keyword(options[0], "IFVERSION")) {
    return make_error(ErrorCode::kInvalidArgument, "syntax error at {}: expected IFVERSION version",
                      quote_argument(options[0]));
  }
  PAGEPOOL_ASSIGN(const Lsn version, parse_number_argument("version", options[1]));
  // No page has either version, but kAnyVersion would make the write unconditional.
  return std::min(version, kAnyVersion - 1);
}

Failure convert_write_failure(const Request& request, const WriteRequest& write) {
  const std::size_t page_index =
      std::min<std::size_t>(write.result.failed_page_index, write.page_count - 1);
  return make_error(write.result.code, "cannot write {}: {}",
                    quote_argument(request.arguments[1 + 2 * page_index]),
                    describe_write_error(request.environment.shared, write.result));
}

}  // namespace

Status append_page_writes(CommandEnvironment& environment, Arguments arguments) {
  Arguments pairs = arguments.subspan(1);
  Lsn expected_version = kAnyVersion;
  if (is_page_set(arguments)) {
    PAGEPOOL_ASSIGN(expected_version, parse_expected_version(pairs.subspan(2)));
    pairs = pairs.first(2);
  }
  if (pairs.size() % 2 != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "wrong number of arguments: expected a page after each key");
  }
  const std::uint32_t page_size_bytes = environment.shared.get_config().page_size_bytes;
  for (; !pairs.empty(); pairs = pairs.subspan(2)) {
    PAGEPOOL_ASSIGN(const PageKey key, resolve_key(environment.volumes, pairs[0]));
    if (pairs[1].size() != page_size_bytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot write {}: the value has {} bytes, but a page has exactly {}; "
                        "nothing was written",
                        quote_argument(pairs[0]), pairs[1].size(), page_size_bytes);
    }
    environment.page_writes.push_back(
        {key, reinterpret_cast<const std::byte*>(pairs[1].data()), expected_version});
  }
  return {};
}

Result<SubmitStatus> submit_page_writes(const Request& request, std::uint64_t tag,
                                        std::uint32_t condition_count, char reply_type) {
  CommandEnvironment& environment = request.environment;
  PAGEPOOL_FAILPOINT("worker.before_write_submit");
  PAGEPOOL_TRY(request.check_connection());
  const bool is_first_request = tag == request.state.request_sequence;
  PAGEPOOL_ASSIGN(const bool may_submit,
                  check_late_write(request, is_first_request ? reply_type : '\0'));
  if (!may_submit) return SubmitStatus::kChannelFull;
  const SubmitStatus status =
      environment.writer.submit_write(request.channel_index, request.state.consumed_write_count,
                                      environment.page_writes, tag, condition_count,
                                      {.lock_epoch = get_request_lock_epoch(request),
                                       .consumed_count = request.state.consumed_write_count,
                                       .late_guard = make_late_write_guard(request),
                                       .is_background = request.state.is_background});
  PAGEPOOL_FAILPOINT("worker.after_write_submit");
  return status;
}

Result<SubmitStatus> submit_write_command(const Request& request, std::uint64_t tag) {
  request.environment.page_writes.clear();
  PAGEPOOL_TRY(append_page_writes(request.environment, request.arguments));
  return submit_page_writes(request, tag, /*condition_count=*/0,
                            is_page_set(request.arguments) ? ':' : '+');
}

bool is_write_submitted(const Request& request) {
  return request.get_channel().submitted_count.load() != request.state.consumed_write_count;
}

std::optional<CommandStatus> poll_write(Request& request) {
  Channel& channel = request.get_channel();
  ConnectionState& state = request.state;
  const std::uint64_t completed_count = channel.completed_count.load();
  if (completed_count == state.consumed_write_count) return CommandStatus::kWaitingForChannel;
  const WriteRequest& write = channel.get_write(state.consumed_write_count);
  if (write.result.code != ErrorCode::kBusy) return std::nullopt;
  if (completed_count != channel.submitted_count.load()) return CommandStatus::kPolling;
  state.consumed_write_count = completed_count;
  record_rejected_write(request, write.deferral.late_guard);
  return CommandStatus::kYielding;  // Commits the count before the next submission.
}

const WriteRequest& consume_write(Request& request) {
  Channel& channel = request.get_channel();
  ConnectionState& state = request.state;
  const WriteRequest& write = channel.get_write(state.consumed_write_count++);
  PAGEPOOL_CHECK(write.tag == state.request_sequence, "write tag={}, request_sequence={}",
                 write.tag, state.request_sequence);
  PAGEPOOL_FAILPOINT("worker.after_write_result");
  if (write.result.code == ErrorCode::kOk)
    request.context.late_request.written_lsn = write.result.lsn;
  return write;
}

std::size_t count_written_pages(Arguments arguments) {
  return is_page_set(arguments) ? 1 : arguments.size() / 2;
}

CommandStatus write_acknowledgement(Request& request, Lsn first_version) {
  return is_page_set(request.arguments) ? request.write_integer(first_version) : request.write_ok();
}

CommandResult run_write(Request& request) {
  if (!is_write_submitted(request)) {
    PAGEPOOL_ASSIGN(const SubmitStatus status,
                    submit_write_command(request, request.state.request_sequence));
    if (status != SubmitStatus::kSubmitted) return request.get_submission_wait();
  }
  if (const std::optional<CommandStatus> status = poll_write(request)) return *status;
  const WriteRequest& write = consume_write(request);
  if (write.result.code != ErrorCode::kOk) return convert_write_failure(request, write);
  return write_acknowledgement(request, write.result.lsn);
}

}  // namespace pagepool
