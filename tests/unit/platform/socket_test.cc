#include "platform/socket.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <fstream>

#include "support/temporary_directory.h"

namespace pagepool {
namespace {

using ::testing::HasSubstr;

constexpr Duration kTimeout = std::chrono::seconds(10);

TEST(PortReservationTest, KeepsThePortForTheServerThatNamesIt) {
  SocketAddress address{.host = "127.0.0.1"};
  const FileDescriptor reservation = bind_to_address(address).value();
  const std::uint16_t port = get_local_port(reservation.get()).value();
  for (int attempt = 0; attempt < 50'000; ++attempt) {
    ASSERT_NE(get_local_port(bind_to_address(address).value().get()).value(), port);
  }
  address.port = port;
  const Result<FileDescriptor> listener = listen_on_address(address);
  EXPECT_TRUE(listener);
  EXPECT_FALSE(bind_to_address(address));
}

TEST(SocketAddressTest, FormattingInvertsParsing) {
  for (const char* text : {"db-1.local:7480", "10.0.0.1:0", "[::1]:65535", "a.sock", "./a:1"}) {
    EXPECT_EQ(format_socket_address(parse_socket_address(text).value()), text);
  }
  EXPECT_TRUE(parse_socket_address("./a:1")->is_unix());
}

TEST(SocketAddressTest, RejectsMalformedAddresses) {
  for (const char* text :
       {"", "db", "db:", ":1", "db:65536", "db:-1", "::1:80", "[::1]", "a b:1", "redis://db:1"}) {
    EXPECT_FALSE(parse_socket_address(text)) << text;
  }
}

TEST(SocketAddressTest, WildcardAddressesAreNotLoopback) {
  for (const char* host : {"127.0.0.1", "127.9.9.9", "::1"}) {
    EXPECT_TRUE(is_loopback_address({host, 1}).value()) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "192.0.2.127"}) {
    EXPECT_FALSE(is_loopback_address({host, 1}).value()) << host;
  }
}

TEST(SocketTest, BusyPortIsReported) {
  const FileDescriptor listener = listen_on_address({"127.0.0.1", 0}).value();
  const SocketAddress address{"127.0.0.1", get_local_port(listener.get()).value()};
  EXPECT_TRUE(connect_to_address(address, kTimeout));
  EXPECT_THAT(listen_on_address(address).error().message, HasSubstr("Address already in use"));
}

TEST(SocketTest, LongUnixPathIsPrivateAndReplacedOnlyWhenStale) {
  const TemporaryDirectory directory;
  const std::string long_directory = directory.get_path() + '/' + std::string(200, 'd');
  std::filesystem::create_directory(long_directory);
  const SocketAddress address{.path = long_directory + "/pagepool.sock"};
  FileDescriptor listener = listen_on_address(address).value();
  EXPECT_EQ(std::filesystem::status(address.path).permissions(), std::filesystem::perms{0600});
  EXPECT_TRUE(connect_to_address(address, kTimeout));
  EXPECT_FALSE(listen_on_address(address));
  listener.reset();
  EXPECT_EQ(connect_to_address(address, kTimeout).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(listen_on_address(address));
}

TEST(SocketTest, RegularFileIsNeverReplaced) {
  const TemporaryDirectory directory;
  const SocketAddress address{.path = directory.get_path() + "/file"};
  std::ofstream(address.path) << "data";
  EXPECT_FALSE(listen_on_address(address));
  EXPECT_EQ(std::filesystem::file_size(address.path), 4);
}

TEST(SocketTest, PassedDescriptorsKeepTheirOrder) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor sender(sockets[0]), receiver(sockets[1]);
  const FileDescriptor first(::eventfd(1, 0)), second(::eventfd(2, 0));
  std::array<std::byte, 4> payload{};
  EXPECT_EQ(receive_descriptors(receiver.get(), payload).error().system_errno, EAGAIN);

  ASSERT_TRUE(send_descriptors(sender.get(), payload, std::array{first.get(), second.get()}));
  const ReceivedMessage message = receive_descriptors(receiver.get(), payload).value();
  EXPECT_EQ(message.size_bytes, payload.size());
  ASSERT_EQ(message.descriptors.size(), 2);
  eventfd_t value = 0;
  ::eventfd_read(message.descriptors[1].get(), &value);
  EXPECT_EQ(value, 2);
}

}  // namespace
}  // namespace pagepool
