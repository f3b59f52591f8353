#include "protocol/encoder.h"

#include <algorithm>
#include <array>
#include <charconv>

namespace pagepool {
namespace {

template <typename Integer>
char* encode_number(char* output, char type_byte, Integer value) {
  constexpr std::size_t kMaxNumberBytes = 20;
  *output++ = type_byte;
  return encode_terminator(std::to_chars(output, output + kMaxNumberBytes, value).ptr);
}

template <typename Integer>
void append_number(std::string& output, char type_byte, Integer value) {
  std::array<char, kMaxFramingBytes> buffer;
  output.append(buffer.data(), encode_number(buffer.data(), type_byte, value) - buffer.data());
}

}  // namespace

char* encode_error(char* output, std::string_view text) {
  const auto is_line_break = [](char character) { return character == '\r' || character == '\n'; };
  *output = '-';
  return encode_terminator(
      std::replace_copy_if(text.begin(), text.end(), output + 1, is_line_break, ' '));
}

char* encode_integer(char* output, std::int64_t value) { return encode_number(output, ':', value); }

char* encode_array_header(char* output, std::size_t element_count) {
  return encode_number(output, '*', element_count);
}

char* encode_bulk_string(char* output, std::string_view text) {
  return encode_terminator(
      std::copy(text.begin(), text.end(), encode_bulk_header(output, text.size())));
}

char* encode_bulk_header(char* output, std::size_t size_bytes) {
  return encode_number(output, '$', size_bytes);
}

char* encode_terminator(char* output) {
  return std::copy(kLineTerminator.begin(), kLineTerminator.end(), output);
}

void append_array_header(std::string& output, std::size_t element_count) {
  append_number(output, '*', element_count);
}

void append_bulk_string(std::string& output, std::string_view text) {
  append_number(output, '$', text.size());
  output.append(text).append(kLineTerminator);
}

void append_request(std::string& output, std::span<const std::string_view> arguments) {
  append_array_header(output, arguments.size());
  for (const std::string_view argument : arguments) append_bulk_string(output, argument);
}

}  // namespace pagepool
