#pragma once

#include <sys/socket.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace pagepool {

// Where the kernel stores the byte count of one transfer. In shared memory, the count survives a
// SIGKILL that arrives during the system call, which a return value does not.
struct TransferRecord {
  [[nodiscard]] std::uint32_t get_size_bytes() const { return message.msg_len; }
  void clear_size() { message.msg_len = 0; }

  mmsghdr message;
};

enum class TransferStatus : std::uint8_t { kTransferred, kWouldBlock, kEndOfStream, kFailed };

// Each makes one non-blocking call. The record's size changes only if the result is kTransferred.
[[nodiscard]] TransferStatus receive_bytes(int socket, std::span<char> buffer,
                                           TransferRecord& record);
[[nodiscard]] TransferStatus send_bytes(int socket, std::span<char> bytes, TransferRecord& record);

// Whether the socket can transfer nothing further in either direction. That is not so after the
// peer's half-close, from which TCP cannot tell a close until the peer has rejected a segment.
[[nodiscard]] bool is_socket_disconnected(int socket);
// Whether the peer has closed or half-closed the connection, even if input is unread.
[[nodiscard]] bool has_peer_ended_output(int socket);
// Whether a TCP peer has not acknowledged, or a Unix peer has not read, all bytes that were sent.
[[nodiscard]] bool has_unacknowledged_output(int socket);

// Makes the peer read the end of the stream, even while a duplicate of `socket` is open.
void shut_down_output(int socket);

}  // namespace pagepool
