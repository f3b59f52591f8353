#include "server/commands/late_write.h"

#include <algorithm>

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

}  // namespace

Status check_late_write(const Request& request) {
  CommandEnvironment& environment = request.environment;
  const ConnectionRecord& record = request.get_record();
  bool has_input_ended = false;
  for (const PageWrite& page : environment.page_writes) {
    if (page.expected_version != kAnyVersion) continue;
    const Lsn version = PageTable(environment.shared).load_lsn(page.key);
    if (version == kUnwrittenLsn || version < record.idle_lsn.load()) continue;
    has_input_ended = has_input_ended || (!is_direct_unix_connection(record.origin.load()) &&
                                          has_peer_ended_output(request.context.socket));
    if (!has_input_ended) return {};
    if (may_be_own_version(request.get_channel(), environment.shared.get_config(), version))
      continue;
    return make_error(
        ErrorCode::kConflict,
        "cannot write {}: the page has version {}, which another connection wrote after this one's "
        "last reply, and this one has ended its output; nothing was written",
        describe_page(environment.volumes, page.key), version);
  }
  return {};
}

}  // namespace pagepool
