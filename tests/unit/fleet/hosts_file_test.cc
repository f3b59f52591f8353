#include "fleet/hosts_file.h"

#include <gmock/gmock.h>

#include <atomic>
#include <latch>

#include "fleet/fleet.h"

namespace pagepool {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string get_parse_error(std::string_view text) {
  const auto hosts = parse_hosts(text, "hosts.txt");
  return hosts ? "" : hosts.error().message;
}

TEST(HostsFileTest, IgnoresCommentsBlankLinesAndSurroundingWhitespace) {
  EXPECT_THAT(parse_hosts("# rack 1\n\n  Db1:7480 # primary\n\t[::1]:1\n/run/a b.sock", "").value(),
              ElementsAre(ListedHost{{"db1", 7480}}, ListedHost{{"::1", 1}},
                          ListedHost{{.path = "/run/a b.sock"}}));
}

TEST(HostsFileTest, HoldFollowsAnAddress) {
  EXPECT_THAT(parse_hosts("db1:1 hold # migration\n/run/a b.sock\t HOLD\n/run/hold", "").value(),
              ElementsAre(ListedHost{{"db1", 1}, true}, ListedHost{{.path = "/run/a b.sock"}, true},
                          ListedHost{{.path = "/run/hold"}}));
  EXPECT_THAT(get_parse_error("db1:1 held"), HasSubstr("hosts.txt:1: invalid address"));
}

TEST(HostsFileTest, ErrorsNameTheLineAndTheCause) {
  EXPECT_THAT(get_parse_error("a:1\n\nb\n"),
              HasSubstr("hosts.txt:3: invalid address \"b\": the port is missing"));
  EXPECT_THAT(get_parse_error("a:1\nA:01\n"), HasSubstr("hosts.txt:2: A:01 is already on line 1"));
  EXPECT_THAT(get_parse_error("a:1, b:2\n"), HasSubstr("hosts.txt:1: invalid address"));
  EXPECT_THAT(get_parse_error("# a:1\n"), HasSubstr("lists no host"));
}

TEST(HostsFileTest, RefusesMoreHostsThanTheLimit) {
  std::string text;
  for (std::size_t index = 0; index < kMaxHostCount; ++index)
    text += fmt::format("db{}:1\n", index);
  EXPECT_EQ(get_parse_error(text), "");
  EXPECT_THAT(get_parse_error(text + "extra:1"), HasSubstr("more than 4096 hosts"));
}

TEST(RunConcurrentlyTest, BlockedTaskDelaysNoOtherAndTheLimitHolds) {
  constexpr std::size_t kTaskCount = 100;
  std::latch other_tasks(kTaskCount - 1);
  std::atomic<int> running_count = 0;
  run_concurrently(kTaskCount, /*concurrency_limit=*/2, [&](std::size_t index) {
    EXPECT_LE(++running_count, 2);
    index == 0 ? other_tasks.wait() : other_tasks.count_down();
    --running_count;
  });
}

}  // namespace
}  // namespace pagepool
