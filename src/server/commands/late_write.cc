#include "server/commands/late_write.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <utility>

#include "platform/socket_transfer.h"
#include "pool/page_table.h"
#include "server/commands/arguments.h"
#include "server/commands/commands.h"

namespace pagepool {
namespace {

// The tls_proxy's connections are Unix sockets too, but start without access.
bool is_direct_unix_connection(const ConnectionOrigin& origin) {
  return origin.access_level == AccessLevel::kFull && origin.peer.get_text().starts_with("pid:");
}

// Also true if `version` is older than all results that the channel keeps. While writes are
// incomplete it returns false, and the pipeline's next write is checked again after them.
bool may_be_own_version(const Channel& channel, const InstanceConfig& config, Lsn version) {
  if (channel.completed_count.load() != channel.submitted_count.load()) return false;
  bool has_older_write = channel.submitted_count.load() < channel.writes.size();
  for (const WriteRequest& write : channel.writes) {
    if (write.page_count == 0 || write.result.code != ErrorCode::kOk || write.result.lsn > version)
      continue;
    if (version - write.result.lsn < Lsn{write.page_count} * config.get_blocks_per_page())
      return true;
    has_older_write = true;
  }
  return !has_older_write;
}

// A retransmitted request is at least TCP's minimum timeout late, and its FIN follows only after it
// is acknowledged. Returns when that would have arrived, or nothing if the request cannot be late.
std::optional<TimePoint> request_pending_close(int socket) {
  using std::chrono::microseconds, std::chrono::milliseconds;
  constexpr std::uint32_t kMinRetransmissionTimeoutMs = 200;
  constexpr Duration kMinWait = milliseconds(5);
  constexpr Duration kMaxWait = milliseconds(100);
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0 ||
      info.tcpi_last_data_sent < kMinRetransmissionTimeoutMs) {
    return std::nullopt;
  }
  const int is_enabled = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
  return get_time() + std::min(kMinWait + 2 * microseconds(info.tcpi_rtt), kMaxWait);
}

}  // namespace

Result<bool> check_late_write(const Request& request) {
  CommandEnvironment& environment = request.environment;
  ConnectionContext& context = request.context;
  const ConnectionRecord& record = request.get_record();
  const Lsn idle_lsn = record.idle_lsn.load();
  std::optional<TimePoint> deadline = std::exchange(context.close_deadline, std::nullopt);
  bool has_input_ended = false;
  for (const PageWrite& page : environment.page_writes) {
    if (page.expected_version != kAnyVersion) continue;
    const Lsn version = PageTable(environment.shared).load_lsn(page.key);
    if (version == kUnwrittenLsn || version < idle_lsn) continue;
    if (!has_input_ended) {
      if (is_direct_unix_connection(record.origin.load())) return true;
      if (std::exchange(context.awaited_idle_lsn, idle_lsn) != idle_lsn) {
        deadline = request_pending_close(context.socket);
      }
      if (deadline && get_time() >= *deadline) deadline.reset();
      has_input_ended = has_peer_ended_output(context.socket);
      if (!has_input_ended) {
        context.close_deadline = deadline;
        return !deadline;
      }
    }
    if (may_be_own_version(request.get_channel(), environment.shared.get_config(), version))
      continue;
    return make_error(
        ErrorCode::kConflict,
        "cannot write {}: the page has version {}, which another connection wrote after this one's "
        "last reply, and this one has ended its output; nothing was written",
        describe_page(environment.volumes, page.key), version);
  }
  return true;
}

}  // namespace pagepool
