#include "protocol/request_parser.h"

#include <gmock/gmock.h>

#include <random>
#include <string>
#include <vector>

#include "protocol/encoder.h"
#include "protocol/page_key.h"

namespace pagepool {
namespace {

using ::testing::ElementsAre;
using ::testing::ElementsAreArray;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class RequestParserTest : public ::testing::Test {
 protected:
  ParsedRequest parse_input(std::string_view input) {
    return parse_request(input, limits_, argument_buffer_, progress_);
  }

  std::string get_protocol_error(std::string_view input) {
    const ParsedRequest request = parse_input(input);
    return request.status == ParseStatus::kProtocolError ? request.error : "";
  }

  RequestLimits limits_;
  RequestProgress progress_;
  std::vector<std::string_view> argument_buffer_{limits_.max_argument_count};
};

TEST_F(RequestParserTest, ConsumesOneRequestOfAPipelineWithoutCopying) {
  const std::string_view input = "*2\r\n$3\r\nGET\r\n$6\r\nmain:1\r\n*1\r\n$4\r\nPING\r\n";
  const ParsedRequest request = parse_input(input);
  ASSERT_THAT(request.arguments, ElementsAre("GET", "main:1"));
  EXPECT_EQ(request.arguments[0].data(), input.data() + 8);
  EXPECT_THAT(parse_input(input.substr(request.size_bytes)).arguments, ElementsAre("PING"));
}

TEST_F(RequestParserTest, SplitsInlineCommandsAtWhitespace) {
  EXPECT_THAT(parse_input("  GET \t main:1 \r\n").arguments, ElementsAre("GET", "main:1"));
  EXPECT_THAT(parse_input("PING\nPING\n").arguments, ElementsAre("PING"));
}

TEST_F(RequestParserTest, BlankLineAndEmptyArrayHaveNoArguments) {
  for (const std::string_view input : {"\r\n", "\n", "*0\r\n"}) {
    const ParsedRequest request = parse_input(input);
    EXPECT_TRUE(request.is_complete());
    EXPECT_EQ(request.size_bytes, input.size());
    EXPECT_THAT(request.arguments, IsEmpty());
  }
}

TEST_F(RequestParserTest, BinaryArgumentsSurviveAnyFragmentationAndAMovingBuffer) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 300; ++iteration) {
    std::vector<std::string> expected(1 + random() % 8);
    std::string encoded;
    append_array_header(encoded, expected.size());
    for (std::string& argument : expected) {
      argument.resize(random() % 30);
      for (char& character : argument) character = "\r\n$*0a\xff"[random() % 8];
      append_bulk_string(encoded, argument);
    }
    for (std::size_t size_bytes = 0; size_bytes < encoded.size(); size_bytes += random() % 9) {
      const ParsedRequest partial = parse_input(encoded.substr(0, size_bytes));
      ASSERT_EQ(partial.status, ParseStatus::kIncomplete);
      ASSERT_GT(partial.size_bytes, size_bytes);
      ASSERT_LE(partial.size_bytes, encoded.size());
    }
    ASSERT_THAT(parse_input(encoded).arguments, ElementsAreArray(expected));
  }
}

TEST_F(RequestParserTest, DoesNotRescanValidatedArgumentsOfAnIncompleteRequest) {
  EXPECT_EQ(parse_input("*3\r\n$4\r\nMSET\r\n$8192\r\n").size_bytes, 21 + 8192 + 2);
  // A parser that started again would reject the overwritten first argument.
  EXPECT_EQ(parse_input("*3\r\n##########$8192\r\nabc").status, ParseStatus::kIncomplete);
}

TEST_F(RequestParserTest, RejectsMalformedFrames) {
  for (const std::string_view input :
       {"*x", "*\r\n", "*-1\r\n", "*1\n", "*1\rx", "*1\r\n:1\r\n", "*1\r\n$-1\r\n",
        "*1\r\n$1\r\nab", "*1\r\n$1\r\na\rb", "*0000000000000"}) {
    EXPECT_NE(get_protocol_error(input), "") << input;
  }
}

TEST_F(RequestParserTest, EnforcesLimitsAsSoonAsAHeaderShowsThem) {
  limits_ = {.max_argument_count = 2,
             .max_argument_bytes = 10,
             .max_request_bytes = 30,
             .max_inline_bytes = 16};
  EXPECT_THAT(get_protocol_error("*3\r\n"), HasSubstr("argument count"));
  EXPECT_THAT(get_protocol_error("a b c\n"), HasSubstr("argument count"));
  EXPECT_THAT(get_protocol_error("*1\r\n$11\r\n"), HasSubstr("an argument exceeds"));
  EXPECT_THAT(get_protocol_error("*2\r\n$10\r\n0123456789\r\n$4\r\n"),
              HasSubstr("request exceeds the limit on its size"));
  EXPECT_THAT(get_protocol_error(std::string(16, 'a')), HasSubstr("inline command"));
  EXPECT_TRUE(parse_input("*2\r\n$10\r\n0123456789\r\n$3\r\nabc\r\n").is_complete());
}

TEST_F(RequestParserTest, RecognizesHttp) {
  for (const std::string_view input :
       {"POST / HTTP/1.1\r\n", "GET /main:1 HTTP/1.0\n", "PRI * HTTP/2.0\r\n", "host:a\r\n"}) {
    EXPECT_EQ(parse_input(input).status, ParseStatus::kHttpRequest) << input;
  }
  EXPECT_TRUE(parse_input("GET host:1\r\n").is_complete());
}

TEST(KeywordTest, IgnoresOnlyTheCaseOfLetters) {
  EXPECT_TRUE(matches_keyword("Pool.Status", "POOL.STATUS"));
  EXPECT_FALSE(matches_keyword("POOLNSTATUS", "POOL.STATUS"));
  EXPECT_FALSE(matches_keyword("GE", "GET"));
}

TEST(PageKeyTest, AllowsLeadingZeros) {
  const Result<NamedPageKey> key = parse_page_key("main:000000000000000000000042");
  ASSERT_TRUE(key);
  EXPECT_EQ(key->volume_name, "main");
  EXPECT_EQ(key->page_number, 42);
}

TEST(PageKeyTest, RejectsMalformedKeys) {
  for (const std::string_view key :
       {"", "main", "main:", ":1", "main:-1", "main:+1", "main:1 ", "main:18446744073709551616"}) {
    EXPECT_FALSE(parse_page_key(key)) << key;
  }
  EXPECT_THAT(parse_page_key("a\r\nb").error().message, HasSubstr("a\\x0d\\x0ab"));
}

}  // namespace
}  // namespace pagepool
