#include "supervisor/restart/handover.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace pagepool {
namespace {

// Later releases must keep reading this.
constexpr const char* kVersion1Record = R"({
  "version": 1, "release": "0.5.0", "start_token": 2000, "witness_path": "/w", "uses_hugetlb": true,
  "layout_fingerprint": 77, "has_attached_processes": true,
  "listeners": [{"address": "127.0.0.1:7480", "descriptor": 3}],
  "tls_supervisor_descriptor": 4, "tls_proxy_descriptor": 5, "log_descriptor": 6,
  "memory_holder_pid": 99, "restart_number": 1, "requested_restart_number": 2,
  "start_time_ns": 10, "pause_time_ns": 20, "configured_worker_count": 4, "worker_count": 2,
  "client_id_epoch": 7, "accepted_connection_count": 9,
  "buffer_descriptor": 7, "buffer_file_size_bytes": 4096, "silent_descriptors": [8],
  "resize": {"size_bytes": 64, "deadline_ns": 30, "generation": 3, "request_id": "r",
             "is_asynchronous": true, "accept_sequence": 9},
  "connections": [{
    "descriptor": 9, "accept_sequence": 9, "accept_time_ns": 5, "peer": "pid:1", "name": "n",
    "initial_access_level": "control", "access_level": "full", "uses_resp3": true,
    "is_closing": true, "step_index": 1, "operand": 2,
    "input": {"offset_bytes": 1, "size_bytes": 2}, "output": {"offset_bytes": 3, "size_bytes": 4},
    "control_reply": {"exists": true, "code": 3, "value": 1, "text": "t"},
    "writes": [{"request_index": 1, "page_count": 2, "code": 5, "version": 16,
                "failed_page_index": 1, "failed_volume_id": 2, "failed_page_number": 3,
                "checkpoint_errno": 28, "log_errno": 5}],
    "transaction": {
      "phase": "replying", "first_version": 16, "queued_bytes": 1, "watched_page_count": 1,
      "command_count": 2, "read_page_count": 3, "written_page_count": 4, "has_seen_rename": true,
      "snapshot": {"offset_bytes": 5, "size_bytes": 6},
      "conditions": [{"volume_id": 1, "page_number": 2, "version": 3, "may_have_recurred": true}]
    }}]})";

Result<Handover> decode_document(const nlohmann::json& document) {
  return decode_handover(nlohmann::json::to_cbor(document));
}

TEST(HandoverTest, EveryFieldOfVersion1IsRead) {
  const auto document = nlohmann::json::parse(kVersion1Record);
  const Result<Handover> handover = decode_document(document);
  ASSERT_TRUE(handover) << handover.error().message;
  const auto expected_fields = document.flatten();
  const auto fields = nlohmann::json::from_cbor(encode_handover(*handover)).flatten();
  for (const auto& [path, value] : expected_fields.items())
    EXPECT_EQ(fields.value(path, nlohmann::json()), value) << path;
  EXPECT_TRUE(
      std::ranges::is_permutation(handover->list_descriptors(), std::array{3, 4, 5, 6, 7, 8, 9}));
}

TEST(HandoverTest, UnknownFieldsAreIgnoredAndMissingOnesGetDefaults) {
  const Result<Handover> handover = decode_document({{"version", 1}, {"later_field", 5}});
  ASSERT_TRUE(handover);
  EXPECT_TRUE(handover->list_descriptors().empty());
}

TEST(HandoverTest, OtherVersionsAndTruncatedRecordsAreRefused) {
  EXPECT_EQ(decode_document({{"version", kHandoverVersion + 1}}).error().code,
            ErrorCode::kUnsupportedVersion);
  const std::vector<std::uint8_t> bytes = encode_handover({});
  for (std::size_t size_bytes = 0; size_bytes < bytes.size(); ++size_bytes)
    EXPECT_FALSE(decode_handover(std::span(bytes).first(size_bytes)));
}

}  // namespace
}  // namespace pagepool
