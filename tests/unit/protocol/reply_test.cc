#include <gtest/gtest.h>

#include <array>
#include <string>

#include "protocol/encoder.h"
#include "protocol/reply_parser.h"

namespace pagepool {
namespace {

constexpr std::string_view kEncodedReply =
    "*4\r\n+OK\r\n-ERR a  b\r\n:-9223372036854775808\r\n$3\r\na\r\n\r\n";

TEST(EncoderTest, AppendsARequest) {
  std::string output = "+";
  append_request(output, {"ECHO", "a\r\n"});
  EXPECT_EQ(output, "+*2\r\n$4\r\nECHO\r\n$3\r\na\r\n\r\n");
}

TEST(EncoderTest, EncodesEachTypeAndReplacesLineBreaksInErrors) {
  std::array<char, 5 * kMaxFramingBytes> buffer;
  char* end = encode_array_header(buffer.data(), 4);
  end += kOkReply.copy(end, kOkReply.size());
  end = encode_integer(encode_error(end, "ERR a\r\nb"), INT64_MIN);
  EXPECT_EQ(std::string(buffer.data(), encode_bulk_string(end, "a\r\n")), kEncodedReply);
}

TEST(ReplyParserTest, ReturnsOneElementPerCall) {
  std::string_view input = kEncodedReply;
  const auto consume_element = [&input](ReplyType expected_type) {
    const ParsedReply reply = parse_reply(input);
    EXPECT_TRUE(reply.is_complete());
    EXPECT_EQ(reply.type, expected_type);
    input = input.substr(reply.size_bytes);
    return reply;
  };
  EXPECT_EQ(consume_element(ReplyType::kArray).integer, 4);
  EXPECT_EQ(consume_element(ReplyType::kSimpleString).text, "OK");
  EXPECT_EQ(consume_element(ReplyType::kError).text, "ERR a  b");
  EXPECT_EQ(consume_element(ReplyType::kInteger).integer, INT64_MIN);
  EXPECT_EQ(consume_element(ReplyType::kBulkString).text, "a\r\n");
  input = "$-1\r\n*-1\r\n";
  consume_element(ReplyType::kNull);
  consume_element(ReplyType::kNull);
}

TEST(ReplyParserTest, ReportsTheSizeOfAnIncompleteBulkString) {
  const ParsedReply reply = parse_reply("$8192\r\nabc");
  EXPECT_EQ(reply.status, ParseStatus::kIncomplete);
  EXPECT_EQ(reply.size_bytes, 7 + 8192 + 2);
}

TEST(ReplyParserTest, RejectsMalformedReplies) {
  for (const std::string_view input :
       {"HTTP/1.1 400", ":\r\n", ":1x\r\n", "$-2\r\n", "+a\rb", "$1\r\nab", "$999999999999\r\n",
        ":9223372036854775808\r\n"}) {
    EXPECT_EQ(parse_reply(input).status, ParseStatus::kProtocolError) << input;
  }
}

}  // namespace
}  // namespace pagepool
