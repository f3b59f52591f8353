#include "wal/commit_rule.h"

#include <algorithm>

#include "wal/batch_record.h"

namespace pagepool {

Lsn CommitRule::get_committed_lsn(Lsn durable_lsn) const {
  if (!awaits_members()) return durable_lsn;
  const std::uint64_t released_count = stream_.released_batch_count.load();
  return std::min(durable_lsn, released_count > log_.published_batch_count.load()
                                   ? get_batch_record(log_, released_count - 1).next_lsn
                                   : log_.published_lsn.load());
}

bool CommitRule::is_batch_in_use(std::uint64_t batch_number) const {
  return awaits_members() && batch_number >= stream_.released_batch_count.load();
}

bool CommitRule::is_outcome_known(std::uint64_t batch_number) const {
  if (gate_.orders_batches() || batch_number < stream_.released_batch_count.load()) return true;
  const BatchRecord& batch = get_batch_record(log_, batch_number);
  if (batch.volume_record_number != 0) return gate_.accepts_volume_operation();
  return std::ranges::all_of(get_writes(batch), [](const BatchedWrite& write) {
    return write.channel_index == kStreamChannelIndex || write.result.code == ErrorCode::kReadOnly;
  });
}

}  // namespace pagepool
