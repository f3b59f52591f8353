#include <gmock/gmock.h>

#include "registry/channels.h"
#include "unit/server/connection_fixture.h"

namespace pagepool {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class ClientConnectionTest : public ConnectionFixture {
 protected:
  void run_maintenance_for(Duration duration) {
    for (Duration time{}; time < duration; time += kMaintenanceInterval) {
      if (connection->needs_maintenance()) connection->run_maintenance();
    }
  }

  // Sends without reading, and returns the number of bytes that the server did not accept.
  std::size_t send_without_reading(std::string_view requests) {
    for (std::size_t previous_size = 0; requests.size() != previous_size;) {
      previous_size = requests.size();
      send_available(requests);
      run_connection();
    }
    return requests.size();
  }

  static std::string repeat_text(const std::string& text, std::size_t count) {
    std::string result;
    for (std::size_t index = 0; index < count; ++index) result += text;
    return result;
  }

  const std::string zero_page_reply = make_bulk_string(std::string(kPageSizeBytes, '\0'));
  const std::string echo_request = make_request({"ECHO", make_page(7)});
};

TEST_F(ClientConnectionTest, LargestVolumeListTakesSeveralBatchesAndSurvivesATakeover) {
  for (std::uint32_t index = 0; index < kMaxVolumeCount; ++index) {
    // JSON replaces each byte that is not UTF-8 with three bytes.
    std::string name = std::to_string(index);
    name.resize(kMaxVolumeNameLength, '\xff');
    VolumeTable(shared).publish_volume({kVolumeId + index, UINT32_MAX, name});
  }
  std::string_view requests = "VOLUME.LIST\r\nPING\r\n";
  send_available(requests);
  take_over_connection();
  connection->run_batch();
  EXPECT_EQ(receive_available().size(), 0U);
  EXPECT_TRUE(connection->is_runnable());

  take_over_connection();
  const std::string replies = exchange_bytes();
  EXPECT_EQ(std::ranges::count(replies, '{'), kMaxVolumeCount);
  EXPECT_TRUE(replies.ends_with("}]\r\n+PONG\r\n"));
}

TEST_F(ClientConnectionTest, SubmitsConsecutiveWritesButNoneBehindARead) {
  const std::string requests = make_request({"SET", "main:1", make_page(1)}) +
                               make_request({"MSET", "main:1", make_page(2)}) + "GET main:1\r\n" +
                               make_request({"SET", "main:1", make_page(3)});
  EXPECT_EQ(exchange_bytes(requests), "");
  complete_writes();
  EXPECT_THAT(write_tags, ElementsAre(0, 1));
  EXPECT_EQ(exchange_bytes(), "+OK\r\n+OK\r\n" + make_bulk_string(make_page(2)));
  complete_writes();
  EXPECT_THAT(write_tags, ElementsAre(0, 1, 3));
}

TEST_F(ClientConnectionTest, InvalidWriteKeepsItsPositionAmongPipelinedWrites) {
  const std::string valid_request = make_request({"SET", "main:1", make_page(1)});
  EXPECT_EQ(exchange_bytes(valid_request + "SET main:2 short\r\n" + valid_request), "");
  complete_writes();
  EXPECT_THAT(exchange_bytes(), StartsWith("+OK\r\n-ERR cannot write \"main:2\""));
  complete_writes();
  EXPECT_EQ(exchange_bytes(), "+OK\r\n");
  EXPECT_THAT(write_tags, ElementsAre(0, 2));
}

TEST_F(ClientConnectionTest, SuccessorAnswersASubmittedWriteAfterItsVolumeIsRenamed) {
  EXPECT_EQ(exchange_bytes(repeat_text(make_request({"SET", "main:1", make_page(1)}), 2)), "");
  VolumeTable(shared).publish_volume({kVolumeId, kPageCount, "renamed"});
  take_over_connection();
  EXPECT_EQ(exchange_bytes(), "");
  complete_writes();
  EXPECT_EQ(exchange_bytes(), "+OK\r\n+OK\r\n");
  EXPECT_THAT(write_tags, ElementsAre(0, 1));
}

TEST_F(ClientConnectionTest, SuccessorDoesNotRepeatAControlRequest) {
  EXPECT_EQ(exchange_bytes("VOLUME.DELETE main\r\nPING\r\n"), "");
  VolumeTable(shared).remove_volume(kVolumeId);
  complete_control_request(shared, waker, 0, 0, {});
  take_over_connection();
  EXPECT_EQ(exchange_bytes(), "+OK\r\n+PONG\r\n");
  EXPECT_EQ(channel.mailbox.submitted_count.load(), 1);
}

TEST_F(ClientConnectionTest, UnreadScanOccupiesOneOutputBatch) {
  send_without_reading("PAGE.SCAN main 0 100000\r\n");
  EXPECT_LE(record.allocated_output_bytes.load(), kOutputBatchBytes + kRetainedBufferBytes);
}

TEST_F(ClientConnectionTest, ScanOfADeletedVolumeEndsWithErrorElements) {
  send_without_reading("PAGE.SCAN main 0 1000\r\nPING\r\n");
  VolumeTable(shared).remove_volume(kVolumeId);
  const std::string replies = exchange_bytes();
  EXPECT_THAT(replies, StartsWith("*1000\r\n" + zero_page_reply));
  EXPECT_THAT(replies, HasSubstr("-ERR cannot read page 999 "));
  EXPECT_THAT(replies, EndsWith("+PONG\r\n"));
}

TEST_F(ClientConnectionTest, ListsTheMostVolumesWithTheLongestEscapedNames) {
  for (std::uint32_t index = 0; index < kMaxVolumeCount; ++index) {
    VolumeTable(shared).publish_volume(
        {kVolumeId + index, UINT32_MAX, fmt::format("{:\">{}}", index, kMaxVolumeNameLength)});
  }
  const std::string reply = exchange_bytes("VOLUME.LIST\r\n");
  EXPECT_EQ(std::ranges::count(reply, '{'), kMaxVolumeCount);
  EXPECT_TRUE(reply.ends_with("}]\r\n"));
}

TEST_F(ClientConnectionTest, SpillsAPipelineAndFreesItsMemoryAfterwards) {
  ASSERT_EQ(send_without_reading(repeat_text(echo_request, 5000)), 0);
  EXPECT_GT(record.allocated_input_bytes.load(), 16 * kMiB);
  EXPECT_TRUE(exchange_bytes() == repeat_text(make_bulk_string(make_page(7)), 5000));
  run_maintenance_for(std::chrono::seconds(2));
  EXPECT_FALSE(connection->needs_maintenance());
  EXPECT_EQ(table.get_input_buffer(0)[kRetainedBufferBytes], '\0');
}

TEST_F(ClientConnectionTest, FreesNoMemoryUntilTheLeaseOfAnotherWorkerExpires) {
  ASSERT_EQ(send_without_reading(repeat_text(echo_request, 500)), 0);
  exchange_bytes();
  const std::uint32_t allocated_bytes = record.allocated_input_bytes.load();
  ASSERT_GT(allocated_bytes, kRetainedBufferBytes);
  table.server->trim_lease_end_time.store(TimePoint::max());
  run_maintenance_for(std::chrono::seconds(2));
  EXPECT_EQ(record.allocated_input_bytes.load(), allocated_bytes);
  table.server->trim_lease_end_time.store(get_time());
  run_maintenance_for(kMaintenanceInterval);
  EXPECT_FALSE(record.has_large_buffers());
}

TEST_F(ClientConnectionTest, ClosesAClientThatReadsNothingAtTheTotalSpillLimit) {
  table.records[1].allocated_input_bytes.store(kGiB);
  for (auto& owner : table.server->buffer_permit_owners) owner.store(2);
  EXPECT_GT(send_without_reading(repeat_text(echo_request, 1000)), kMiB);
  run_maintenance_for(kBlockedClientTimeout);
  EXPECT_FALSE(connection->is_closed());
  run_maintenance_for(kMaintenanceInterval);
  EXPECT_TRUE(connection->is_closed());
}

TEST_F(ClientConnectionTest, WorkerCountThatIsStillRequestedAfterItsTimeoutIsUnknown) {
  table.server->max_worker_count.store(4);
  take_over_connection();
  worker->environment.report_worker_count_change = [] {};
  EXPECT_EQ(exchange_bytes("POOL.WORKERS 3\r\n"), "");
  connection->get_stream().get_state().request.operand = 1;  // The deadline.
  EXPECT_THAT(exchange_bytes(), testing::StartsWith("-UNKNOWN "));
  EXPECT_EQ(table.server->requested_worker_count.load(), 3);
}

TEST_F(ClientConnectionTest, InfoEscapesControlCharacters) {
  shared.header->log.files.witness_message.store(FileStatus::Message("a\r\nrole:slave"));
  const std::string reply = exchange_bytes("INFO\r\n");
  EXPECT_THAT(reply, testing::HasSubstr("role:slave"));
  EXPECT_THAT(reply, testing::Not(testing::HasSubstr("\nrole:slave")));
}

TEST_F(ClientConnectionTest, HalfClosedClientGetsItsReplies) {
  send_without_reading(make_request({"SET", "main:1", make_page(1)}) + "GET main:2\r\nGET ma");
  ::shutdown(client_socket.get(), SHUT_WR);
  EXPECT_EQ(exchange_bytes(), "");
  complete_writes();
  EXPECT_EQ(exchange_bytes(), "+OK\r\n" + zero_page_reply);
  EXPECT_TRUE(connection->is_closed());
}

TEST_F(ClientConnectionTest, HttpRequestRunsNoCommand) {
  EXPECT_EQ(exchange_bytes("POST / HTTP/1.1\r\nHost: a\r\n\r\nVOLUME.DELETE main\r\n"), "");
  take_over_connection();
  EXPECT_EQ(exchange_bytes("VOLUME.DELETE main\r\n"), "");
  EXPECT_EQ(channel.mailbox.submitted_count.load(), 0);
  run_maintenance_for(kBlockedClientTimeout + kMaintenanceInterval);
  EXPECT_TRUE(connection->is_closed());
}

TEST_F(ClientConnectionTest, AccessLevelFollowsThePasswordAndSurvivesATakeover) {
  table.initialize_connection(0, channel, {AccessLevel::kNone});
  for (const char* password : {"secre", "secretsecret", "Secret", ""}) {
    EXPECT_THAT(exchange_bytes(make_request({"AUTH", password})), StartsWith("-WRONGPASS"));
  }
  EXPECT_THAT(exchange_bytes("GET main:1\r\n"), StartsWith("-NOAUTH"));
  EXPECT_THAT(exchange_bytes("AUTH monitor\r\nGET main:1\r\n"), StartsWith("+OK\r\n-NOPERM"));
  EXPECT_EQ(exchange_bytes("AUTH default secret\r\n"), "+OK\r\n");
  take_over_connection();
  run_maintenance_for(2 * kAuthenticationTimeout);
  EXPECT_EQ(exchange_bytes("GET main:1\r\n"), zero_page_reply);
}

TEST_F(ClientConnectionTest, UnauthenticatedPeerHasASmallLimitAndATimeout) {
  table.initialize_connection(0, channel, {AccessLevel::kNone});
  EXPECT_THAT(exchange_bytes("*2\r\n$4\r\nAUTH\r\n$100000\r\n"), StartsWith("-ERR Protocol error"));
  run_maintenance_for(kAuthenticationTimeout + kMaintenanceInterval);
  EXPECT_TRUE(connection->is_closed());
}

}  // namespace
}  // namespace pagepool
