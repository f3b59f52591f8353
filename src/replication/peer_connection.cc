#include "replication/peer_connection.h"

#include <algorithm>

namespace pagepool {

void PeerConnection::queue_message(EncodedMessage message) {
  queued_bytes_ += message->size();
  output_.push_back(std::move(message));
}

Status PeerConnection::flush_output() {
  while (!output_.empty()) {
    PAGEPOOL_ASSIGN(const std::size_t size_bytes,
                    stream_->send_bytes(std::span(*output_.front()).subspan(sent_bytes_)));
    if (size_bytes == 0) break;
    sent_bytes_ += size_bytes;
    if (sent_bytes_ < output_.front()->size()) continue;
    queued_bytes_ -= std::exchange(sent_bytes_, 0);
    output_.pop_front();
  }
  return {};
}

Result<std::optional<PeerMessage>> PeerConnection::peek_message(std::size_t max_size_bytes) {
  // Little is read beyond the first message, because that part has to be moved later.
  constexpr std::size_t kReadAheadBytes = 64 * kKiB;
  while (true) {
    const std::span<std::byte> input = get_input();
    std::size_t required_bytes = sizeof(MessageHeader);
    if (input.size() >= required_bytes) {
      const auto header = load_record<MessageHeader>(input);
      if (header.size_bytes > max_size_bytes) {
        return make_error(ErrorCode::kProtocol, "a message has size_bytes={}; the limit is {}",
                          header.size_bytes, max_size_bytes);
      }
      required_bytes += header.size_bytes;
      if (input.size() >= required_bytes)
        return PeerMessage{header.type, input.subspan(sizeof(header), header.size_bytes)};
    }
    if (input_begin_ != 0) std::ranges::copy(input, input_.begin());
    input_end_ -= std::exchange(input_begin_, 0);
    const std::size_t end = required_bytes + kReadAheadBytes;
    input_.resize(std::max(input_.size(), end));
    PAGEPOOL_ASSIGN(const std::size_t size_bytes, stream_->receive_bytes(std::span(input_).subspan(
                                                      input_end_, end - input_end_)));
    if (size_bytes == 0) return std::nullopt;
    input_end_ += size_bytes;
  }
}

void PeerConnection::pop_message() {
  input_begin_ += sizeof(MessageHeader) + load_record<MessageHeader>(get_input()).size_bytes;
}

}  // namespace pagepool
