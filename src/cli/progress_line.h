#pragma once

#include <chrono>
#include <string_view>

namespace pagepool {

// Reports progress on stderr. On a terminal it rewrites one line, which the destructor erases.
// Otherwise it prints at most one line per second.
class ProgressLine {
 public:
  ProgressLine();
  ProgressLine(const ProgressLine&) = delete;
  ~ProgressLine();

  void show_text(std::string_view text);

 private:
  bool is_terminal_;
  std::chrono::steady_clock::time_point next_line_time_;
};

}  // namespace pagepool
