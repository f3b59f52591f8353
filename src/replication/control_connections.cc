#include "replication/control_connections.h"

#include "base/log.h"

namespace pagepool {
namespace {

// After a partition, a new connection works sooner than TCP retransmits on the old one.
constexpr Duration kReceiptTimeout = std::chrono::milliseconds(1200);
constexpr Duration kControlRetryDelay = std::chrono::milliseconds(10);

}  // namespace

void ControlConnections::send_message(const MemberAddress& receiver, std::string_view payload) {
  Outgoing& link = outgoing_[receiver];
  if (!link.connection) {
    if (context_.now < link.retry_time) return;
    link.connection = context_.connect_to_member(receiver, /*term=*/0);
    link.retry_time = context_.now + kControlRetryDelay;
  }
  link.deadline = std::min(link.deadline, context_.now + kReceiptTimeout);
  link.connection->queue_message(
      encode_message(PeerMessageType::kControl, std::as_bytes(std::span(payload))));
  if (!link.connection->flush_output()) context_.limit_sleep(Duration::zero());
}

std::optional<ControlMessage> ControlConnections::receive_message() {
  if (messages_.empty()) return std::nullopt;
  ControlMessage message = std::move(messages_.front());
  messages_.pop_front();
  return message;
}

void ControlConnections::add_incoming(const MemberAddress& sender, PeerConnection connection) {
  incoming_.insert_or_assign(sender, Incoming{std::move(connection)});
}

void ControlConnections::run_step() {
  context_.silent_members.clear();
  for (auto& [address, link] : outgoing_) {
    const Status status = link.connection ? advance_outgoing(link) : Status();
    if (status) continue;
    if (std::exchange(link.last_error, status.error().message) != status.error().message)
      log_warning("cannot reach member {}: {}", address, link.last_error);
    if (status.error().code == ErrorCode::kTimeout) context_.silent_members.push_back(address);
    link.connection.reset();
    link.deadline = TimePoint::max();
  }
  for (auto link = incoming_.begin(); link != incoming_.end();)
    link = advance_incoming(link->first, link->second) ? std::next(link) : incoming_.erase(link);
}

Status ControlConnections::advance_outgoing(Outgoing& link) {
  if (const std::optional<std::string> password = link.connection->take_rejected_password()) {
    link.connection->queue_message(
        encode_message(PeerMessageType::kPassword, std::as_bytes(std::span(*password))));
  }
  PAGEPOOL_TRY(link.connection->flush_output());
  PAGEPOOL_TRY(
      context_.dispatch_messages(*link.connection, [&](PeerMessage message) -> Result<bool> {
        if (message.type != PeerMessageType::kControlReceipt) return make_message_error(message);
        link.deadline = TimePoint::max();
        link.last_error.clear();
        return true;
      }));
  if (context_.now < link.deadline) return {};
  return make_error(ErrorCode::kTimeout, "no answer within {}", format_duration(kReceiptTimeout));
}

Status ControlConnections::advance_incoming(const MemberAddress& sender, Incoming& link) {
  PeerConnection& connection = link.connection;
  const std::size_t old_count = messages_.size();
  PAGEPOOL_TRY(context_.dispatch_messages(connection, [&](PeerMessage message) -> Result<bool> {
    const std::string_view text(reinterpret_cast<const char*>(message.payload.data()),
                                message.payload.size());
    if (text.size() > kMaxControlMessageBytes) return make_message_error(message);
    if (message.type == PeerMessageType::kControl) {
      messages_.push_back({sender, std::string(text)});
    } else if (message.type == PeerMessageType::kPassword) {
      context_.network.set_member_password(sender, text);
    } else {
      return make_message_error(message);
    }
    return true;
  }));
  link.needs_receipt |= messages_.size() != old_count;
  if (link.needs_receipt && context_.now >= link.min_receipt_time &&
      connection.count_unsent_bytes() == 0) {
    connection.queue_message(encode_message(PeerMessageType::kControlReceipt));
    link.needs_receipt = false;
    if (context_.log.has_majority_commits())
      link.min_receipt_time = context_.now + kReceiptTimeout / 2;
  }
  return connection.flush_output();
}

}  // namespace pagepool
