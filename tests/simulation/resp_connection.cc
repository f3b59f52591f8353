#include "simulation/resp_connection.h"

#include <sys/socket.h>

#include <cerrno>

#include "platform/socket.h"
#include "protocol/encoder.h"
#include "simulation/descriptors.h"

namespace pagepool::simulation {
namespace {

// Removes a whole reply from the start of `input`. NOLINTNEXTLINE(misc-no-recursion)
std::optional<Reply> take_reply(std::string_view& input) {
  const ParsedReply parsed = parse_reply(input);
  if (parsed.status == ParseStatus::kIncomplete) return std::nullopt;
  SIMULATION_REQUIRE(parsed.is_complete(), "a reply is not valid RESP: {}", parsed.error);
  input.remove_prefix(parsed.size_bytes);
  Reply reply{parsed.type, std::string(parsed.text), parsed.integer};
  while (reply.type == ReplyType::kArray && std::ssize(reply.elements) < reply.integer) {
    std::optional<Reply> element = take_reply(input);
    if (!element) return std::nullopt;
    reply.elements.push_back(std::move(*element));
  }
  return reply;
}

}  // namespace

Status Reply::get_status() const {
  if (type != ReplyType::kError) return {};
  using enum ErrorCode;
  for (const auto& [phrase, code] : {std::pair{"CONFLICT", kConflict},
                                     {"CORRUPT", kCorruption},
                                     {"IOERR", kIo},
                                     {"READONLY", kReadOnly},
                                     {"UNKNOWN", kOutcomeUnknown},
                                     {"unknown volume", kNotFound},
                                     {"does not exist", kNotFound},
                                     {"past the end", kOutOfRange}}) {
    if (text.find(phrase) != std::string::npos) return Failure(Error{code, text});
  }
  return Failure(Error{kInvalidArgument, text});
}

RespConnection::RespConnection(const HistoryChecker& history) : history_(history) {
  Result<FileDescriptor> socket = connect_to_address({.path = kClientSocketPath}, Duration::max());
  if (!socket) handle_disconnection();
  socket_ = std::move(*socket);
}

void RespConnection::queue_command(const std::vector<std::string>& arguments) {
  append_request(output_, std::vector<std::string_view>(arguments.begin(), arguments.end()));
}

std::optional<Reply> RespConnection::wait_for_reply(TimePoint deadline) {
  while (true) {
    send_output();
    std::string_view unparsed_input = input_;
    if (std::optional<Reply> reply = take_reply(unparsed_input)) {
      input_.erase(0, input_.size() - unparsed_input.size());
      return reply;
    }
    pollfd request{socket_.get(), static_cast<short>(POLLIN | (output_.empty() ? 0 : POLLOUT))};
    if (poll_descriptors({&request, 1}, deadline - get_time()) == 0) return std::nullopt;
    if ((request.revents & ~POLLOUT) != 0) receive_input();
  }
}

Reply RespConnection::execute_command(const std::vector<std::string>& arguments) {
  queue_command(arguments);
  return wait_for_reply(TimePoint::max()).value();
}

// receive_input() reports the end of the connection, after the replies that were sent before it.
void RespConnection::send_output() {
  if (!output_.empty()) {
    Scheduler& scheduler = get_scheduler();
    const std::size_t size_bytes =
        scheduler.draw_boolean(0.1) ? 1 + scheduler.draw_integer(output_.size()) : output_.size();
    const ssize_t sent_bytes = ::send(socket_.get(), output_.data(), size_bytes, 0);
    if (sent_bytes >= 0) {
      output_.erase(0, sent_bytes);
    } else if (errno != EAGAIN) {
      output_.clear();
    }
  }
  if (output_.empty() && std::exchange(is_ending_output_, false))
    ::shutdown(socket_.get(), SHUT_WR);
}

void RespConnection::receive_input() {
  std::array<char, 16 * kKiB> buffer;
  const ssize_t size_bytes = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
  if (size_bytes <= 0) handle_disconnection();
  input_.append(buffer.data(), size_bytes);
}

void RespConnection::handle_disconnection() const {
  SIMULATION_REQUIRE(
      history_.is_in_outage() || history_.get_outage_count() != initial_outage_count_,
      "P4: the server closed a connection");
  get_scheduler().kill_process(get_scheduler().get_current_process());
}

}  // namespace pagepool::simulation
