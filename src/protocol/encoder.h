#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <string>
#include <string_view>

#include "protocol/framing.h"

namespace pagepool {

inline constexpr std::string_view kOkReply = "+OK\r\n";
inline constexpr std::string_view kNullReply = "$-1\r\n";

// An upper bound of the bytes that one element occupies in addition to its text.
inline constexpr std::size_t kMaxFramingBytes = 32;

// Each encode function writes at `output`, which has room for the text plus kMaxFramingBytes, and
// returns the end of what it wrote. An error gets a space for each CR and LF.
[[nodiscard]] char* encode_error(char* output, std::string_view text);
[[nodiscard]] char* encode_integer(char* output, std::int64_t value);
[[nodiscard]] char* encode_array_header(char* output, std::size_t element_count);
[[nodiscard]] char* encode_bulk_string(char* output, std::string_view text);

// For a payload that the caller writes in place between the two.
[[nodiscard]] char* encode_bulk_header(char* output, std::size_t size_bytes);
[[nodiscard]] char* encode_terminator(char* output);

void append_array_header(std::string& output, std::size_t element_count);
void append_bulk_string(std::string& output, std::string_view text);

// Appends an array of bulk strings.
void append_request(std::string& output, std::span<const std::string_view> arguments);
inline void append_request(std::string& output, std::initializer_list<std::string_view> arguments) {
  append_request(output, std::span(arguments.begin(), arguments.size()));
}

}  // namespace pagepool
