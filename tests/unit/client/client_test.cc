#include "client/client.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "client/control.h"
#include "support/temporary_directory.h"

namespace pagepool {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

// The test plays the server, and sends each reply before its request.
class ClientTest : public ::testing::Test {
 protected:
  void send_reply(std::string_view bytes) const {
    ::send(peer_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }

  ErrorCode get_error_code(Duration timeout = 10s) {
    const Result<Reply> reply = client_.run_command({"PING"}, timeout);
    return reply ? ErrorCode::kOk : reply.error().code;
  }

  TemporaryDirectory directory_;
  SocketAddress address_{.path = directory_.get_path() + "/server.sock"};
  FileDescriptor listener_ = listen_on_address(address_).value();
  Client client_ = Client::connect({.address = address_}).value();
  FileDescriptor peer_{::accept(listener_.get(), nullptr, nullptr)};
};

TEST_F(ClientTest, AssemblesANestedReplyFromPieces) {
  ASSERT_TRUE(client_.start_command({"PAGE.GET", "main:1"}));
  EXPECT_FALSE(client_.wait_for_reply(1ms).value());
  send_reply("*2\r\n:7\r\n*1\r\n$4\r\npa");
  EXPECT_TRUE(client_.wait_for_reply(10s).value());
  send_reply("ge\r\n");
  const Reply reply = client_.finish_command().value();
  EXPECT_EQ(reply.elements.at(0).integer, 7);
  EXPECT_EQ(reply.elements.at(1).elements.at(0).text, "page");
}

TEST_F(ClientTest, LateReplyIsNotReturnedForTheNextCommand) {
  EXPECT_EQ(get_error_code(1ms), ErrorCode::kTimeout);
  send_reply("+PONG\r\n");
  EXPECT_EQ(get_error_code(), ErrorCode::kUnavailable);
}

TEST_F(ClientTest, ErrorRepliesKeepTheConnectionUsable) {
  send_reply("-NOAUTH a\r\n-BUSY b\r\n-ERR c\r\n+PONG\r\n");
  EXPECT_EQ(get_error_code(), ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_error_code(), ErrorCode::kBusy);
  EXPECT_EQ(get_error_code(), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(), ErrorCode::kOk);
}

TEST_F(ClientTest, ReportsAConnectionClosedInsideAReply) {
  send_reply("$4\r\npa");
  ::shutdown(peer_.get(), SHUT_WR);
  EXPECT_THAT(client_.send_command({"PING"}).error().message, HasSubstr("closed the connection"));
}

TEST_F(ClientTest, RejectsUnboundedNesting) {
  for (int depth = 0; depth < 20; ++depth) send_reply("*1\r\n");
  EXPECT_EQ(get_error_code(), ErrorCode::kProtocol);
}

TEST(ControlTest, ResizeCommandRoundsTheTimeoutUp) {
  EXPECT_THAT(
      make_resize_command({.target_bytes = 5,
                           .timeout = 1us,
                           .expected_generation = 0,
                           .request_id = "a b",
                           .is_dry_run = true}),
      ElementsAre("POOL.RESIZE", "5", "TIMEOUT", "1", "IFGENERATION", "0", "ID", "a b", "DRYRUN"));
}

TEST(ControlTest, ClassifiesARollback) {
  const ControlFailure failure = classify_control_error(
      convert_error_reply("ROLLEDBACK reason_code=timeout retry_after_ms=1500 text").value());
  EXPECT_EQ(failure.outcome, "rolled_back");
  EXPECT_EQ(failure.reason_code, "timeout");
  EXPECT_EQ(failure.retry_after, 1500ms);
}

}  // namespace
}  // namespace pagepool
