#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "bench/load_context.h"

namespace pagepool::bench {

enum class LoadPurpose : std::uint8_t {
  kMeasurement,
  kPreparation,   // Latencies are not recorded.
  kVerification,  // The same, and an outdated page counts as lost.
};

// The requests in flight on one connection: encodes them, and checks and times their replies.
class RequestPipeline {
 public:
  RequestPipeline(const LoadContext& context, LoadPurpose purpose);

  // `page_buffer` is scratch space for one page.
  void encode_request(const PageRequest& request, char* page_buffer, std::string& output);

  // Processes the complete replies at the start of `input`, and returns their size in bytes.
  Result<std::size_t> consume_replies(std::string_view input, TimePoint now);

  [[nodiscard]] std::size_t get_pending_page_count() const { return pending_.size(); }

 private:
  struct PendingPage {
    Operation operation;
    std::uint32_t reply_page_count;  // The pages, from this one on, that the next reply covers.
    TimePoint due_time;
    PageLabel label;    // A read has no write_id.
    ReadTicket ticket;  // Of a read.
    std::optional<LatencyKind> latency_kind;
  };

  Status handle_reply(const ParsedReply& reply, TimePoint now);
  void check_page(const PendingPage& page, const ParsedReply& reply);
  void record_latency(LatencyKind kind, TimePoint due_time, TimePoint now);

  const LoadContext& context_;
  LoadPurpose purpose_;
  WireProtocol protocol_;
  std::deque<PendingPage> pending_;
  TimePoint stall_end_time_;
};

}  // namespace pagepool::bench
