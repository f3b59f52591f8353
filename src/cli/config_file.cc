#include "cli/config_file.h"

#include <CLI/CLI.hpp>

#include "base/text.h"
#include "platform/text_file.h"

namespace pagepool {
namespace {

constexpr std::string_view kNonBreakingSpace = "\u00a0";

// Returns what an unquoted `value` contains that other programs interpret, or nullptr. Taken
// literally in a path, it would name a directory that the user did not mean.
const char* find_ambiguous_syntax(std::string_view value) {
  if (value.ends_with(';') || value.find(" ;") != std::string_view::npos ||
      value.find("\t;") != std::string_view::npos) {
    return "';' does not end a value; start a comment with '#'";
  }
  if (value.starts_with('~') || value.starts_with('$')) {
    return "'~' and variables are not expanded; write the full path";
  }
  for (const std::string_view quote : {"\u2018", "\u201c", "\u201d", "\u201e"}) {
    if (value.starts_with(quote)) return "typographic quotes do not quote a value; remove them";
  }
  return nullptr;
}

// Removes the quotes and the trailing comment.
Result<std::string> parse_value(std::string_view text) {
  if (const std::string_view quoted = trim_whitespace(text);
      quoted.starts_with('"') || quoted.starts_with('\'')) {
    const std::size_t end_index = quoted.find(quoted.front(), 1);
    const std::string_view rest = trim_whitespace(quoted.substr(end_index + 1));
    if (end_index == std::string_view::npos || !(rest.empty() || rest.starts_with('#'))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a quoted value must end with its closing quote");
    }
    return std::string(quoted.substr(1, end_index - 1));
  }
  const std::string_view value =
      trim_whitespace(text.substr(0, std::min(text.find(" #"), text.find("\t#"))));
  if (value.empty()) return make_error(ErrorCode::kInvalidArgument, "the value is missing");
  if (value.starts_with(kNonBreakingSpace) || value.ends_with(kNonBreakingSpace)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "remove the white space around the value, or quote it");
  }
  if (value.starts_with('[') && value.ends_with(']')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "lists are not supported; repeat the key for each value");
  }
  if (const char* cause = find_ambiguous_syntax(value)) {
    return make_error(ErrorCode::kInvalidArgument, "{}, or write \"{}\" for exactly that text",
                      cause, value);
  }
  return std::string(value);
}

// `file_options` holds the options that earlier lines have set.
Status apply_line(CLI::App& command, std::string_view line, std::set<CLI::Option*>& file_options) {
  const std::size_t separator_index = line.find('=');
  if (separator_index == std::string_view::npos) {
    // The line is not quoted, in case --config was given a password file.
    return make_error(ErrorCode::kInvalidArgument, "expected KEY = VALUE, such as init = true");
  }
  const std::string key(trim_whitespace(line.substr(0, separator_index)));
  CLI::Option* option = command.get_option_no_throw(
      "--" + CLI::detail::find_and_replace(CLI::detail::to_lower(key), "_", "-"));
  if (option == nullptr || !option->get_configurable()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "unknown key '{}'; the keys are the options of 'pagepool {}' without the leading dashes",
        key, command.get_name());
  }
  PAGEPOOL_ASSIGN(const std::string value, parse_value(line.substr(separator_index + 1)));
  if (!option->empty() && !file_options.contains(option)) return {};
  if (!file_options.insert(option).second && option->get_expected_max() <= 1) {
    return make_error(ErrorCode::kInvalidArgument, "key '{}' is set twice", key);
  }
  try {
    option->add_result(value)->run_callback();
  } catch (const CLI::Error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}", error.what());
  }
  return {};
}

}  // namespace

Status apply_config_file(CLI::App& command, const std::string& path) {
  PAGEPOOL_ASSIGN(const std::string text, read_text_file(path, kMiB));
  std::set<CLI::Option*> file_options;
  std::size_t line_number = 0;
  for (const std::string& raw_line : CLI::detail::split(text, '\n')) {
    ++line_number;
    const std::string_view line = trim_whitespace(raw_line);
    if (line.empty() || line.starts_with('#') || line.starts_with(';')) continue;
    if (const Status status = apply_line(command, line, file_options); !status) {
      const bool has_invisible_cause = line.find(kNonBreakingSpace) != std::string_view::npos;
      return make_error(status.error().code, "{}:{}: {}{}", path, line_number,
                        status.error().message,
                        has_invisible_cause ? " (the line contains a non-breaking space)" : "");
    }
  }
  return {};
}

}  // namespace pagepool
