#pragma once

#include <cstddef>
#include <string>

#include "base/result.h"
#include "base/units.h"

namespace pagepool {

// Returns the text of a file without its UTF-8 byte order mark, and with CRLF and CR converted to
// LF. Refuses UTF-16, binary data and files longer than `max_size_bytes`. Also reads pipes and the
// files of /proc and /sys.
Result<std::string> read_text_file(const std::string& path, std::size_t max_size_bytes = 16 * kMiB);

// Returns the only non-blank line of the file, without surrounding white space. No error message
// contains the file's contents.
Result<std::string> read_password_file(const std::string& path);

}  // namespace pagepool
