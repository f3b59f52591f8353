#include "server/commands/late_write.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "platform/socket_owner.h"
#include "platform/socket_transfer.h"
#include "pool/page_table.h"
#include "pool/recent_writes.h"
#include "server/commands/commands.h"

namespace pagepool {
namespace {

constexpr Duration kMinRetransmissionTimeout = std::chrono::milliseconds(200);

bool has_volume_changed(const Request& request) {
  return request.environment.shared.header->volume_operation.record_end_lsn.load() >
         request.get_record().idle_lsn.load();
}

// Whether `page` is unconditional, and may replace another connection's change since idle_lsn.
bool is_contended_write(const Request& request, const PageWrite& page) {
  if (page.expected_version != kAnyVersion) return false;
  const SharedState& shared = request.environment.shared;
  const Lsn version = PageTable(shared).load_lsn(page.key);
  if (version == kUnwrittenLsn || version < request.get_record().idle_lsn.load()) {
    return has_volume_changed(request);
  }
  const auto write = RecentWrites(shared).find_write(version);
  return !write || write->channel_index != request.channel_index;
}

// Whether a retry may be missing from RecentWrites, because of its age or a restart. A pipeline
// that has been writing since idle_lsn is not late, however old that is. A request with a probe has
// been checked before the restart.
bool has_unrecorded_writes(const Request& request) {
  const SharedState& shared = request.environment.shared;
  const Lsn idle_lsn = request.get_record().idle_lsn.load();
  if (request.state.sent_reply_type != 0 || request.context.late_request.written_lsn >= idle_lsn)
    return false;
  Channel& channel = request.get_channel();
  const std::uint64_t write_count = channel.completed_count.load();
  if (write_count != 0) {
    const WriteResult& result = channel.get_write(write_count - 1).result;
    if (result.code == ErrorCode::kOk && result.lsn >= idle_lsn) return false;
  }
  const LogState& log = shared.header->log;
  return idle_lsn < log.recovered_lsn ||
         idle_lsn + RecentWrites(shared).get_block_count() < log.published_lsn.load();
}

// Whether another connection has written the same bytes to one of the pages since idle_lsn, and
// the page has changed again. That is what the retry of a request and a newer write leave.
// Returns nothing if the write changes no contended page, so that no search was needed.
std::optional<bool> search_superseded_duplicate(const Request& request, bool has_input_ended) {
  const SharedState& shared = request.environment.shared;
  std::vector<std::uint64_t> hashes;
  Lsn last_version = 0;
  for (const PageWrite& page : request.environment.page_writes) {
    if (!is_contended_write(request, page)) continue;
    const std::uint32_t checksum =
        compute_page_checksum({page.data, shared.get_config().page_size_bytes});
    const PageVersion current = PageTable(shared).load_version(page.key);
    const bool is_written = current.lsn != kUnwrittenLsn;
    if (is_written && current.checksum == checksum) continue;
    if (has_input_ended && is_written && current.lsn >= request.get_record().idle_lsn.load() &&
        has_unrecorded_writes(request)) {
      return true;
    }
    hashes.push_back(RecentWrites::compute_hash(page.key, checksum));
    last_version =
        std::max(last_version, is_written ? current.lsn : shared.header->log.published_lsn.load());
  }
  if (hashes.empty()) return std::nullopt;
  std::ranges::sort(hashes);
  return RecentWrites(shared).has_write(request.get_record().idle_lsn.load(), last_version, hashes,
                                        request.channel_index);
}

// A retransmitted request is at least TCP's minimum timeout late, and its FIN follows only after it
// is acknowledged. Returns when that would have arrived, or 0 if the request cannot be late.
TimePoint request_pending_close(int socket, bool is_duplicate) {
  using std::chrono::microseconds, std::chrono::milliseconds;
  constexpr Duration kMinWait = milliseconds(5);
  constexpr Duration kMaxWait = milliseconds(100);
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0 ||
      milliseconds(info.tcpi_last_data_sent) < kMinRetransmissionTimeout) {
    return {};
  }
  const int is_enabled = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
  // The peer of a duplicate may be a proxy, beyond which the round trip time is unknown.
  if (is_duplicate) return get_time() + kMaxWait;
  return get_time() + std::min(kMinWait + 2 * microseconds(info.tcpi_rtt), kMaxWait);
}

// Whether a transaction can end with null or CONFLICT, which could not follow a probe.
bool may_reply_with_other_type(const Request& request) {
  const auto is_conditional = [](const PageWrite& page) {
    return page.expected_version != kAnyVersion;
  };
  return (request.state.uses_resp3 && request.state.transaction.watched_page_count != 0) ||
         std::ranges::any_of(request.environment.page_writes, is_conditional);
}

// The first byte of a reply rules out an error, so a write must first pass a dry run.
Status request_own_probe(const Request& request, char reply_type, bool writes_pages) {
  LateRequestState& late = request.context.late_request;
  if (writes_pages && may_reply_with_other_type(request)) {
    return make_error(ErrorCode::kConflict,
                      "this connection has ended its output, and since its last reply another one "
                      "has changed a page that the transaction writes; nothing was written");
  }
  late.is_dry_run = writes_pages && !late.has_passed_dry_run;
  if (!late.is_dry_run) late.probe_byte = reply_type;
  return {};
}

// Returns true once the peer's socket is known to be open.
Result<bool> confirm_open_peer(const Request& request, char reply_type, bool writes_pages) {
  ConnectionContext& context = request.context;
  LateRequestState& late = context.late_request;
  const ConnectionState& state = request.state;
  const bool is_probed = state.sent_reply_type != 0 || late.is_last_byte_sent;
  if (!is_probed && request.get_record().origin.load().is_tcp() &&
      is_local_peer_receiving(context.socket)) {
    return true;
  }
  if (reply_type == 0) return false;
  const bool is_acknowledged = !has_unacknowledged_output(context.socket);
  context.is_known_connected = false;
  PAGEPOOL_TRY(request.check_connection());
  // The tls_proxy reads a single byte only after its client has acknowledged it.
  if (const std::uint32_t unsent_bytes = state.output_end - state.output_begin; unsent_bytes != 0) {
    late.withholds_last_byte = unsent_bytes > 1 || !is_acknowledged;
    late.is_last_byte_sent = !late.withholds_last_byte;
    return false;
  }
  if (is_acknowledged && !is_probed)
    PAGEPOOL_TRY(request_own_probe(request, reply_type, writes_pages));
  return is_acknowledged && is_probed;
}

Result<bool> check_contended_request(const Request& request, char reply_type, bool writes_pages) {
  LateRequestState& late = request.context.late_request;
  const ConnectionRecord& record = request.get_record();
  if (const auto origin = record.origin.load(); !origin.is_tcp() && !origin.is_tls()) return true;
  const TimePoint now = get_time();
  const bool has_input_ended = has_peer_ended_output(request.context.socket);
  const bool is_search_due = writes_pages && (has_input_ended || now >= late.next_search_time);
  const auto search_result =
      is_search_due ? search_superseded_duplicate(request, has_input_ended) : std::nullopt;
  const bool is_duplicate = search_result.value_or(false);
  if (has_input_ended && is_duplicate) {  // A proxy can forward a close as a half-close.
    return make_error(
        ErrorCode::kConflict,
        "this connection has ended its output, and since its last reply another one "
        "may have written the same page contents, which were then replaced, so this may "
        "be the first copy of a retried write; nothing was written");
  }
  if (!has_input_ended) {
    const Lsn idle_lsn = record.idle_lsn.load();
    if (std::exchange(late.awaited_idle_lsn, idle_lsn) != idle_lsn) {
      late.close_deadline = request_pending_close(request.context.socket, is_duplicate);
    }
    late.is_waiting = now < late.close_deadline;
  }
  // If the pages have these bytes already, the write that follows a retry may be in flight.
  const bool may_be_retried = is_duplicate || (is_search_due && !search_result.has_value() &&
                                               late.close_deadline != TimePoint());
  const bool needs_confirmation =
      (reply_type != 0 && (request.state.sent_reply_type != 0 || late.is_probing)) ||
      (has_input_ended ? !late.is_half_close_confirmed
                       : may_be_retried && !may_reply_with_other_type(request));
  if (!late.is_waiting && needs_confirmation) {
    PAGEPOOL_ASSIGN(const bool is_open, confirm_open_peer(request, reply_type, writes_pages));
    if (reply_type != 0) late.is_probing = !is_open;
    if (late.is_dry_run) return true;
    late.is_waiting = !is_open;
    late.is_half_close_confirmed = is_open && has_input_ended;
    if (late.is_half_close_confirmed) request.get_channel().may_be_abandoned.store(false);
  }
  if (late.is_waiting) return false;
  late.close_deadline = {};
  if (search_result.has_value()) late.next_search_time = now + kMinRetransmissionTimeout;
  return true;
}

}  // namespace

Result<bool> check_late_write(const Request& request, char reply_type) {
  request.context.late_request.is_waiting = request.context.late_request.is_dry_run = false;
  // A write of the previous start may have followed the connection's last reply.
  if (request.get_record().idle_lsn.load() < request.environment.shared.header->log.recovered_lsn &&
      std::ranges::any_of(request.environment.page_writes, [&](const PageWrite& page) {
        return request.environment.reader.awaits_version(page.key);
      })) {
    request.context.late_request.is_waiting = true;
    return false;
  }
  const auto is_contended = [&](const PageWrite& page) {
    return is_contended_write(request, page);
  };
  if (std::ranges::none_of(request.environment.page_writes, is_contended)) return true;
  // Such a write fails in any case, because only version 0 recurs.
  const auto has_outdated_condition = [&](const PageWrite& page) {
    return page.expected_version != kUnwrittenLsn &&
           page.expected_version < PageTable(request.environment.shared).load_lsn(page.key);
  };
  if (std::ranges::any_of(request.environment.page_writes, has_outdated_condition)) return true;
  return check_contended_request(request, reply_type, /*writes_pages=*/true);
}

LateWriteGuard make_late_write_guard(const Request& request) {
  // It doubles with each rejection, so that a slow worker's write still succeeds.
  constexpr Duration kSubmissionTimeout = std::chrono::milliseconds(5);
  const LateRequestState& late = request.context.late_request;
  return {late.checked_lsn,
          late.check_time + kSubmissionTimeout * (1 << std::min(late.rejection_count, 16U)),
          late.is_dry_run};
}

void record_rejected_write(const Request& request, const LateWriteGuard& guard) {
  LateRequestState& late = request.context.late_request;
  ++late.rejection_count;
  late.has_passed_dry_run |= guard.is_dry_run;
  late.next_search_time = {};
  late.is_last_byte_sent = false;
}

Result<bool> check_late_volume_command(const Request& request) {
  request.context.late_request.is_waiting = request.context.late_request.is_dry_run = false;
  if (!has_volume_changed(request)) return true;
  return check_contended_request(request, '+', /*writes_pages=*/false);
}

CommandStatus apply_reply_probe(Request& request, CommandStatus status,
                                std::uint32_t reply_offset) {
  ConnectionState& state = request.state;
  LateRequestState& late = request.context.late_request;
  if (status == CommandStatus::kComplete) {
    late.rejection_count = 0;
    late.withholds_last_byte = late.is_last_byte_sent = false;
    late.is_probing = late.has_passed_dry_run = false;
  }
  const char probe_byte = std::exchange(late.probe_byte, 0);
  // With another status, the request has failed before its probe.
  if (probe_byte != 0 && status == CommandStatus::kPolling) {
    state.sent_reply_type = probe_byte;
    request.write_encoded({&probe_byte, 1});
    return status;
  }
  if (state.sent_reply_type == 0 || state.output_end == reply_offset) return status;
  char* const reply = request.output_buffer + reply_offset;
  if (*reply == std::exchange(state.sent_reply_type, 0)) {
    request.set_output_end(std::copy(reply + 1, request.get_output_end(), reply));
    return status;
  }
  request.discard_output(reply_offset);
  state.is_closing = true;
  return CommandStatus::kComplete;
}

}  // namespace pagepool
