#include "bench/trace.h"

#include <sstream>
#include <unordered_map>

#include "platform/text_file.h"

namespace pagepool::bench {

Result<Trace> load_trace(const std::string& path) {
  constexpr std::uint64_t kMaxAccessCount = 100'000'000;
  PAGEPOOL_ASSIGN(std::string text, read_text_file(path, kGiB));
  std::istringstream lines(std::move(text));
  Trace trace;
  std::unordered_map<std::uint64_t, std::uint32_t> page_numbers_by_block;
  std::string line;
  for (std::size_t line_number = 1; std::getline(lines, line); ++line_number) {
    std::string first_field;
    std::string second_field;
    std::istringstream(line) >> first_field >> second_field;
    if (first_field.empty()) continue;
    const Result<std::uint64_t> first_block = parse_unsigned(first_field);
    const Result<std::uint64_t> block_count = parse_unsigned(second_field);
    if (!first_block || !block_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}:{}: expected FIRST_BLOCK BLOCK_COUNT, found '{:.60}'", path,
                        line_number, line);
    }
    if (*block_count > kMaxAccessCount - trace.page_numbers.size()) {
      return make_error(ErrorCode::kOutOfRange, "{}:{}: a trace is limited to {} accesses", path,
                        line_number, kMaxAccessCount);
    }
    for (std::uint64_t offset = 0; offset < *block_count; ++offset) {
      const auto [entry, is_new] =
          page_numbers_by_block.try_emplace(*first_block + offset, trace.page_count);
      if (is_new) ++trace.page_count;
      trace.page_numbers.push_back(entry->second);
    }
  }
  if (trace.page_count == 0)
    return make_error(ErrorCode::kInvalidArgument, "trace {} is empty", path);
  return trace;
}

}  // namespace pagepool::bench
