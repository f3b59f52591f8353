#include "platform/text_file.h"

#include <fcntl.h>

#include <array>
#include <cerrno>

#include "base/text.h"
#include "platform/file_descriptor.h"

namespace pagepool {
namespace {

constexpr std::size_t kMaxPasswordFileBytes = 512;

Result<std::string> read_file(const std::string& path, std::size_t max_size_bytes) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) return make_system_error(errno, "cannot open {}", path);
  std::string contents;
  std::array<char, 16 * kKiB> buffer;
  while (contents.size() <= max_size_bytes) {
    const ssize_t size_bytes = TEMP_FAILURE_RETRY(::read(file.get(), buffer.data(), buffer.size()));
    if (size_bytes < 0) return make_system_error(errno, "cannot read {}", path);
    if (size_bytes == 0) return contents;
    contents.append(buffer.data(), static_cast<std::size_t>(size_bytes));
  }
  return make_error(ErrorCode::kInvalidArgument, "cannot read {}: the file is larger than {}", path,
                    format_size(max_size_bytes));
}

}  // namespace

Result<std::string> read_text_file(const std::string& path, std::size_t max_size_bytes) {
  PAGEPOOL_ASSIGN(const std::string contents, read_file(path, max_size_bytes));
  if (contents.starts_with("\xFF\xFE") || contents.starts_with("\xFE\xFF")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot read {}: the file is encoded in UTF-16; save it as UTF-8", path);
  }
  if (contents.find('\0') != std::string::npos) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot read {}: the file contains NUL bytes (UTF-16 or binary data); save it as UTF-8",
        path);
  }
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string_view source = contents;
  if (source.starts_with(kByteOrderMark)) source.remove_prefix(kByteOrderMark.size());
  std::string text;
  text.reserve(source.size());
  char previous = '\0';
  for (const char character : source) {
    if (character != '\n' || previous != '\r') text += character == '\r' ? '\n' : character;
    previous = character;
  }
  return text;
}

Result<std::string> read_password_file(const std::string& path) {
  PAGEPOOL_ASSIGN(const std::string text, read_text_file(path, kMaxPasswordFileBytes));
  const std::string_view password = trim_whitespace(text);
  if (password.empty() || password.find('\n') != std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "password file {} {}; write the password on one line", path,
                      password.empty() ? "is empty" : "has more than one line");
  }
  return std::string(password);
}

}  // namespace pagepool
