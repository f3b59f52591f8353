#include "store/seal_job.h"

#include <map>

#include "pool/page_table.h"
#include "storage/page_record.h"
#include "storage/repeated_reads.h"
#include "store/record_copier.h"
#include "store/sealed_segment.h"
#include "store/slot_changes.h"

namespace pagepool {
namespace {

JournalChanges collect_slot_changes(const SharedState& shared, const SealedSlots& slots) {
  std::vector<RecordEntry> records;
  for (const std::vector<RecordEntry>& slot_records : slots.records)
    records.insert(records.end(), slot_records.begin(), slot_records.end());
  return collect_log_changes(shared, slots.first_lsn, slots.end_lsn, std::move(records));
}

class SummaryJob final : public SealJob {
 public:
  SummaryJob(const StoreContext& context, TransferLimit& limit, SealedSlots slots)
      : context_(context), limit_(limit), changes_(collect_slot_changes(context.shared, slots)) {
    const StoreGeometry& geometry = context.get_geometry();
    std::map<SegmentNumber, std::uint32_t> live_bytes;
    for (const RecordEntry& page : changes_.pages) {
      live_bytes[geometry.get_segment(page.get_location().get_address())] +=
          get_record_cost_bytes(geometry, page.get_location().get_size_bytes());
    }
    for (std::size_t index = 0; index < slots.slots.size(); ++index) {
      // A predecessor's write of this summary may be in flight, so its bytes depend only on the
      // slot.
      SealedSegment sealed =
          describe_segment(context, slots.slots[index].segment, /*stream=*/0,
                           geometry.get_slot_start_lsn(slots.slots[index].slot_number + 1),
                           std::move(slots.records[index]));
      sealed.entry.live_bytes = live_bytes[sealed.entry.segment];
      writes_.push_back(sealed.summary);
      entries_.push_back(sealed.entry);
    }
    write_.emplace(context_.io, limit_, writes_);
  }

  Duration run_step() override {
    const std::optional<Status> outcome = write_ ? write_->advance() : std::nullopt;
    if (!outcome) return Duration::max();
    if (!*outcome && !is_overdue(outcome->error()) && ++failure_count_ < kMaxAttemptCount) {
      write_.emplace(context_.io, limit_, writes_);
      return Duration::zero();
    }
    write_.reset();
    if (!*outcome) log_warning("sealing without summaries: {}", outcome->error().message);
    for (SegmentEntry& entry : entries_) {
      if (!*outcome) entry.summary_checksum = 0;
      changes_.segments.put_entry(entry);
    }
    return Duration::zero();
  }

  JournalChanges* get_changes() override { return write_ ? nullptr : &changes_; }

 private:
  static constexpr std::uint32_t kMaxAttemptCount = 3;

  const StoreContext& context_;
  TransferLimit& limit_;
  JournalChanges changes_;
  std::vector<StoreWrite> writes_;
  std::vector<SegmentEntry> entries_;
  std::optional<VerifiedWrite> write_;
  std::uint32_t failure_count_ = 0;
};

class CopyJob final : public SealJob {
 public:
  CopyJob(const StoreContext& context, TransferLimit& limit, const SealedSlots& slots)
      : context_(context),
        limit_(limit),
        end_lsn_(slots.end_lsn),
        changes_(collect_slot_changes(context.shared, slots)) {
    for (const RecordEntry& page : std::exchange(changes_.pages, {})) moves_.push_back({page});
    output_count_ = distribute_moves(context.get_geometry(), moves_);
  }

  Duration run_step() override {
    if (phase_ == Phase::kAllocate) start_copier();
    if (phase_ == Phase::kRead && copier_->advance_reads()) handle_failed_records();
    if (phase_ == Phase::kProbe && *probe_result_) handle_probe();
    if (phase_ == Phase::kWrite) advance_writes();
    if (phase_ == Phase::kAllocate) return kPollInterval;
    return copier_ && copier_->has_completed_reads() ? Duration::zero() : Duration::max();
  }

  JournalChanges* get_changes() override { return phase_ == Phase::kDone ? &changes_ : nullptr; }

 private:
  enum class Phase : std::uint8_t { kAllocate, kRead, kProbe, kWrite, kDone };

  static constexpr Duration kPollInterval = std::chrono::milliseconds(5);
  // A disk that fails half of its reads at random fails this many series once in 10^9 records.
  static constexpr std::uint32_t kMaxFailedSeriesCount = 4;

  void start_copier() {
    if (context_.failures.get_retry_delay(StoreJob::kSealing) != Duration::zero()) return;
    while (outputs_.size() < output_count_) {
      const std::optional<SegmentNumber> segment =
          context_.segments.allocate_segment(SpaceUser::kSealer);
      if (!segment) return;
      outputs_.push_back({*segment, /*stream=*/1});
    }
    copier_.emplace(context_, limit_, std::exchange(outputs_, {}), moves_,
                    /*is_from_log_file=*/true);
    phase_ = Phase::kRead;
  }

  // The writer's compressor gives the same record again.
  void copy_cached_page(std::size_t move_index) {
    const RecordEntry& entry = copier_->get_moves()[move_index].entry;
    const PageEntry cached = PageTable(context_.shared).load_entry(entry.get_page_key());
    PoolMapping& mapping = context_.participant.get_mapping();
    if (!cached.is_resident() || !mapping.try_access_frame(cached.get_frame().index) ||
        context_.shared.descriptors[cached.get_frame().index].lsn.load() !=
            entry.get_version().lsn) {
      return;
    }
    const std::uint32_t page_size_bytes = context_.get_geometry().page_size_bytes;
    std::vector<std::byte> page(page_size_bytes);
    copy_shared_bytes(page.data(), mapping.get_accessible_frame_data(cached.get_frame().index),
                      page.size());
    if (!copier_->supply_record(move_index, page))
      copier_->supply_record(move_index, PageCompressor(page_size_bytes).compress_page(page));
  }

  // An unreadable record may become readable again, so it fails the job while the log has room.
  // Then it counts as lost, but only if each series of reads was followed by a successful one
  // elsewhere.
  void handle_failed_records() {
    bool must_retry = false;
    for (std::size_t index = 0; index < copier_->get_moves().size(); ++index) {
      const RecordMove& move = copier_->get_moves()[index];
      if (move.state != RecordMove::State::kCopied) copy_cached_page(index);
      must_retry |= move.state == RecordMove::State::kUnreadable &&
                    failed_series_counts_[move.entry.get_key()] < kMaxFailedSeriesCount;
    }
    phase_ = must_retry ? Phase::kProbe : Phase::kWrite;
    if (!must_retry) return;
    probe_result_ = std::make_shared<std::optional<Status>>();
    const SegmentId identity{context_.map.get_root().log_segment_count, /*is_in_log_file=*/true};
    context_.io.start_read(
        identity, 0, allocate_transfer_buffer(kBlockSizeBytes), limit_,
        [result = probe_result_](Status status) { *result = std::move(status); });
  }

  void handle_probe() {
    const LogState& log = context_.shared.header->log;
    const bool needs_space = log.published_lsn.load() - log.tail_lsn.load() >
                                 context_.shared.get_config().log_block_count / 2 ||
                             log.requested_tail_lsn.load() > log.tail_lsn.load();
    const Error error = copier_->get_read_error();
    if (!**probe_result_) failed_series_counts_.clear();
    if (**probe_result_ && needs_space && is_media_errno(error.system_errno)) {
      for (const RecordMove& move : copier_->get_moves()) {
        if (move.state == RecordMove::State::kUnreadable)
          ++failed_series_counts_[move.entry.get_key()];
      }
    }
    restart_job(error);
  }

  void restart_job(const Error& error) {
    context_.failures.record_outcome(StoreJob::kSealing, Failure(error));
    copier_->release_segments();
    copier_.reset();
    phase_ = Phase::kAllocate;
  }

  void advance_writes() {
    const std::optional<Status> outcome = copier_->advance_writes(end_lsn_);
    if (!outcome) return;
    if (!*outcome) return restart_job(outcome->error());
    context_.failures.record_outcome(StoreJob::kSealing, {});
    for (const RecordMove& move : copier_->get_moves()) {
      const bool is_copied = move.state == RecordMove::State::kCopied;
      if (!is_copied) report_lost_record(move.entry);
      changes_.pages.push_back(is_copied
                                   ? move.get_new_entry()
                                   : RecordEntry(move.entry.get_page_key(), {kDamagedLsn}, {}));
    }
    sort_record_entries(changes_.pages);
    changes_.segments.put_entries(copier_->get_segment_entries());
    copier_.reset();
    phase_ = Phase::kDone;
  }

  void report_lost_record(const RecordEntry& entry) const {
    const PageKey key = entry.get_page_key();
    if (PageTable(context_.shared).load_lsn(key) != entry.get_version().lsn) return;
    log_error(
        "volume_id={} page_number={} is damaged: its image at lsn={} was unreadable, and the log "
        "needed the space; write the page again or restore a backup",
        key.volume_id, key.page_number, entry.get_version().lsn);
  }

  const StoreContext& context_;
  TransferLimit& limit_;
  Lsn end_lsn_;
  JournalChanges changes_;
  std::vector<RecordMove> moves_;
  std::size_t output_count_ = 0;
  Phase phase_ = Phase::kAllocate;
  std::vector<RecordCopier::Output> outputs_;
  std::optional<RecordCopier> copier_;
  std::map<MapKey, std::uint32_t> failed_series_counts_;
  std::shared_ptr<std::optional<Status>> probe_result_;
};

}  // namespace

std::unique_ptr<SealJob> create_summary_job(const StoreContext& context, TransferLimit& limit,
                                            SealedSlots slots) {
  return std::make_unique<SummaryJob>(context, limit, std::move(slots));
}

std::unique_ptr<SealJob> create_copy_job(const StoreContext& context, TransferLimit& limit,
                                         const SealedSlots& slots) {
  return std::make_unique<CopyJob>(context, limit, slots);
}

}  // namespace pagepool
