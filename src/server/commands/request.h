#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/page_reader.h"
#include "access/page_writer.h"
#include "layout/connection_table.h"
#include "platform/aligned_buffer.h"
#include "pool/volume_table.h"
#include "protocol/request_parser.h"
#include "server/commands/buffer_budget.h"
#include "server/commands/passwords.h"
#include "server/status/status_json.h"

namespace pagepool {

// A connection produces no further reply while this much of its output buffer is in use.
inline constexpr std::uint32_t kOutputBatchBytes = 256 * kKiB;
// The most arguments in one request, with the command name.
inline constexpr std::size_t kMaxArgumentCount = 4097;

// For a connection with AccessLevel::kFull. The limits are wider than those of any command, so that
// a client that exceeds a command's limit gets a precise error and keeps its connection.
inline constexpr RequestLimits kRequestLimits = {.max_argument_count = kMaxArgumentCount,
                                                 .max_argument_bytes = 16 * kMiB,
                                                 .max_request_bytes = 40 * kMiB};
inline constexpr RequestLimits kRestrictedLimits = {.max_argument_count = kMaxArgumentCount,
                                                    .max_request_bytes = kRetainedBufferBytes};

[[nodiscard]] inline const RequestLimits& get_request_limits(const ConnectionState& state) {
  return state.access_level == AccessLevel::kFull ? kRequestLimits : kRestrictedLimits;
}

using Arguments = std::span<const std::string_view>;

// What the connections of one worker share.
struct CommandEnvironment {
  const SharedState& shared;
  const ConnectionTable& connections;
  const Waker& waker;
  PageReader& reader;
  PageWriter& writer;
  Passwords passwords;
  std::function<void()> report_worker_count_change;
  // Asks the supervisor to shut down a connection's socket. The request is lost with the worker.
  std::function<void(ChannelIndex, std::uint64_t accept_sequence)> request_disconnection;

  VolumeTable volumes{shared};
  BufferBudget buffer_budget{shared, connections};
  // Reused, so that a request allocates nothing. A vector would touch 16 pages in every worker.
  AlignedBuffer argument_memory{kMaxArgumentCount * sizeof(std::string_view),
                                alignof(std::string_view)};
  std::span<std::string_view> argument_buffer{
      reinterpret_cast<std::string_view*>(argument_memory.get_bytes().data()), kMaxArgumentCount};
  std::vector<PageWrite> page_writes;
};

// Unless a command returns kComplete, it runs again with the same arguments and RequestState.
enum class CommandStatus : std::uint8_t {
  kComplete,
  kYielding,  // It continues after the worker's other connections have run.
  kWaitingForOutputSpace,
  kWaitingForRead,     // For PageReader::process_completions().
  kWaitingForFrames,   // For the grant of Channel::admission.
  kWaitingForChannel,  // For the result of its write or control request.
  kPolling,            // For a condition of which nobody notifies the worker.
};

// For late_write.cc.
struct LateRequestState {
  bool is_waiting = false;
  // The wait for a close, which happens once for each value of ConnectionRecord::idle_lsn.
  TimePoint close_deadline{};
  Lsn awaited_idle_lsn = kAnyVersion;
  TimePoint next_search_time{};  // Limits the searches for duplicates until the input ends.
  bool is_half_close_confirmed = false;
  // Of the last check_connection() that asked the kernel.
  TimePoint check_time{};
  Lsn checked_lsn = 0;
  Lsn written_lsn = 0;                // Of the last consumed write that succeeded.
  std::uint32_t rejection_count = 0;  // Of the first request's write, with kBusy.
  // The steps of the first request's probe.
  bool withholds_last_byte = false;  // Of the output. Reset before each batch of requests.
  bool is_last_byte_sent = false;
  bool is_probing = false;
  bool is_dry_run = false;
  bool has_passed_dry_run = false;
  char probe_byte = 0;  // For apply_reply_probe().
};

// The state of a connection that is private to its worker. A successor creates it again.
struct ConnectionContext {
  int socket;
  BufferPermit buffer_permit;
  VolumeListFormatter volume_list;
  bool is_known_connected = false;  // Reset before each batch of requests.
  LateRequestState late_request{};
};

// One run of a connection's first unanswered request. The caller commits the changes to `state`
// together with the output, so a kill undoes both.
struct Request {
  [[nodiscard]] Channel& get_channel() const { return environment.shared.channels[channel_index]; }
  [[nodiscard]] ConnectionRecord& get_record() const {
    return environment.connections.records[channel_index];
  }
  [[nodiscard]] char* get_output_end() const { return output_buffer + state.output_end; }
  void set_output_end(const char* end) { state.output_end = end - output_buffer; }
  // Removes the output from `offset_bytes` on, and records its memory so that a trim frees it.
  void discard_output(std::uint32_t offset_bytes);

  // Fails if the client has closed the connection. It may since have sent a newer write on another
  // one, so call this directly before a command takes effect.
  [[nodiscard]] Status check_connection() const;

  // Call it when the client has ended its output, which over TCP and TLS may be a close.
  void record_input_end() const;

  // Returns what a write that could not be submitted waits for.
  [[nodiscard]] CommandStatus get_submission_wait() const {
    return context.late_request.is_waiting ? CommandStatus::kPolling
                                           : CommandStatus::kWaitingForFrames;
  }

  // Each appends one RESP element and returns kComplete.
  CommandStatus write_encoded(std::string_view bytes);
  CommandStatus write_ok();
  CommandStatus write_bulk_string(std::string_view text);
  CommandStatus write_integer(std::uint64_t value);
  CommandStatus write_array_header(std::uint64_t element_count);
  CommandStatus write_map_header(std::uint64_t pair_count);
  CommandStatus write_error_line(std::string_view line);
  CommandStatus write_error(const Error& error);  // With the prefix for its code.

  CommandEnvironment& environment;
  ChannelIndex channel_index;
  ConnectionState& state;
  ConnectionContext& context;
  char* output_buffer;
  Arguments arguments;     // arguments[0] is the command name.
  std::size_t size_bytes;  // In the input.
};

// Returns a client's text in quotes, shortened and escaped for an error message.
[[nodiscard]] std::string quote_argument(std::string_view argument);

}  // namespace pagepool
