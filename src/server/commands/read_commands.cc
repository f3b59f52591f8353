// A read has no effect, so a successor runs its uncommitted part again.

#include <algorithm>

#include "protocol/encoder.h"
#include "server/commands/arguments.h"
#include "server/commands/commands.h"

namespace pagepool {
namespace {

struct ScanRange {
  std::uint64_t first_page_number;
  std::uint64_t page_count;
};

// Appends the page as a bulk string, or with `includes_version` as the array [page, version].
// The output is unchanged unless the result is kComplete.
CommandResult write_page(Request& request, PageKey key, ReadMode mode, bool includes_version) {
  CommandEnvironment& environment = request.environment;
  const std::uint32_t page_size_bytes = environment.shared.get_config().page_size_bytes;
  char* output = request.get_output_end();
  if (includes_version) output = encode_array_header(output, 2);
  output = encode_bulk_header(output, page_size_bytes);
  const ReadResult result = environment.reader.read_page(
      key, reinterpret_cast<std::byte*>(output), mode, request.state.request.deferred_end_lsn);
  if (result.is_pending()) return CommandStatus::kWaitingForRead;
  if (result.code != ErrorCode::kOk) {
    return make_error(result.code, "cannot read {}: {}", describe_page(environment.volumes, key),
                      describe_read_error(result));
  }
  request.set_output_end(encode_terminator(output + page_size_bytes));
  return includes_version ? request.write_integer(result.version) : CommandStatus::kComplete;
}

CommandResult write_named_page(Request& request, std::string_view key_text, ReadMode mode,
                               bool includes_version) {
  PAGEPOOL_ASSIGN(const PageKey key, resolve_key(request.environment.volumes, key_text));
  return write_page(request, key, mode, includes_version);
}

// Continues an array reply at RequestState::step_index. A failed element becomes an error element.
template <typename ElementWriter>
CommandStatus stream_array(Request& request, std::uint64_t element_count,
                           const ElementWriter& write_element) {
  std::uint64_t& step_index = request.state.request.step_index;
  if (step_index == 0) {
    request.write_array_header(element_count);
    step_index = 1;
  }
  for (; step_index <= element_count; ++step_index) {
    if (request.state.output_end >= kOutputBatchBytes) return CommandStatus::kWaitingForOutputSpace;
    const CommandResult result = write_element(step_index - 1);
    if (!result) {
      request.write_error(result.error());
    } else if (*result != CommandStatus::kComplete) {
      return *result;
    }
  }
  return CommandStatus::kComplete;
}

Result<ScanRange> parse_scan_range(Arguments arguments) {
  ScanRange range{};
  PAGEPOOL_ASSIGN(range.first_page_number, parse_number_argument("first page", arguments[2]));
  PAGEPOOL_ASSIGN(range.page_count, parse_number_argument("page count", arguments[3]));
  return range;
}

Result<VolumeId> resolve_scan_volume(VolumeTable& volumes, std::string_view name, ScanRange range) {
  PAGEPOOL_ASSIGN(const VolumeStatus volume, resolve_volume(volumes, name));
  if (range.first_page_number > volume.page_count ||
      range.page_count > volume.page_count - range.first_page_number) {
    return make_error(ErrorCode::kOutOfRange,
                      "a scan of {} pages from page {} goes past the end of volume {}, which has "
                      "{} pages",
                      range.page_count, range.first_page_number, quote_argument(name),
                      volume.page_count);
  }
  return volume.id;
}

PageKey get_scan_key(VolumeId volume_id, ScanRange range, std::uint64_t index) {
  return {volume_id, static_cast<std::uint32_t>(range.first_page_number + index)};
}

bool is_page_scan(Arguments arguments) { return matches_keyword(arguments[0], "PAGE.SCAN"); }

}  // namespace

CommandResult run_get(Request& request) {
  return write_named_page(request, request.arguments[1], ReadMode::kCached,
                          /*includes_version=*/false);
}

CommandResult run_page_get(Request& request) {
  return write_named_page(request, request.arguments[1], ReadMode::kCached,
                          /*includes_version=*/true);
}

CommandResult run_mget(Request& request) {
  const Arguments keys = request.arguments.subspan(1);
  if (request.state.request.step_index == 0) {
    for (const std::string_view key : keys) {
      PAGEPOOL_TRY(resolve_key(request.environment.volumes, key));
    }
  }
  return stream_array(request, keys.size(), [&](std::uint64_t index) {
    return write_named_page(request, keys[index], choose_cached_mode(keys.size()),
                            /*includes_version=*/false);
  });
}

CommandResult run_page_scan(Request& request) {
  PAGEPOOL_ASSIGN(const ScanRange range, parse_scan_range(request.arguments));
  // The scan keeps the volume id, so a rename cannot switch it to another volume.
  RequestState& state = request.state.request;
  if (state.step_index == 0) {
    PAGEPOOL_ASSIGN(state.operand,
                    resolve_scan_volume(request.environment.volumes, request.arguments[1], range));
  }
  return stream_array(request, range.page_count, [&](std::uint64_t index) {
    return write_page(request, get_scan_key(state.operand, range, index), ReadMode::kScan,
                      /*includes_version=*/false);
  });
}

Result<std::vector<PageKey>> resolve_read_keys(VolumeTable& volumes, Arguments arguments,
                                               std::uint64_t max_page_count) {
  std::vector<PageKey> keys;
  if (is_page_scan(arguments)) {
    PAGEPOOL_ASSIGN(const ScanRange range, parse_scan_range(arguments));
    PAGEPOOL_ASSIGN(const VolumeId volume_id, resolve_scan_volume(volumes, arguments[1], range));
    while (keys.size() < std::min(range.page_count, max_page_count)) {
      keys.push_back(get_scan_key(volume_id, range, keys.size()));
    }
    return keys;
  }
  for (const std::string_view key_text : arguments.subspan(1)) {
    PAGEPOOL_ASSIGN(keys.emplace_back(), resolve_key(volumes, key_text));
  }
  return keys;
}

CommandStatus write_read_reply(Request& request,
                               const std::function<VersionedPage()>& take_next_page) {
  const Arguments arguments = request.arguments;
  const auto write_element = [&](std::uint64_t /*index*/) -> CommandResult {
    return request.write_bulk_string(take_next_page().bytes);
  };
  if (is_page_scan(arguments)) {
    return stream_array(request, parse_scan_range(arguments)->page_count, write_element);
  }
  if (matches_keyword(arguments[0], "MGET")) {
    return stream_array(request, arguments.size() - 1, write_element);
  }
  const VersionedPage page = take_next_page();
  if (matches_keyword(arguments[0], "GET")) return request.write_bulk_string(page.bytes);
  request.write_array_header(2);
  request.write_bulk_string(page.bytes);
  return request.write_integer(page.version);
}

std::uint64_t prefetch_keys(CommandEnvironment& environment, Arguments arguments,
                            std::uint64_t first_index, std::uint64_t max_page_count) {
  const ReadMode mode = choose_cached_mode(arguments.size() - 1);
  std::uint64_t count = 0;
  for (; count < max_page_count && 1 + first_index + count < arguments.size(); ++count) {
    const Result<PageKey> key =
        resolve_key(environment.volumes, arguments[1 + first_index + count]);
    if (!key || !environment.reader.prefetch_page(*key, mode)) return max_page_count;
  }
  return count;
}

std::uint64_t prefetch_scan(CommandEnvironment& environment, Arguments arguments,
                            std::uint64_t first_index, std::uint64_t max_page_count) {
  const Result<ScanRange> range = parse_scan_range(arguments);
  if (!range) return 0;
  const Result<VolumeId> volume_id = resolve_scan_volume(environment.volumes, arguments[1], *range);
  if (!volume_id) return 0;
  std::uint64_t count = 0;
  for (; count < max_page_count && first_index + count < range->page_count; ++count) {
    const PageKey key = get_scan_key(*volume_id, *range, first_index + count);
    if (!environment.reader.prefetch_page(key, ReadMode::kScan)) return max_page_count;
  }
  return count;
}

}  // namespace pagepool
