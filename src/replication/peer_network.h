#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "replication/data_path.h"

namespace pagepool {

// An authenticated, reliable byte stream to another member's replicator. No call blocks: each
// returns 0 if it can transfer nothing now, and fails once the connection has ended.
class PeerStream {
 public:
  virtual ~PeerStream() = default;

  // After 0, the next call must start with the same bytes.
  virtual Result<std::size_t> send_bytes(std::span<const std::byte> bytes) = 0;
  virtual Result<std::size_t> receive_bytes(std::span<std::byte> buffer) = 0;

  // Returns this member's password, once, if the other member has accepted only a different one.
  [[nodiscard]] virtual std::optional<std::string> take_rejected_password() { return {}; }
};

class PeerNetwork {
 public:
  virtual ~PeerNetwork() = default;

  // Call it at the start of each step.
  virtual void poll_events() = 0;
  // It is readable after an event that lets a stream or accept_stream() continue.
  [[nodiscard]] virtual int get_descriptor() const = 0;

  // Returns at once. A failure to connect is the stream's first result.
  [[nodiscard]] virtual std::unique_ptr<PeerStream> connect_stream(
      const MemberAddress& address) = 0;
  // Returns null if no connection is waiting.
  [[nodiscard]] virtual std::unique_ptr<PeerStream> accept_stream() = 0;

  // Later connections to `address` try `password` if that member rejects this member's own.
  virtual void set_member_password(const MemberAddress& /*address*/,
                                   std::string_view /*password*/) {}
};

}  // namespace pagepool
