#pragma once

// Parsing of the files in /proc, /sys and the cgroup hierarchy.

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/text.h"

namespace pagepool {

std::vector<std::string_view> split_text(std::string_view text, char separator);

// Returns the number that follows `key` at the start of a line. "max" is not a number.
template <typename Number = std::uint64_t>
std::optional<Number> find_number(std::string_view text, std::string_view key) {
  for (std::string_view line : split_text(text, '\n')) {
    if (!line.starts_with(key)) continue;
    line = trim_whitespace(line.substr(key.size()));
    Number number{};
    if (std::from_chars(line.begin(), line.end(), number).ec == std::errc()) return number;
  }
  return std::nullopt;
}

// A kernel without a feature, or a cgroup without a controller, lacks the file.
std::string read_optional_file(const std::string& path);

std::optional<std::uint64_t> read_number(const std::string& path);

// This process's cgroup for one controller, and its visible ancestors.
struct CgroupChain {
  bool is_version_1 = false;
  bool is_hidden = false;  // The process has a cgroup, but no mounted file system shows it.
  std::vector<std::string> directories;  // Innermost first.
};

CgroupChain find_cgroup_chain(const std::string& root_directory, std::string_view controller);

}  // namespace pagepool
