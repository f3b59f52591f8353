#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace pagepool {

enum class ParseStatus : std::uint8_t {
  kComplete,
  kIncomplete,
  kProtocolError,  // The stream cannot be resynchronized: report `error` and close it.
  kHttpRequest,    // Requests only. Close the connection without running any further command.
};

struct ParseResult {
  ParseStatus status = ParseStatus::kIncomplete;
  // kComplete: the bytes consumed from the start of the input.
  // kIncomplete: a lower bound of the input size that is needed; always above the current size.
  std::size_t size_bytes = 0;
  const char* error = nullptr;  // A static string, for kProtocolError and kHttpRequest.

  [[nodiscard]] bool is_complete() const { return status == ParseStatus::kComplete; }
};

inline constexpr std::string_view kLineTerminator = "\r\n";

// The elements of RESP that requests and replies share.
namespace framing {

inline ParseResult accept_input(std::size_t size_bytes) {
  return {ParseStatus::kComplete, size_bytes};
}
inline ParseResult require_input(std::size_t size_bytes) {
  return {ParseStatus::kIncomplete, size_bytes};
}
inline ParseResult reject_input(const char* error) {
  return {ParseStatus::kProtocolError, 0, error};
}

// Expects CRLF at `offset`, which may be past the end of `input`.
inline ParseResult parse_terminator(std::string_view input, std::size_t offset, const char* error) {
  const std::size_t end_offset = offset + kLineTerminator.size();
  if (input.size() > offset && input[offset] != '\r') return reject_input(error);
  if (input.size() < end_offset) return require_input(end_offset);
  return input[offset + 1] == '\n' ? accept_input(end_offset) : reject_input(error);
}

// Parses the decimal digits and the CRLF that start at `offset` into `length`.
inline ParseResult parse_length(std::string_view input, std::size_t offset, std::size_t& length) {
  constexpr std::size_t kMaxDigitCount = 12;
  constexpr const char* kError = "invalid length: expected 1 to 12 decimal digits and CRLF";
  std::size_t index = offset;
  length = 0;
  for (; index < input.size() && input[index] >= '0' && input[index] <= '9'; ++index) {
    if (index - offset == kMaxDigitCount) return reject_input(kError);
    length = length * 10 + static_cast<std::size_t>(input[index] - '0');
  }
  if (index == offset && index < input.size()) return reject_input(kError);
  return parse_terminator(input, index, kError);
}

// Expects the `length` bytes of a bulk string and its CRLF at `offset`.
inline ParseResult parse_bulk_payload(std::string_view input, std::size_t offset,
                                      std::size_t length) {
  return parse_terminator(input, offset + length,
                          "a bulk string does not end with CRLF at its declared length");
}

}  // namespace framing
}  // namespace pagepool
