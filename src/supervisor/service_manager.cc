#include "supervisor/service_manager.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <cstddef>
#include <cstdlib>
#include <cstring>

#include "base/log.h"
#include "platform/file_descriptor.h"

namespace pagepool {

void notify_service_manager(std::string_view state) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const socklen_t address_size_bytes =
      offsetof(sockaddr_un, sun_path) +
      std::string_view(path).copy(address.sun_path, sizeof(address.sun_path));
  if (path[0] == '@') address.sun_path[0] = '\0';  // The abstract namespace.
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // The manager's queue can be full while the host boots.
  const timeval timeout{.tv_sec = 5};
  if (!socket.is_valid() ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout)) != 0 ||
      TEMP_FAILURE_RETRY(::sendto(socket.get(), state.data(), state.size(), MSG_NOSIGNAL,
                                  reinterpret_cast<const sockaddr*>(&address),
                                  address_size_bytes)) < 0) {
    log_warning("cannot send {} to NOTIFY_SOCKET={}: {}", state, path, std::strerror(errno));
  }
}

}  // namespace pagepool
