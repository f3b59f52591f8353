#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/page_reader.h"
#include "access/page_writer.h"
#include "layout/connection_table.h"
#include "platform/aligned_buffer.h"
#include "pool/volume_table.h"
#include "server/commands/passwords.h"
#include "server/status/status_json.h"

namespace pagepool {

// A connection produces no further reply while this much of its output buffer is in use.
inline constexpr std::uint32_t kOutputBatchBytes = 256 * kKiB;
// The most arguments in one request, with the command name.
inline constexpr std::size_t kMaxArgumentCount = 4097;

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

  VolumeTable volumes{shared};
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
  kWaitingForChannel,  // For the result of its write or control request.
  kPolling,            // For a condition of which nobody notifies the worker.
};

// One run of a connection's first unanswered request. The caller commits the changes to `state`
// together with the output, so a kill undoes both.
struct Request {
  [[nodiscard]] Channel& get_channel() const { return environment.shared.channels[channel_index]; }
  [[nodiscard]] char* get_output_end() const { return output_buffer + state.output_end; }
  void set_output_end(const char* end) { state.output_end = end - output_buffer; }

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
  VolumeListFormatter& volume_list;  // Private to the worker: a successor starts the list again.
  char* output_buffer;
  Arguments arguments;  // arguments[0] is the command name.
};

// Returns a client's text in quotes, shortened and escaped for an error message.
[[nodiscard]] std::string quote_argument(std::string_view argument);

}  // namespace pagepool
