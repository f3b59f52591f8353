#pragma once

#include <openssl/types.h>

#include <chrono>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace pagepool {

// The certificate authorities that a client trusts. Threads may share one.
using TlsContext = std::shared_ptr<SSL_CTX>;

// Takes the oldest error from this thread's OpenSSL error queue.
[[nodiscard]] std::string describe_tls_error();

// Trusts only the PEM certificates in `ca_file`, and requires TLS 1.3.
Result<TlsContext> load_tls_context(const std::string& ca_file);

// The ALPN list by which a group's member asks for one of the connections that clients cannot use.
inline constexpr std::string_view kMemberProtocolList = "\x0fpagepool-member";
Result<TlsContext> load_member_tls_context(const std::string& ca_file);

// Blocking I/O with deadlines on a non-blocking socket, in plain text or through TLS. A process
// that uses TLS must ignore SIGPIPE, because OpenSSL calls write(2).
class Stream {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  explicit Stream(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Performs the handshake, and verifies that the certificate is for `host`, a name or an address.
  Status start_tls(const TlsContext& context, const std::string& host, TimePoint deadline);

  Status send_bytes(std::string_view bytes, TimePoint deadline);

  // Returns the count of received bytes, at least 1. After kTimeout the stream is still usable.
  Result<std::size_t> receive_bytes(std::span<char> buffer, TimePoint deadline);

  // Both return 0 instead of waiting. After that, try_send() must get the same bytes again.
  Result<std::size_t> try_send(std::span<const std::byte> bytes);
  Result<std::size_t> try_receive(std::span<std::byte> buffer);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  // Not for a TLS stream.
  [[nodiscard]] FileDescriptor release_socket() &&;

 private:
  static constexpr TimePoint kNoWait = TimePoint::min();

  Result<std::size_t> send_prefix(std::string_view bytes, TimePoint deadline);
  // Repeats `operation`, an OpenSSL call if session_ is set and otherwise a system call that needs
  // the poll(2) `events`, until it returns a positive count. With kNoWait it may return 0.
  template <typename Operation>
  Result<std::size_t> complete_operation(short events, TimePoint deadline, Operation operation);
  Result<short> get_required_tls_events(int return_code) const;

  FileDescriptor socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> session_{nullptr, nullptr};
};

}  // namespace pagepool
