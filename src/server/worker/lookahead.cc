#include "server/worker/lookahead.h"

#include <algorithm>
#include <utility>

#include "server/commands/commands.h"

namespace pagepool {
namespace {

constexpr std::uint64_t kPrefetchPageCount = 256;
// Each request counts as this many pages, which bounds the requests that are parsed ahead.
constexpr std::uint64_t kMinRequestPageCount = 4;

struct LaterRequest {
  const ServerCommand* command = nullptr;  // Null if the request is incomplete or invalid.
  Arguments arguments;
  std::size_t size_bytes = 0;
};

LaterRequest parse_later_request(CommandEnvironment& environment, std::string_view input) {
  RequestProgress progress;
  const ParsedRequest parsed =
      parse_request(input, kRequestLimits, environment.argument_buffer, progress);
  const ServerCommand* command = parsed.is_complete() ? find_command(parsed.arguments) : nullptr;
  if (command == nullptr || !command->accepts_argument_count(parsed.arguments.size())) return {};
  return {command, parsed.arguments, parsed.size_bytes};
}

}  // namespace

void Lookahead::submit_writes(Request request, std::string_view input) {
  const ConnectionState& state = request.state;
  // Includes the writes of a predecessor.
  const std::uint64_t unanswered_write_count =
      request.get_channel().submitted_count.load() - state.consumed_write_count;
  while (true) {
    const LaterRequest later =
        parse_later_request(request.environment, input.substr(submitted_bytes_));
    if (later.command == nullptr || later.command->kind != CommandKind::kWrite) return;
    if (submitted_write_count_ >= unanswered_write_count) {
      request.arguments = later.arguments;
      const Result<SubmitStatus> status =
          submit_write_command(request, state.request_sequence + submitted_write_count_);
      if (!status || *status != SubmitStatus::kSubmitted) return;
    }
    ++submitted_write_count_;
    submitted_bytes_ += later.size_bytes;
  }
}

void Lookahead::remove_rejected_writes(const Request& request) {
  if (submitted_write_count_ != 0 && !is_write_submitted(request)) *this = {};
}

void Lookahead::prefetch_reads(const Request& request, std::string_view input) {
  const ConnectionState& state = request.state;
  const std::tuple position(state.request_sequence, state.request.step_index, input.size());
  if (std::exchange(prefetch_position_, position) == position) return;

  const std::uint64_t first_sequence = state.request_sequence + submitted_write_count_;
  if (prefetched_sequence_ <= first_sequence) {
    prefetched_sequence_ = first_sequence;
    prefetched_bytes_ = submitted_bytes_;
  }
  input.remove_prefix(prefetched_bytes_);
  std::uint64_t first_page_index = prefetched_bytes_ == 0 ? state.request.step_index : 0;
  std::uint64_t remaining_count =
      kPrefetchPageCount - (prefetched_sequence_ - first_sequence) * kMinRequestPageCount;
  for (bool is_prefix = true; remaining_count > 0;) {
    const LaterRequest later = parse_later_request(request.environment, input);
    if (later.command == nullptr) return;
    const std::uint64_t page_count =
        later.command->prefetch == nullptr
            ? 0
            : later.command->prefetch(request.environment, later.arguments, first_page_index,
                                      remaining_count);
    remaining_count -= std::min(std::max(page_count, kMinRequestPageCount), remaining_count);
    // A request of several pages is visited again, as is one that found no buffer.
    is_prefix = is_prefix && page_count <= 1 && remaining_count > 0;
    if (is_prefix) {
      ++prefetched_sequence_;
      prefetched_bytes_ += later.size_bytes;
    }
    first_page_index = 0;
    input.remove_prefix(later.size_bytes);
  }
}

}  // namespace pagepool
