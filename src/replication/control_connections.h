#pragma once

#include <deque>
#include <map>

#include "replication/stream_context.h"

namespace pagepool {

// Each member sends on connections that it has opened, and gets only receipts on them.
class ControlConnections final : public ControlLink {
 public:
  explicit ControlConnections(StreamContext& context) : context_(context) {}

  void send_message(const MemberAddress& receiver, std::string_view payload) override;
  std::optional<ControlMessage> receive_message() override;

  void add_incoming(const MemberAddress& sender, PeerConnection connection);
  void run_step();

 private:
  struct Outgoing {
    std::optional<PeerConnection> connection;
    TimePoint deadline = TimePoint::max();  // For the next receipt.
    TimePoint retry_time;
    std::string last_error;
  };

  struct Incoming {
    PeerConnection connection;
    bool needs_receipt = false;
    TimePoint min_receipt_time{};
  };

  Status advance_outgoing(Outgoing& link);
  Status advance_incoming(const MemberAddress& sender, Incoming& link);

  StreamContext& context_;
  std::map<MemberAddress, Outgoing> outgoing_;
  std::map<MemberAddress, Incoming> incoming_;
  std::deque<ControlMessage> messages_;
};

}  // namespace pagepool
