#include "base/log.h"

#include <unistd.h>

#include <array>
#include <climits>
#include <ctime>
#include <tuple>

namespace pagepool {
namespace {

int log_descriptor = -1;

}  // namespace

void set_log_descriptor(int descriptor) { log_descriptor = descriptor; }

std::string escape_control_characters(std::string_view text) {
  std::string escaped_text;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (byte < 0x20 || byte == 0x7f) {
      escaped_text += fmt::format("\\x{:02x}", byte);
    } else {
      escaped_text += character;
    }
  }
  return escaped_text;
}

void write_log_record(std::string_view level, std::string_view message) {
  if (log_descriptor < 0) return;
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  tm calendar_time{};
  std::array<char, 32> timestamp{};
  std::strftime(timestamp.data(), timestamp.size(), "%FT%T",
                ::gmtime_r(&now.tv_sec, &calendar_time));
  std::string record = fmt::format("{}.{:03}Z [{}] {} {}", timestamp.data(), now.tv_nsec / 1000000,
                                   ::getpid(), level, escape_control_characters(message));
  if (record.size() >= PIPE_BUF) record.resize(PIPE_BUF - 1);  // Longer pipe writes interleave.
  record += '\n';
  // A full non-blocking pipe drops the record; there is nowhere to report that.
  std::ignore = ::write(log_descriptor, record.data(), record.size());
}

}  // namespace pagepool
