#pragma once

#include <string_view>

namespace pagepool {

// Returns `text` without leading and trailing spaces, tabs and line breaks.
[[nodiscard]] constexpr std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  const std::size_t first_index = text.find_first_not_of(kWhitespace);
  if (first_index == std::string_view::npos) return {};
  return text.substr(first_index, text.find_last_not_of(kWhitespace) - first_index + 1);
}

}  // namespace pagepool
