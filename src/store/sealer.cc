#include "store/sealer.h"

#include <algorithm>

#include "base/check.h"
#include "base/failpoint.h"
#include "pool/log_index.h"
#include "pool/unsealed_volume_records.h"
#include "store/record_copier.h"
#include "store/slot_changes.h"

namespace pagepool {
namespace {

// Their changes fit one journal record, with the most volume records.
constexpr std::size_t kMaxSealedSlotCount = 8;
// Each commit flushes the disk four times, so a slot waits for a few others.
constexpr std::size_t kUsualSealedSlotCount = 4;
constexpr Duration kMaxSummaryDelay = std::chrono::milliseconds(100);
// Slots of compressed pages wait until they fill a segment.
constexpr Duration kMaxCopyDelay = std::chrono::seconds(1);
constexpr Duration kTruncationCheckInterval = std::chrono::milliseconds(200);

}  // namespace

Sealer::Sealer(const StoreContext& context, StoreCommitter& committer, const SlotAssigner& assigner,
               const SpacePolicy& policy)
    : context_(context),
      committer_(committer),
      assigner_(assigner),
      policy_(policy),
      log_(context.shared.header->log),
      copy_limit_(context.shared.header->pacing, WorkKind::kCheckpoint),
      next_slots_{context.map.get_root().tail_lsn, context.map.get_root().tail_lsn} {}

Duration Sealer::run_step() {
  serve_checkpoint_request();
  Duration timeout = start_job();
  copy_limit_.set_urgency(compute_urgency());
  for (const Job& job : jobs_) timeout = std::min(timeout, job.work->run_step());
  if (!has_request_ && !jobs_.empty() && jobs_.front().work->get_changes() != nullptr) {
    PAGEPOOL_FAILPOINT("store.after_seal_write");
    has_request_ = true;
    committer_.request_commit([this](Commit& commit) { form_commit(commit); },
                              [this] {
                                jobs_.pop_front();
                                has_request_ = false;
                              });
  }
  return std::min(timeout, copy_limit_.take_pause());
}

// A requested checkpoint needs a filler that ends the slot.
Status Sealer::check_log_is_writable() const {
  if (log_.files.stops_writes()) return Failure(log_.files.get_error());
  const int system_errno = log_.write_errno.load();
  if (system_errno == 0) return {};
  return make_system_error(system_errno, "cannot end the log's slot");
}

void Sealer::serve_checkpoint_request() {
  const Lsn requested_lsn = log_.requested_checkpoint_lsn.load();
  const bool is_pending = requested_lsn > log_.checkpointed_lsn.load();
  if (context_.failures.get_retry_delay(StoreJob::kRequest) == Duration::zero())
    context_.failures.record_outcome(StoreJob::kRequest,
                                     is_pending ? check_log_is_writable() : Status());
  if (!is_pending) return;
  Atomic<Lsn>& requested_seal_lsn = context_.shared.header->store.requested_seal_lsn;
  if (requested_seal_lsn.load() < requested_lsn) {
    requested_seal_lsn.store_maximum(requested_lsn);
    context_.waker.wake_service(ServiceId::kWalWriter);
  }
  // Later requests must not postpone the answer to an earlier one.
  const Lsn tail_lsn = log_.tail_lsn.load();
  if (log_.checkpointed_lsn.load() < tail_lsn) {
    log_.checkpointed_lsn.store(tail_lsn);
    context_.waker.wake_service(ServiceId::kCoordinator);
  }
}

void Sealer::request_seal_of_truncations() {
  const UnsealedVolumeRecords records(context_.shared);
  if (records.count_records() == 0 || get_time() < truncation_check_time_) return;
  truncation_check_time_ = get_time() + kTruncationCheckInterval;
  for (const LoggedVolumeRecord& logged : records.list_records(next_slots_.end_lsn, UINT64_MAX)) {
    if (logged.record.frees_space())
      context_.shared.header->store.requested_seal_lsn.store_maximum(logged.lsn + 1);
  }
  context_.waker.wake_service(ServiceId::kWalWriter);
}

std::size_t Sealer::get_max_job_count() const {
  return has_log_file() && policy_.buffer_count == 1 ? 1 : 2;
}

std::uint64_t Sealer::get_max_copy_bytes() const {
  return policy_.buffer_count / get_max_job_count() * get_min_output_bytes(context_.get_geometry());
}

Lsn Sealer::get_sealable_lsn() const {
  // In this order, because the wal_writer stores the second before it raises the first.
  const Lsn published_lsn = log_.published_lsn.load();
  const Lsn unapplied_lsn = context_.shared.header->volume_operation.unapplied_lsn.load();
  return unapplied_lsn != 0 ? std::min(published_lsn, unapplied_lsn) : published_lsn;
}

double Sealer::compute_urgency() const {
  const Lsn tail_lsn = log_.tail_lsn.load();
  // The cleaner finds the garbage of a slot's writes only once that is sealed.
  if (context_.shared.header->store.requested_seal_lsn.load() > tail_lsn ||
      assigner_.get_headroom() < static_cast<std::int64_t>(policy_.throttle_headroom)) {
    return 1;
  }
  // With `wal_segments`, each unsealed slot takes one of the headroom.
  const std::uint64_t slack_block_count =
      std::min<std::uint64_t>(context_.shared.get_config().log_block_count / 2,
                              2 * kMaxSealedSlotCount * context_.get_geometry().slot_block_count);
  return std::min(1.0, static_cast<double>(log_.published_lsn.load() - tail_lsn) /
                           static_cast<double>(slack_block_count));
}

bool Sealer::collect_slots() {
  const StoreGeometry& geometry = context_.get_geometry();
  for (const Lsn sealable_lsn = get_sealable_lsn();;) {
    if (next_slots_.slots.size() == kMaxSealedSlotCount) return false;
    const std::uint64_t slot_number = geometry.get_slot_number(next_slots_.end_lsn);
    const Lsn end_lsn = geometry.get_slot_start_lsn(slot_number + 1);
    if (end_lsn > sealable_lsn) return true;
    const SlotEntry* slot = context_.map.get_tables().slots.find_entry(slot_number);
    PAGEPOOL_CHECK(slot != nullptr, "slot_number={} is published without a segment", slot_number);
    std::vector<RecordEntry> records =
        list_slot_records(context_.shared, *slot, next_slots_.end_lsn);
    std::uint64_t cost_bytes = next_cost_bytes_;
    for (const RecordEntry& record : records)
      cost_bytes += get_record_cost_bytes(geometry, record.get_location().get_size_bytes());
    if (next_slots_.slots.empty()) {
      first_slot_time_ = get_time();
    } else if (has_log_file() && cost_bytes > get_max_copy_bytes()) {
      return false;
    }
    next_cost_bytes_ = cost_bytes;
    next_slots_.end_lsn = end_lsn;
    next_slots_.slots.push_back(*slot);
    next_slots_.records.push_back(std::move(records));
  }
}

Duration Sealer::start_job() {
  if (jobs_.size() >= get_max_job_count() || log_.files.stops_writes()) return Duration::max();
  const bool has_room = collect_slots();
  if (next_slots_.slots.empty()) return Duration::max();
  const bool is_worthwhile =
      has_log_file() ? next_cost_bytes_ >= get_min_output_bytes(context_.get_geometry()) * 7 / 8
                     : next_slots_.slots.size() >= kUsualSealedSlotCount;
  const Duration delay =
      first_slot_time_ + (has_log_file() ? kMaxCopyDelay : kMaxSummaryDelay) - get_time();
  if (has_room && !is_worthwhile && delay > Duration::zero() && compute_urgency() < 0.5)
    return delay;

  const Lsn end_lsn = next_slots_.end_lsn;
  SealedSlots slots = std::exchange(next_slots_, {end_lsn, end_lsn});
  next_cost_bytes_ = 0;
  jobs_.push_back({end_lsn, has_log_file()
                                ? create_copy_job(context_, copy_limit_, slots)
                                : create_summary_job(context_, summary_limit_, std::move(slots))});
  return Duration::zero();
}

void Sealer::form_commit(Commit& commit) {
  const Job& job = jobs_.front();
  commit.changes = std::move(*job.work->get_changes());
  keep_imported_pages(context_.map, commit.changes);
  const SlotEnd end = LogIndex(context_.shared)
                          .get_slot_end(context_.get_geometry().get_slot_number(job.end_lsn) - 1);
  commit.root.tail_lsn = job.end_lsn;
  commit.root.tail_header_checksum = end.header_checksum;
  commit.root.tail_commit_time_us = end.origin.commit_time_us;
  log_.checkpointed_page_count.add_as_owner(commit.changes.pages.size());
}

}  // namespace pagepool
