#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>
#include <utility>

namespace pagepool {

// Sends this process's log records to `descriptor`, one write(2) each. The default, -1, discards
// them, so that the library prints nothing.
void set_log_descriptor(int descriptor);

// Returns `text` with each control character replaced by a \xNN escape.
[[nodiscard]] std::string escape_control_characters(std::string_view text);

void write_log_record(std::string_view level, std::string_view message);

template <typename... Arguments>
void log_info(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_record("INFO", fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void log_warning(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_record("WARNING", fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void log_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_log_record("ERROR", fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace pagepool
