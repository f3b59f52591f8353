#include "replication/log_reset.h"

#include <functional>

#include "pool/volume_table.h"

namespace pagepool {
namespace {

// A record that lowers an id or a sequence is ignored by a recovery before the next checkpoint. So
// such a record never also removes pages.
void append_volume_changes(VolumeRecord local, const VolumeRecord& target,
                           std::deque<VolumeRecord>& changes) {
  if (local.is_live() && (!target.is_live() || local.id != target.id)) {
    local = local.make_successor(0);
    local.state = VolumeState::kFree;
    changes.push_back(local);
  } else if (local.is_live() && local.page_count != target.page_count) {
    local = changes.emplace_back(local.make_successor(target.page_count));
  }
  if (local.id != target.id || local.state != target.state ||
      (target.is_live() && (local.sequence != target.sequence || local.name != target.name))) {
    changes.push_back(target);
  }
}

// Whether a local id may name another volume after `change`, at once or after a later creation.
bool may_reuse_volume_id(const SharedState& shared, const VolumeRecord& change) {
  const std::uint32_t index = get_volume_index(change.id);
  if (index >= shared.get_used_volumes().size()) return false;
  const VolumeRecord local = VolumeTable(shared).load_record(index);
  if (change.id != local.id) return change.id < local.id;
  return change.is_live() && (!local.is_live() || change.name != local.name);
}

}  // namespace

Result<std::deque<VolumeRecord>> plan_volume_changes(const SharedState& shared,
                                                     std::span<const VolumeRecord> volumes) {
  const std::size_t local_count = shared.get_used_volumes().size();
  std::deque<VolumeRecord> changes;
  for (std::uint32_t index = 0; index < std::max(local_count, volumes.size()); ++index) {
    VolumeRecord local =
        index < local_count ? VolumeTable(shared).load_record(index) : VolumeRecord();
    VolumeRecord target = index < volumes.size() ? volumes[index] : VolumeRecord();
    // An index that no volume has had is its own id.
    local.id = std::max(local.id, index);
    target.id = std::max(target.id, index);
    if (get_volume_index(target.id) != index || !is_valid_volume_record(target))
      return make_error(ErrorCode::kProtocol, "invalid record for volume_index={}", index);
    append_volume_changes(local, target, changes);
  }
  // Deletions and then truncations free disk space and names for the others.
  std::stable_partition(changes.begin(), changes.end(), std::mem_fn(&VolumeRecord::frees_space));
  std::stable_partition(changes.begin(), changes.end(),
                        [](const VolumeRecord& record) { return !record.is_live(); });
  return changes;
}

LogReset::LogReset(StreamContext& context, const ResetOrder& order,
                   std::deque<VolumeRecord> changes)
    : context_(context), order_(order), changes_(std::move(changes)), applier_(context) {
  context.shared.header->stream.synchronized_term.store(0);
  context.log.store_copy_start(order.terms,
                               std::ranges::any_of(changes_, [&](const VolumeRecord& change) {
                                 return may_reuse_volume_id(context.shared, change);
                               }));
}

Result<bool> LogReset::advance() {
  const bool is_settled = context_.log.is_settled();
  PAGEPOOL_TRY(applier_.check_results());
  context_.limit_sleep(kStreamPollInterval);
  if (!is_settled || context_.log.get_end_lsn() < context_.log.get_confirmed_lsn()) return false;
  if (!changes_.empty()) {
    applier_.submit_volume_record(changes_.front());
    changes_.pop_front();
    return false;
  }
  ControlHeader& header = *context_.shared.header;
  const Lsn end_lsn = context_.log.get_end_lsn();
  if (header.log.checkpointed_lsn.load() < end_lsn) {
    header.log.requested_checkpoint_lsn.store_maximum(end_lsn);
  } else if (end_lsn < order_.first_lsn) {
    header.stream.restart_origin_lsn.store(0);
    header.stream.restart_lsn.store(order_.first_lsn);
  } else {
    TermHistory history = context_.log.get_history();
    history.first_lsn = order_.first_lsn;
    history.terms = order_.terms;
    context_.log.store_history(history);
    return !context_.log.is_history_pending();
  }
  context_.waker.wake_service(ServiceId::kCheckpointer);
  return false;
}

}  // namespace pagepool
