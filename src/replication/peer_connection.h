#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "replication/peer_network.h"
#include "replication/peer_protocol.h"

namespace pagepool {

// Messages on a PeerStream. No call blocks. After an error it can only be destroyed.
class PeerConnection {
 public:
  explicit PeerConnection(std::unique_ptr<PeerStream> stream) : stream_(std::move(stream)) {}

  void queue_message(EncodedMessage message);
  template <DiskRecord T>
  void queue_message(PeerMessageType type, const T& fixed_part,
                     std::span<const std::byte> array = {}) {
    queue_message(encode_message(type, get_record_bytes(fixed_part), array));
  }
  // Sends as much as the stream accepts.
  Status flush_output();
  [[nodiscard]] std::size_t count_unsent_bytes() const { return queued_bytes_ - sent_bytes_; }

  // Returns the first message, once it is complete. It stays valid until pop_message().
  Result<std::optional<PeerMessage>> peek_message(
      std::size_t max_size_bytes = kMaxPeerMessageBytes);
  void pop_message();

  // See PeerStream.
  [[nodiscard]] std::optional<std::string> take_rejected_password() {
    return stream_->take_rejected_password();
  }

 private:
  [[nodiscard]] std::span<std::byte> get_input() {
    return std::span(input_).subspan(input_begin_, input_end_ - input_begin_);
  }

  std::unique_ptr<PeerStream> stream_;
  std::deque<EncodedMessage> output_;
  std::size_t queued_bytes_ = 0;
  std::size_t sent_bytes_ = 0;  // Of the first message.
  std::vector<std::byte> input_;
  std::size_t input_begin_ = 0;
  std::size_t input_end_ = 0;
};

}  // namespace pagepool
