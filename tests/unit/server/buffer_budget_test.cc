#include <gmock/gmock.h>

#include "unit/server/connection_fixture.h"

namespace pagepool {
namespace {

// The connection on channel 1 has exhausted the budget.
class BufferBudgetTest : public ConnectionFixture {
 protected:
  BufferBudgetTest() { table.records[1].allocated_input_bytes.store(2 * kBufferBudgetBytes); }

  void assign_all_permits(std::uint32_t owner_value) {
    for (auto& element : table.server->buffer_permit_owners) element.store(owner_value);
  }

  [[nodiscard]] bool holds_permit() const { return BufferPermit(*table.server, 0).is_held(); }

  // Returns the part of `requests` that the server did not accept.
  std::string_view offer_requests(std::string_view requests) {
    for (int count = 0; count < 200; ++count) {
      send_available(requests);
      run_connection();
    }
    return requests;
  }

  void wait_without_sending(Duration duration) {
    for (Duration time{}; time < duration; time += kMaintenanceInterval) {
      connection->run_maintenance();
      run_connection();
    }
  }

  const std::string large_request = make_request({"SET", "main:1", std::string(8 * kMiB, 'x')});
  const std::string_view incomplete_request = std::string_view(large_request).substr(0, 4 * kMiB);
};

TEST_F(BufferBudgetTest, LargeRequestWaitsForAPermitAndThenReturnsItsMemory) {
  assign_all_permits(2);
  EXPECT_EQ(exchange_bytes("PING\r\n"), "+PONG\r\n");
  const std::string_view unsent_bytes = offer_requests(large_request);
  EXPECT_LE(record.allocated_input_bytes.load(), 320 * kKiB);
  EXPECT_EQ(connection->get_status(), CommandStatus::kPolling);
  assign_all_permits(0);
  EXPECT_THAT(exchange_bytes(unsent_bytes), testing::HasSubstr("the value has 8388608 bytes"));
  EXPECT_FALSE(record.has_large_buffers());
  EXPECT_FALSE(holds_permit());
}

TEST_F(BufferBudgetTest, SnapshotWaitsForAPermitAndThenReturnsItsMemory) {
  shared.header->log.published_lsn.store(kFirstLsn);
  assign_all_permits(2);
  EXPECT_EQ(exchange_bytes("MULTI\r\nPAGE.SCAN main 0 1000\r\nEXEC\r\n"), "+OK\r\n");
  assign_all_permits(0);
  EXPECT_GT(exchange_bytes().size(), 1000 * kPageSizeBytes);
  EXPECT_EQ(record.allocated_snapshot_bytes.load(), kRetainedBufferBytes);
  EXPECT_FALSE(holds_permit());
}

TEST_F(BufferBudgetTest, PipelineWithUnreadRepliesWaitsForAPermitAndThenReturnsItsMemory) {
  assign_all_permits(2);
  table.server->buffer_permit_owners[0].store(0);  // It is kept for single requests.
  std::string requests;
  for (int count = 0; count < 1500; ++count) append_request(requests, {"ECHO", make_page(1)});
  const std::string_view unsent_bytes = offer_requests(requests);
  EXPECT_LE(record.allocated_input_bytes.load(), 640 * kKiB);
  assign_all_permits(0);
  EXPECT_TRUE(offer_requests(unsent_bytes).empty());
  std::string replies = receive_available();
  run_connection();
  EXPECT_TRUE(holds_permit());
  replies += exchange_bytes();
  EXPECT_EQ(replies.size(), 1500 * make_bulk_string(make_page(1)).size());
  // The last input, behind up to 4 times as much that was not worth a compaction.
  EXPECT_LE(record.allocated_input_bytes.load(), 5 * kMaxReceiveBytes);
  EXPECT_FALSE(holds_permit());
}

TEST_F(BufferBudgetTest, UnauthenticatedClientWithUnreadRepliesGetsNoPermit) {
  table.initialize_connection(0, channel, {AccessLevel::kNone});
  std::string requests;
  for (int count = 0; count < 200'000; ++count) requests += "PING\r\n";
  EXPECT_FALSE(offer_requests(requests).empty());
  EXPECT_FALSE(holds_permit());
}

TEST_F(BufferBudgetTest, QueuedCommandsCountAsOneRequest) {
  assign_all_permits(2);
  std::string requests = "MULTI\r\n";
  for (int count = 0; count < 1000; ++count)
    append_request(requests, {"SET", "main:1", make_page(1)});
  EXPECT_FALSE(offer_requests(requests).empty());
  EXPECT_LE(record.allocated_input_bytes.load(), 384 * kKiB);
}

TEST_F(BufferBudgetTest, IncompleteRequestLosesItsPermitAfterTheTimeout) {
  ASSERT_TRUE(offer_requests(incomplete_request).empty());
  take_over_connection();
  run_connection();
  wait_without_sending(kBlockedClientTimeout);
  EXPECT_TRUE(holds_permit());
  wait_without_sending(kMaintenanceInterval);
  EXPECT_THAT(receive_available(), testing::StartsWith("-ERR Protocol error: an incomplete"));
  EXPECT_FALSE(record.has_large_buffers());
  EXPECT_FALSE(holds_permit());
}

TEST_F(BufferBudgetTest, DisconnectionReleasesThePermit) {
  offer_requests(incomplete_request);
  ASSERT_TRUE(holds_permit());
  connection->handle_disconnection();
  EXPECT_FALSE(holds_permit());
}

TEST_F(BufferBudgetTest, IncompleteRequestHasNoTimeoutWithinTheBudget) {
  table.records[1].allocated_input_bytes.store(0);
  ASSERT_TRUE(offer_requests(incomplete_request).empty());
  wait_without_sending(10 * kBlockedClientTimeout);
  EXPECT_THAT(exchange_bytes(large_request.substr(incomplete_request.size())),
              testing::HasSubstr("the value has 8388608 bytes"));
}

}  // namespace
}  // namespace pagepool
