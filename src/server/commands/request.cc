#include "server/commands/request.h"

#include <algorithm>

#include "base/check.h"
#include "base/log.h"
#include "protocol/encoder.h"

namespace pagepool {
namespace {

std::string_view get_error_prefix(ErrorCode code) {
  switch (code) {
    case ErrorCode::kConflict:
      return "CONFLICT";
    case ErrorCode::kCorruption:
      return "CORRUPT";
    case ErrorCode::kIo:
      return "IOERR";
    case ErrorCode::kOutcomeUnknown:
      return "UNKNOWN";
    case ErrorCode::kReadOnly:
      return "READONLY";
    default:
      return "ERR";
  }
}

}  // namespace

Status Request::check_connection() const {
  constexpr Duration kMaxCheckAge = std::chrono::milliseconds(1);
  LateRequestState& late = context.late_request;
  const TimePoint now = get_time();
  if (context.is_known_connected && now < late.check_time + kMaxCheckAge) return {};
  context.is_known_connected = false;
  late.check_time = now;
  late.checked_lsn = environment.shared.header->log.published_lsn.load();
  if (has_peer_ended_output(context.socket)) {
    if (is_socket_disconnected(context.socket))
      return make_error(ErrorCode::kUnavailable, "the connection is closed");
    record_input_end();
  }
  context.is_known_connected = true;
  return {};
}

void Request::record_input_end() const {
  if (context.late_request.is_half_close_confirmed) return;
  if (const auto origin = get_record().origin.load(); origin.is_tcp() || origin.is_tls())
    get_channel().may_be_abandoned.store(true);
}

void Request::discard_output(std::uint32_t offset_bytes) {
  get_record().allocated_output_bytes.store_maximum(
      round_up(state.output_end, kRetainedBufferBytes));
  state.output_end = offset_bytes;
}

CommandStatus Request::write_encoded(std::string_view bytes) {
  set_output_end(std::copy(bytes.begin(), bytes.end(), get_output_end()));
  return CommandStatus::kComplete;
}

CommandStatus Request::write_ok() { return write_encoded(kOkReply); }

CommandStatus Request::write_bulk_string(std::string_view text) {
  PAGEPOOL_CHECK(state.output_end + text.size() + kMaxFramingBytes <= kOutputCapacityBytes,
                 "a reply of {} bytes exceeds the output buffer", text.size());
  set_output_end(encode_bulk_string(get_output_end(), text));
  return CommandStatus::kComplete;
}

CommandStatus Request::write_integer(std::uint64_t value) {
  set_output_end(encode_integer(get_output_end(), static_cast<std::int64_t>(value)));
  return CommandStatus::kComplete;
}

CommandStatus Request::write_array_header(std::uint64_t element_count) {
  set_output_end(encode_array_header(get_output_end(), element_count));
  return CommandStatus::kComplete;
}

CommandStatus Request::write_map_header(std::uint64_t pair_count) {
  return state.uses_resp3 ? write_encoded(fmt::format("%{}\r\n", pair_count))
                          : write_array_header(2 * pair_count);
}

CommandStatus Request::write_error_line(std::string_view line) {
  set_output_end(encode_error(get_output_end(), line));
  return CommandStatus::kComplete;
}

CommandStatus Request::write_error(const Error& error) {
  return write_error_line(fmt::format("{} {}", get_error_prefix(error.code), error.message));
}

std::string quote_argument(std::string_view argument) {
  constexpr std::size_t kMaxQuotedBytes = 160;
  return fmt::format("\"{}\"", escape_control_characters(argument.substr(0, kMaxQuotedBytes)));
}

}  // namespace pagepool
