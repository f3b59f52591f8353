#pragma once

#include "base/check.h"
#include "base/failpoint.h"
#include "registry/channels.h"
#include "server/commands/commands.h"

namespace pagepool {

// Runs a command that `service` executes. Unless this worker or a predecessor has done so, it
// submits the result of `parse_arguments()`. The service's answer goes to `write_reply(reply)`.
template <typename ArgumentParser, typename ReplyWriter>
CommandResult run_control_request(Request& request, ServiceId service,
                                  const ArgumentParser& parse_arguments,
                                  const ReplyWriter& write_reply) {
  const Mailbox& mailbox = request.get_channel().mailbox;
  ConnectionState& state = request.state;
  if (mailbox.submitted_count.load() == state.consumed_control_count) {
    PAGEPOOL_ASSIGN(const auto control_request, parse_arguments());
    PAGEPOOL_TRY(request.check_connection());
    submit_control_request(request.environment.shared, request.environment.waker,
                           request.channel_index, service, state.request_sequence, control_request);
    PAGEPOOL_FAILPOINT("worker.after_control_submit");
  }
  if (is_control_request_pending(mailbox)) return CommandStatus::kWaitingForChannel;
  const std::uint64_t tag = mailbox.tags[state.consumed_control_count++ % 2];
  PAGEPOOL_CHECK(tag == state.request_sequence, "control tag={}, request_sequence={}", tag,
                 state.request_sequence);
  return write_reply(mailbox.reply);
}

}  // namespace pagepool
