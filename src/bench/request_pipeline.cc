#include "bench/request_pipeline.h"

namespace pagepool::bench {

RequestPipeline::RequestPipeline(const LoadContext& context, LoadPurpose purpose)
    : context_(context),
      purpose_(purpose),
      protocol_(context.server_kind, context.checker.get_data_set().volume_name.get_text()) {}

void RequestPipeline::encode_request(const PageRequest& request, char* page_buffer,
                                     std::string& output) {
  PageChecker& checker = context_.checker;
  const std::uint32_t reply_page_count = protocol_.append_header(output, request);
  for (std::uint32_t offset = 0; offset < request.page_count; ++offset) {
    const std::uint32_t page_number = request.first_page_number + offset;
    PendingPage page{
        request.operation, offset == 0 ? reply_page_count : 1, request.due_time, {page_number}};
    if (request.operation == Operation::kWrite) {
      page.label = checker.begin_write(page_number, page_buffer);
    } else {
      page.ticket = checker.get_record().begin_read(page_number);
    }
    if (!request.is_bulk) {
      constexpr std::array kKinds = {LatencyKind::kRead, LatencyKind::kWrite, LatencyKind::kScan};
      page.latency_kind = kKinds[static_cast<std::size_t>(request.operation)];
    } else if (offset + 1 == request.page_count) {
      page.latency_kind = LatencyKind::kBulk;
    }
    pending_.push_back(page);
    protocol_.append_page(output, request.operation, page_number,
                          {page_buffer, checker.get_data_set().page_size_bytes});
  }
}

Result<std::size_t> RequestPipeline::consume_replies(std::string_view input, TimePoint now) {
  for (std::size_t offset = 0;;) {
    const ParsedReply reply = protocol_.parse_input(input.substr(offset));
    if (reply.status == ParseStatus::kIncomplete) return offset;
    if (!reply.is_complete()) return make_error(ErrorCode::kProtocol, "{}", reply.error);
    PAGEPOOL_TRY(handle_reply(reply, now));
    offset += reply.size_bytes;
  }
}

Status RequestPipeline::handle_reply(const ParsedReply& reply, TimePoint now) {
  if (pending_.empty())
    return make_error(ErrorCode::kProtocol, "a reply arrived without a request");
  PendingPage& first_page = pending_.front();
  const bool is_write = first_page.operation == Operation::kWrite;
  if (!is_write && reply.type == ReplyType::kArray &&
      reply.integer == first_page.reply_page_count) {
    first_page.reply_page_count = 1;  // Each element is the reply for one page.
    return {};
  }
  if (reply.type == ReplyType::kError) {
    if (context_.primary != nullptr &&
        (reply.text.starts_with("READONLY") || reply.text.starts_with("UNKNOWN")))
      return make_error(ErrorCode::kUnavailable, "{}", reply.text);
    context_.state.report_failure(fmt::format("{} of page {}: {}", is_write ? "write" : "read",
                                              first_page.label.page_number, reply.text));
    pending_.erase(pending_.begin(), pending_.begin() + first_page.reply_page_count);
    return {};
  }
  const bool is_page = reply.type == ReplyType::kBulkString || reply.type == ReplyType::kNull;
  const bool is_ok = reply.type == ReplyType::kSimpleString && reply.text == "OK";
  if (is_write ? !is_ok : !is_page || first_page.reply_page_count != 1) {
    return make_error(ErrorCode::kProtocol, "the reply to a {} of page {} has the wrong type",
                      is_write ? "write" : "read", first_page.label.page_number);
  }
  for (std::uint32_t count = first_page.reply_page_count; count > 0; --count) {
    const PendingPage& page = pending_.front();
    if (is_write) {
      context_.checker.get_record().complete_write(page.label);
      if (context_.primary != nullptr) context_.state.set_last_write_time(now);
    } else {
      check_page(page, reply);
    }
    if (purpose_ == LoadPurpose::kMeasurement && page.latency_kind) {
      record_latency(*page.latency_kind, page.due_time, now);
    }
    pending_.pop_front();
  }
  return {};
}

void RequestPipeline::check_page(const PendingPage& page, const ParsedReply& reply) {
  std::optional<Violation> violation = context_.checker.check_read(
      page.label.page_number, page.ticket,
      reply.type == ReplyType::kNull ? std::nullopt : std::optional(reply.text));
  if (purpose_ == LoadPurpose::kVerification) {
    context_.state.add_count(Counter::kVerifiedPages);
    if (violation && violation->kind == ViolationKind::kStale)
      violation->kind = ViolationKind::kLost;
  }
  if (violation) context_.state.report_violation(*violation);
}

void RequestPipeline::record_latency(LatencyKind kind, TimePoint due_time, TimePoint now) {
  const Duration latency = now - due_time;
  if (due_time >= stall_end_time_ &&
      latency > context_.options.stalled_threshold.value_or(Duration::max())) {
    stall_end_time_ = now;
    context_.state.add_count(Counter::kStalledConnections);
  }
  const bool is_stalled = due_time < stall_end_time_;
  context_.state.record_latency(is_stalled ? LatencyKind::kStalled : kind, latency);
}

}  // namespace pagepool::bench
