#include "replication/volume_preallocation.h"

#include <string>
#include <string_view>
#include <utility>

#include "registry/channels.h"

namespace pagepool {

void PreallocationRequester::queue_request(PeerConnection& connection,
                                           const PreallocationRequest& request) {
  if (std::exchange(sent_number_, request.number) != request.number)
    connection.queue_message(PeerMessageType::kPreallocationRequest, request);
}

Status PreallocationRequester::handle_reply(PeerMessage message) {
  PAGEPOOL_ASSIGN(const auto reply, take_fixed_part<PreallocationReply>(message));
  answered_number_ = reply.number;
  result_ = {};
  if (message.payload.empty()) return {};
  result_ = Failure(Error{
      reply.is_disk_full != 0 ? ErrorCode::kResourceExhausted : ErrorCode::kIo,
      std::string(reinterpret_cast<const char*>(message.payload.data()), message.payload.size())});
  return {};
}

std::optional<Status> PreallocationRequester::get_result(std::uint64_t number) const {
  if (answered_number_ != number) return std::nullopt;
  return result_;
}

Status PreallocationResponder::handle_request(PeerMessage message) {
  PAGEPOOL_ASSIGN(unsubmitted_request_, take_fixed_part<PreallocationRequest>(message));
  release_space();
  return {};
}

void PreallocationResponder::release_space() {
  if (context_.shared.header->stream.needs_preallocation.exchange(false))
    context_.waker.wake_service(ServiceId::kCheckpointer);
}

void PreallocationResponder::run_step(PeerConnection& connection) {
  const Mailbox& mailbox = context_.shared.channels[kRepairChannelIndex].mailbox;
  if (is_control_request_pending(mailbox)) return;
  if (submitted_number_ != 0) {
    const ControlReply& reply = mailbox.reply;
    const std::string_view text = reply.code == ErrorCode::kOk ? "" : reply.text.get_text();
    connection.queue_message(
        PeerMessageType::kPreallocationReply,
        PreallocationReply{std::exchange(submitted_number_, 0),
                           reply.code == ErrorCode::kResourceExhausted ? 1U : 0U},
        std::as_bytes(std::span(text)));
  }
  if (unsubmitted_request_.number == 0) return;
  const PreallocationRequest request = std::exchange(unsubmitted_request_, {});
  context_.shared.header->stream.needs_preallocation.store(true);
  submit_control_request(context_.shared, context_.waker, kRepairChannelIndex,
                         ServiceId::kCheckpointer, /*tag=*/0,
                         VolumeRequest{.operation = VolumeOperation::kPreallocate,
                                       .volume_id = request.volume_id,
                                       .page_count = request.page_count,
                                       .state = VolumeState::kLive});
  submitted_number_ = request.number;
}

}  // namespace pagepool
