#pragma once

#include <optional>
#include <string>
#include <vector>

#include "platform/file_descriptor.h"
#include "protocol/reply_parser.h"
#include "simulation/workload.h"

namespace pagepool::simulation {

struct Reply {
  // Returns an error reply as the error that the library would report.
  [[nodiscard]] Status get_status() const;

  ReplyType type = ReplyType::kNull;
  std::string text;
  std::int64_t integer = 0;
  std::vector<Reply> elements;
};

// A client's side of a RESP connection. Only an outage may end it before its last reply.
class RespConnection {
 public:
  explicit RespConnection(const HistoryChecker& history);

  void queue_command(const std::vector<std::string>& arguments);
  // Shuts the sending side down once the queued commands are sent.
  void end_output() { is_ending_output_ = true; }

  // Sends and receives until a reply is complete. Returns nothing at `deadline`. If an outage has
  // ended the connection, the calling process exits.
  std::optional<Reply> wait_for_reply(TimePoint deadline);

  Reply execute_command(const std::vector<std::string>& arguments);

 private:
  void send_output();
  void receive_input();
  void handle_disconnection() const;

  const HistoryChecker& history_;
  std::uint64_t initial_outage_count_ = history_.get_outage_count();
  FileDescriptor socket_;
  std::string input_;
  std::string output_;
  bool is_ending_output_ = false;
};

}  // namespace pagepool::simulation
