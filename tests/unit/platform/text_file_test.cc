#include "platform/text_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/temporary_directory.h"

namespace pagepool {
namespace {

using namespace std::string_view_literals;
using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

class TextFileTest : public ::testing::Test {
 protected:
  std::string write_file(std::string_view contents) {
    std::string path = directory_.get_path() + "/file";
    std::ofstream(path) << contents;
    return path;
  }

  std::string get_password_error(std::string_view contents) {
    const Result<std::string> password = read_password_file(write_file(contents));
    return password ? "" : password.error().message;
  }

  TemporaryDirectory directory_;
};

TEST_F(TextFileTest, NormalizesByteOrderMarkAndLineEndings) {
  EXPECT_EQ(read_text_file(write_file("\xEF\xBB\xBFx\r\n\r\ny\rz\n")).value(), "x\n\ny\nz\n");
}

TEST_F(TextFileTest, StopsReadingAnEndlessFileAtTheLimit) {
  EXPECT_THAT(read_text_file("/dev/zero", kKiB).error().message, HasSubstr("larger than 1 KiB"));
}

TEST_F(TextFileTest, PasswordKeepsOnlyInnerWhitespace) {
  EXPECT_EQ(read_password_file(write_file("\r\n two #words \r\n\r\n")).value(), "two #words");
}

TEST_F(TextFileTest, PasswordErrorsNameTheCauseButNotTheContents) {
  EXPECT_THAT(get_password_error("\xFF\xFEx\0"sv), HasSubstr("UTF-16"));
  EXPECT_THAT(get_password_error("x\0y\0"sv), HasSubstr("UTF-16"));
  EXPECT_THAT(get_password_error(" \n"), HasSubstr("is empty"));
  EXPECT_THAT(get_password_error("secret\nsecret\n"),
              AllOf(HasSubstr("more than one line"), Not(HasSubstr("secret"))));
}

}  // namespace
}  // namespace pagepool
