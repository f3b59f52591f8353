#include "cli/progress_line.h"

#include <unistd.h>

#include <cstdio>

#include "base/log.h"

namespace pagepool {

ProgressLine::ProgressLine() : is_terminal_(::isatty(STDERR_FILENO) != 0) {}

ProgressLine::~ProgressLine() {
  if (is_terminal_) show_text("");
}

void ProgressLine::show_text(std::string_view text) {
  const std::string line = escape_control_characters(text);
  const auto now = std::chrono::steady_clock::now();
  if (is_terminal_) {
    // Erases the line, and disables wrapping while it prints: CR cannot return to a previous row.
    std::fprintf(stderr, "\r\x1b[K\x1b[?7l%s\x1b[?7h", line.c_str());
  } else if (now >= next_line_time_) {
    std::fprintf(stderr, "%s\n", line.c_str());
    next_line_time_ = now + std::chrono::seconds(1);
  }
}

}  // namespace pagepool
