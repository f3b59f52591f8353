#include "platform/socket_transfer.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

namespace pagepool {
namespace {

TransferStatus get_transfer_status(long message_count, const TransferRecord& record) {
  if (message_count < 0) {
    return errno == EAGAIN ? TransferStatus::kWouldBlock : TransferStatus::kFailed;
  }
  return record.get_size_bytes() == 0 ? TransferStatus::kEndOfStream : TransferStatus::kTransferred;
}

}  // namespace

// The C library's wrappers are cancellation points, which costs two atomic operations per call.
TransferStatus receive_bytes(int socket, std::span<char> buffer, TransferRecord& record) {
  iovec vector{.iov_base = buffer.data(), .iov_len = buffer.size()};
  record.message.msg_hdr = {.msg_iov = &vector, .msg_iovlen = 1};
  return get_transfer_status(
      ::syscall(SYS_recvmmsg, socket, &record.message, 1, MSG_DONTWAIT, nullptr), record);
}

TransferStatus send_bytes(int socket, std::span<char> bytes, TransferRecord& record) {
  iovec vector{.iov_base = bytes.data(), .iov_len = bytes.size()};
  record.message.msg_hdr = {.msg_iov = &vector, .msg_iovlen = 1};
  return get_transfer_status(
      ::syscall(SYS_sendmmsg, socket, &record.message, 1, MSG_DONTWAIT | MSG_NOSIGNAL), record);
}

bool is_socket_disconnected(int socket) {
  pollfd request{.fd = socket};  // POLLHUP and POLLERR are always reported.
  return ::poll(&request, 1, /*timeout=*/0) == 1;
}

bool has_peer_ended_output(int socket) {
  pollfd request{.fd = socket, .events = POLLRDHUP};
  return ::poll(&request, 1, /*timeout=*/0) == 1;
}

bool has_unacknowledged_output(int socket) {
  int size_bytes = 0;
  return ::ioctl(socket, SIOCOUTQ, &size_bytes) == 0 && size_bytes != 0;
}

void shut_down_output(int socket) { ::shutdown(socket, SHUT_WR); }

}  // namespace pagepool
