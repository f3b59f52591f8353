#include "replication/forced_log_move.h"

#include "base/log.h"
#include "storage/counter_bound.h"
#include "storage/volume_ids.h"

namespace pagepool {

Lsn ForcedLogMove::choose_forced_lsn() {
  const Lsn end_lsn = context_.log.get_end_lsn() + 1;  // After skip_lost_volume_ids().
  const Result<std::uint64_t> tick = choose_counter_bound(
      {.lsn = end_lsn}, std::chrono::duration_cast<std::chrono::milliseconds>(get_unix_time()));
  if (!tick) log_error("page versions may repeat: {}", tick.error().message);
  if (!tick) return context_.log.get_end_lsn();
  // At the same position of the ring, the log overwrites no batch that a roll-forward could use.
  // The date must pass that LSN first, so that a later forced promotion chooses a higher one.
  constexpr Duration kMaxAlignmentDelay = std::chrono::seconds(5);
  const Lsn min_lsn = *tick * kLsnsPerTick;
  const Lsn aligned_lsn =
      end_lsn + round_up(min_lsn - end_lsn, context_.shared.get_config().log_block_count);
  const Duration delay = std::chrono::milliseconds((aligned_lsn - min_lsn) / kLsnsPerTick);
  if (delay > kMaxAlignmentDelay) return min_lsn;
  min_move_time_ = context_.now + delay;
  return aligned_lsn;
}

// Empty batches would need one checkpoint for each lap of the ring.
void ForcedLogMove::move_log_end(Lsn lsn) {
  LogState& log = context_.shared.header->log;
  if (const Lsn end_lsn = context_.log.get_end_lsn(); log.checkpointed_lsn.load() < end_lsn) {
    log.requested_checkpoint_lsn.store_maximum(end_lsn);
  } else if (skip_lost_volume_ids() && context_.now >= min_move_time_) {
    stream_.restart_origin_lsn.store(end_lsn);
    stream_.restart_lsn.store(lsn);
  }
  context_.waker.wake_service(ServiceId::kCheckpointer);
}

bool ForcedLogMove::skip_lost_volume_ids() {
  constexpr Duration kMarkerRetryDelay = std::chrono::milliseconds(200);
  if (marker_applier_) {
    const Status status = marker_applier_->check_results();
    if (status) return true;
    if (marker_retry_time_ == TimePoint()) {
      log_error("the forced promotion waits until it can skip the ids of lost volumes: {}",
                status.error().message);
    }
    marker_applier_.reset();
    marker_retry_time_ = context_.now + kMarkerRetryDelay;
  }
  if (context_.now < marker_retry_time_) return false;
  VolumeIds ids;
  for (const VolumeSlot& slot : context_.shared.get_used_volumes())
    ids.record_id(slot.last_id.load(), slot.status.load().id != 0);
  marker_applier_.emplace(context_);
  if (const auto marker_id = ids.choose_marker_id(term_, context_.shared.volumes.size()))
    marker_applier_->submit_volume_record({.id = *marker_id});
  return false;
}

}  // namespace pagepool
