#include "wal/wal_writer.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/check.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "platform/file_attributes.h"
#include "wal/batch_builder.h"
#include "wal/batch_publisher.h"
#include "wal/batch_record.h"
#include "wal/busy_poller.h"
#include "wal/commit_rule.h"
#include "wal/disk_queue_controller.h"
#include "wal/group_gate.h"
#include "wal/log_appender.h"
#include "wal/majority_log.h"
#include "wal/store_throttle.h"
#include "wal/witness_writer.h"

namespace pagepool {
namespace {

// After this long without writes, an empty batch records that the last one was durable.
constexpr Duration kIdleMarkerDelay = std::chrono::milliseconds(20);
// Writes wait this long for log space before a failing checkpoint fails them too.
constexpr Duration kFullLogTimeout = std::chrono::seconds(1);
// A write in the OrderingList that nobody flushes waits this long for the wal_writer.
constexpr Duration kListPollInterval = std::chrono::milliseconds(1);
constexpr Duration kWitnessPollInterval = std::chrono::milliseconds(5);
// A client that was just answered often sends its next write within this time.
constexpr Duration kNextWriteDelay = std::chrono::microseconds(150);
constexpr Duration kRateInterval = std::chrono::seconds(1);

class WalWriter final : public Service {
 public:
  WalWriter(Participant& participant, Waker& waker, const DataPaths& paths, File log_file,
            std::unique_ptr<IoEngine> engine, HeaderTag header_tag, bool verifies_log,
            CommitWriter commit_writer, const HostWitness& host_witness,
            const FileAttributes& log_attributes, std::unique_ptr<SlotFiles> slots)
      : shared_(participant.get_shared_state()),
        log_(shared_.header->log),
        log_block_count_(shared_.get_config().log_block_count),
        waker_(waker),
        witness_(shared_, waker, host_witness,
                 commit_writer.shares_flush() ? std::optional(log_attributes) : std::nullopt),
        verifies_log_(verifies_log),
        builder_(shared_),
        publisher_(shared_, waker),
        encoder_(participant, header_tag),
        appender_(shared_, std::move(log_file), std::move(engine), witness_, verifies_log,
                  std::move(commit_writer), std::move(slots)) {
    if (!shared_.get_config().has_majority_commits()) return;
    majority_.emplace(shared_, waker, paths, gate_, builder_, publisher_);
    appender_.follow_member_recorder(majority_->get_recorder());
  }

  Duration run_step() override {
    const TimePoint now = get_time();
    const WaitTicket ticket(shared_.get_waiter(ServiceId::kWalWriter));
    const Lsn published_lsn = log_.published_lsn.load();
    if (!has_queue_controller_)
      has_queue_controller_ = start_disk_queue_controller(shared_, waker_).has_value();
    witness_.run_step(/*is_awaited=*/majority_ || (verifies_log_ && gate_.is_only_copy()), now);
    if (const CommitCycle cycle = appender_.get_commit_cycle(); cycle != log_.commit_cycle.load())
      log_.commit_cycle.store_release(cycle);
    if (!std::exchange(has_resumed_, true)) resume_recorded_batches(now);
    if (shared_.get_config().is_group_member) follow_replicator(now);
    appender_.process_completions(now);
    if (const int system_errno = appender_.get_stop_errno(); system_errno != 0)
      stop_writes(system_errno);
    if (log_.write_errno.load() != 0) abandon_batches(now);
    if (log_.write_errno.load() == 0) {
      submit_writes(now);  // The next sync runs while this one's batches are published.
      if (gate_.orders_batches() && !majority_) skip_lsns(now);
      complete_batches();
      if (majority_) end_uncommitted_waits(now);
    }
    if (has_slots_ &&
        log_.published_lsn.load() / wrap_block_count_ != published_lsn / wrap_block_count_)
      waker_.wake_service(ServiceId::kCheckpointer);
    take_listed_writes();
    const Duration timeout = has_unreported_log_removal() ? kMaxServiceSleep : record_requests(now);
    gate_.notify_replicator();
    submit_writes(now);
    update_block_rate(now);
    if (const std::uint64_t size_bytes = appender_.take_written_bytes(); size_bytes != 0)
      log_.written_bytes.add_as_owner(size_bytes);
    AdmissionQueue& admission_queue = builder_.get_admission_queue();
    publisher_.wake_channel_owners(admission_queue.grant_admissions(now));
    // The next deferred write is likely to follow at once, and its client may hold a latch.
    if (std::exchange(has_answered_early_, false) && ticket.spin_for_wake())
      return Duration::zero();
    const Duration sleep_time = std::min({timeout, admission_queue.get_expiry_time() - now,
                                          awaits_witness_ ? kWitnessPollInterval : timeout,
                                          awaits_background_work() ? kListPollInterval : timeout});
    const Duration poll_time = std::min(sleep_time, get_poll_time(published_lsn));
    if (poll_time <= Duration::zero()) return sleep_time;
    poller_.sample_idle_cpus(now);
    return poller_.poll_events(ticket, appender_.get_io_descriptor(), poll_time) ? Duration::zero()
                                                                                 : sleep_time;
  }

  void append_io_descriptors(std::vector<int>& descriptors) const override {
    descriptors.push_back(appender_.get_io_descriptor());
  }

 private:
  // `published_lsn` is that of the step's start.
  [[nodiscard]] Duration get_poll_time(Lsn published_lsn) const {
    const Duration max_time = shared_.get_config().busy_poll_time;
    if (count_unpublished_batches() != 0) return max_time;
    return published_lsn == log_.published_lsn.load() ? Duration::zero()
                                                      : std::min(max_time, kNextWriteDelay);
  }

  // Neither the checkpointer's reply nor the end of an erasure wakes the wal_writer.
  [[nodiscard]] bool awaits_background_work() const {
    return majority_ && (majority_->get_tail().awaits_checkpointer() ||
                         shared_.header->member.truncation_lsn.load() != 0);
  }

  // A write to such a log would be lost in a crash. It waits until the file_monitor rejects it.
  [[nodiscard]] bool has_unreported_log_removal() const {
    return counts_log_links_ && !log_.files.stops_writes() && appender_.has_unlinked_file();
  }

  // Returns how long the wal_writer can sleep.
  Duration record_requests(TimePoint now) {
    if (majority_ && log_.write_errno.load() == 0) {
      record_group_record(now);
      // The term's record precedes each filler, and may just have been published.
      if (gate_.orders_batches() && majority_->poll_group_record() == nullptr) skip_lsns(now);
    }
    record_volume_operation(now);
    const Duration timeout = std::min(record_streamed_batches(now), record_batches(now));
    return try_open_list(now) || builder_.has_leaf_waiters() ? std::min(timeout, kListPollInterval)
                                                             : timeout;
  }

  void resume_recorded_batches(TimePoint now) {
    // The predecessor may have published, or else abandoned, a part of the first.
    if (log_.write_errno.load() == 0) publish_durable_batches();
    publisher_.wake_all_writers();
    const std::uint64_t recorded_count = log_.recorded_batch_count.load();
    head_lsn_ = log_.get_window_lsn();
    head_checksum_ = log_.published_header_checksum;
    head_origin_ = log_.published_origin;
    if (count_unpublished_batches() != 0) {
      head_lsn_ = get_batch_record(log_, recorded_count - 1).next_lsn;
      head_checksum_ = get_batch_record(log_, recorded_count - 1).header_checksum;
      head_origin_ = get_batch_record(log_, recorded_count - 1).origin;
      log_.ordered_lsn.store_maximum(head_lsn_);
    }
    if (recorded_count != 0) idle_marker_time_ = now + kIdleMarkerDelay;
    rate_start_time_ = now;
    rate_start_lsn_ = head_lsn_;
    if (log_.write_errno.load() != 0) {
      take_listed_writes();  // There are none.
      return log_.open_batch.store({});
    }
    for (std::uint64_t number = log_.published_batch_count.load(); number < recorded_count;
         ++number) {
      const BatchRecord& batch = get_batch_record(log_, number);
      builder_.adopt_batch(batch);
      if (batch.next_lsn != batch.lsn) append_batch(batch);
      publisher_.answer_deferred_writes(get_writes(batch));
    }
    resume_open_batch();
    close_batch(now);
  }

  // Clients may have seen its deferred writes, which must therefore keep their versions.
  void resume_open_batch() {
    if (!log_.has_open_batch()) return log_.open_batch.store({});
    const OpenBatch open_batch = log_.open_batch.load();
    BatchRecord& batch = get_open_batch();
    batch.write_count = open_batch.write_count;
    batch.next_lsn = batch.lsn + open_batch.block_count;
    builder_.adopt_batch(batch);
    publisher_.answer_deferred_writes(get_writes(batch));
    has_open_batch_ = true;
  }

  void submit_writes(TimePoint now) {
    encoder_.copy_images();
    appender_.submit_writes(now);
  }

  void stop_writes(int system_errno) {
    close_batch(get_time());
    encoder_.copy_images();
    gate_.record_abandonment();
    if (log_.write_errno.exchange(system_errno) != 0) return;
    log_error("the log cannot be written ({}); all writes fail until the disk accepts them",
              std::generic_category().message(system_errno));
  }

  // Fails the unpublished batches, and resumes writes once the log can be written.
  void abandon_batches(TimePoint now) {
    if (majority_) majority_->prepare_abandonment(now);
    const std::uint64_t recorded_count = log_.recorded_batch_count.load();
    for (std::uint64_t number = log_.published_batch_count.load(); number < recorded_count;) {
      builder_.forget_batch(get_batch_record(log_, number));
      publisher_.abandon_batch(get_batch_record(log_, number));
      log_.published_batch_count.store_release(++number);
    }
    log_.durable_batch_count.store(recorded_count);
    awaits_witness_ = false;
    if (!try_erase_batches(now)) return;
    log_.write_errno.store(0);
    log_info("the log can be written again; writes resume");
  }

  // Ends the log where the empty window begins. Returns true once that is durable.
  bool try_erase_batches(TimePoint now) {
    head_lsn_ = log_.get_window_lsn();
    head_checksum_ = log_.published_header_checksum;
    head_origin_ = log_.published_origin;
    // A start refuses a log that ends below the host witness.
    if (!majority_) return witness_.try_lower_copy() && appender_.try_erase_abandoned_batches(now);
    rate_start_lsn_ = std::min(rate_start_lsn_, head_lsn_);
    if (!majority_->get_recorder().is_record_stored() ||
        !appender_.try_erase_abandoned_batches(
            now, std::bind_front(&MajorityLog::prepare_erasure, &*majority_))) {
      return false;
    }
    majority_->finish_erasure();
    return true;
  }

  void end_uncommitted_waits(TimePoint now) {
    if (majority_->has_commit_timed_out(now)) {
      close_batch(now);
      majority_->detach_window(head_lsn_);
      majority_->retire_batches(now);
    }
    if (shared_.header->member.truncation_lsn.load() == 0) return;
    close_batch(now);
    if (majority_->try_lower_log_end() &&
        (log_.ordered_lsn.load() == log_.get_window_lsn() || try_erase_batches(now))) {
      majority_->finish_truncation();
    }
  }

  // It may use the log's reserve: only its commit lets a checkpoint free an uncommitted tail.
  void record_group_record(TimePoint now) {
    if (majority_->poll_group_record() == nullptr) return;
    close_batch(now);
    if (count_unpublished_batches() == kMaxUnpublishedBatchCount || log_.files.stops_writes())
      return;
    if (count_reusable_blocks() == 0) return request_log_space(now);
    BatchRecord& batch = begin_batch();
    majority_->fill_group_batch(batch);
    commit_batch(batch);
  }

  // A version is never assigned twice: a backup may have read an abandoned batch.
  void skip_lsns(TimePoint now) {
    for (const Lsn end_lsn = log_.ordered_lsn.load(); head_lsn_ < end_lsn;) {
      record_empty_batch(std::min(end_lsn - head_lsn_, count_blocks_until_wrap()));
    }
    end_requested_slot(now);
    const Lsn end_lsn = gate_.get_skip_lsn();
    if (head_lsn_ < end_lsn) take_listed_writes();
    while (head_lsn_ < end_lsn && !has_open_batch_ &&
           count_unpublished_batches() < kMaxUnpublishedBatchCount) {
      if (count_free_blocks() == 0) return request_log_space(now);
      record_empty_batch(
          std::min({end_lsn - head_lsn_, count_blocks_until_wrap(), count_free_blocks()}));
    }
  }

  // Only whole slots are sealed.
  void end_requested_slot(TimePoint now) {
    const auto is_requested = [this] {
      return has_slots_ && head_lsn_ % wrap_block_count_ != 0 &&
             std::max(shared_.header->store.requested_seal_lsn.load(),
                      log_.requested_checkpoint_lsn.load()) >
                 round_down(head_lsn_, wrap_block_count_);
    };
    if (!is_requested()) return;
    close_batch(now);
    if (is_requested() && count_unpublished_batches() < kMaxUnpublishedBatchCount &&
        count_reusable_blocks() >= count_blocks_until_wrap()) {
      record_empty_batch(count_blocks_until_wrap());
    }
  }

  void follow_replicator(TimePoint now) {
    if (gate_.has_new_mode()) {
      close_batch(now);
      gate_.apply_mode();
    }
    if (majority_) std::ignore = majority_->poll_group_record();  // It holds clients back.
    gate_.add_requested_leaves();
    if (const Lsn tail_lsn = log_.tail_lsn.load();
        tail_lsn > head_lsn_ && count_unpublished_batches() == 0) {
      if (majority_) majority_->prepare_log_restart(tail_lsn);
      head_lsn_ = rate_start_lsn_ = tail_lsn;  // See StreamState::restart_lsn.
      for (auto* position :
           {&log_.ordered_lsn, &log_.durable_lsn, &log_.visible_lsn, &log_.published_lsn})
        position->store_maximum(tail_lsn);
    }
  }

  [[nodiscard]] std::uint64_t count_streamable_blocks() const {
    if (gate_.is_streamed_control_record()) return count_reusable_blocks();
    // No checkpoint can progress in uncommitted batches, and their commit may need the next one.
    const bool awaits_commit = majority_ && !has_slots_;
    return throttle_->count_admitted_blocks(awaits_commit ? log_.published_lsn.load() : head_lsn_,
                                            count_free_blocks());
  }

  // Returns how long the wal_writer can sleep.
  Duration record_streamed_batches(TimePoint now) {
    while (!has_open_batch_ && count_unpublished_batches() < kMaxUnpublishedBatchCount) {
      const std::optional<std::uint64_t> block_count = gate_.poll_streamed_batch(head_lsn_);
      if (!block_count) break;
      WriteResult rejection{.code = ErrorCode::kOk, .log_errno = log_.write_errno.load()};
      if (rejection.log_errno != 0 || log_.files.stops_writes()) {
        rejection.code = ErrorCode::kIo;
      } else if (count_streamable_blocks() < *block_count) {
        request_log_space(now);
        if (!shared_.header->member.is_stream_closed.load()) break;
        rejection.code = ErrorCode::kConflict;
      }
      BatchRecord& batch = begin_batch();
      gate_.fill_streamed_batch(batch, rejection);
      commit_batch(batch);
      if (batch.next_lsn == batch.lsn) return Duration::zero();
    }
    return kMaxServiceSleep;
  }

  void complete_batches() {
    const Lsn durable_lsn = appender_.get_durable_lsn();
    const std::uint64_t recorded_count = log_.recorded_batch_count.load();
    for (std::uint64_t number = log_.durable_batch_count.load();
         number < recorded_count && get_batch_record(log_, number).next_lsn <= durable_lsn;) {
      PAGEPOOL_FAILPOINT("wal_writer.after_write");
      log_.durable_batch_count.store_release(++number);
    }
    publish_durable_batches();
  }

  // Returns the number of the first batch that cannot be published yet.
  [[nodiscard]] std::uint64_t count_publishable_batches() const {
    const std::uint64_t durable_count = log_.durable_batch_count.load();
    std::uint64_t number = log_.published_batch_count.load();
    if (number >= durable_count) return number;
    const Lsn committed_lsn =
        commit_rule_.get_committed_lsn(get_batch_record(log_, durable_count - 1).next_lsn);
    while (number < durable_count && get_batch_record(log_, number).next_lsn <= committed_lsn &&
           !commit_rule_.is_batch_in_use(number)) {
      ++number;
    }
    return number;
  }

  void publish_durable_batches() {
    if (majority_) return majority_->retire_batches(get_time());
    const std::uint64_t durable_count = count_publishable_batches();
    std::uint64_t number = log_.published_batch_count.load();
    for (awaits_witness_ = false; number < durable_count;) {
      const BatchRecord& batch = get_batch_record(log_, number);
      awaits_witness_ =
          has_requests(batch) && !witness_.try_acknowledge(batch.next_lsn, get_time());
      if (awaits_witness_) return;
      log_.durable_lsn.store_release(batch.next_lsn);
      builder_.forget_batch(batch);
      const bool is_committed = commit_rule_.is_outcome_known(number);
      if (!is_committed) publisher_.discard_deferred_pages();
      publisher_.install_batch(batch);
      publisher_.acknowledge_batch(batch, is_committed);
      log_.published_batch_count.store_release(++number);
    }
  }

  [[nodiscard]] static bool has_requests(const BatchRecord& batch) {
    return batch.write_count != 0 || batch.volume_record_number != 0;
  }

  [[nodiscard]] std::uint64_t count_unpublished_batches() const {
    return log_.recorded_batch_count.load() - log_.published_batch_count.load();
  }

  [[nodiscard]] std::uint64_t count_blocks_until_wrap() const {
    return wrap_block_count_ - head_lsn_ % wrap_block_count_;
  }

  [[nodiscard]] std::uint64_t count_empty_batch_blocks() const {
    return excluded_ranges_.count_contiguous_blocks(head_lsn_) != 0
               ? 1
               : excluded_ranges_.count_padding_blocks(head_lsn_);
  }

  // A position is reused only once it is checkpointed and no earlier write to it is in flight.
  [[nodiscard]] std::uint64_t count_reusable_blocks(std::uint64_t reserve_count = 0) const {
    Lsn end_lsn = std::min(log_.tail_lsn.load(), log_.oldest_in_flight_lsn.load()) +
                  log_block_count_ - reserve_count;
    if (const StoreState& store = shared_.header->store; has_slots_)
      end_lsn =
          std::min({end_lsn, store.assigned_end_lsn.load(), store.space.control_end_lsn.load()});
    return end_lsn - std::min(end_lsn, head_lsn_);
  }

  [[nodiscard]] std::uint64_t count_free_blocks() const {
    return count_reusable_blocks(log_block_count_ -
                                 shared_.get_config().get_writable_block_count());
  }

  void record_volume_operation(TimePoint now) {
    const VolumeRecord* record = builder_.poll_volume_record();
    if (record == nullptr || (majority_ && majority_->get_tail().owns_volume_operation())) return;
    close_batch(now);
    if (count_unpublished_batches() == kMaxUnpublishedBatchCount) return;
    if (!gate_.accepts_volume_operation())
      return publisher_.complete_volume_record(ErrorCode::kReadOnly);
    if (log_.write_errno.load() != 0 || log_.files.stops_volume_operation(!record->is_live())) {
      return publisher_.complete_volume_record(ErrorCode::kIo);
    }
    const std::uint64_t block_count = count_empty_batch_blocks();
    if ((record->frees_space() ? count_reusable_blocks() : count_free_blocks()) < block_count) {
      request_log_space(now);
      if (log_.checkpoint_errno.load() != 0 && now - full_log_time_ >= kFullLogTimeout)
        publisher_.complete_volume_record(ErrorCode::kIo);
      return;
    }
    if (block_count > 1) return record_empty_batch(block_count);
    BatchRecord& batch = begin_batch();
    builder_.fill_volume_batch(batch);
    gate_.restore_volume_origin(batch);
    commit_batch(batch);
    idle_marker_time_ = now + kIdleMarkerDelay;
  }

  [[nodiscard]] bool accepts_writes() const {
    return gate_.accepts_writes() && log_.write_errno.load() == 0 && !log_.files.stops_writes();
  }

  // Returns how long the wal_writer can sleep.
  Duration record_batches(TimePoint now) {
    Duration timeout = kMaxServiceSleep;
    const bool is_stopped = !accepts_writes();
    if (is_stopped) close_batch(now);
    while (count_unpublished_batches() < kMaxUnpublishedBatchCount) {
      const std::uint64_t required_count = builder_.poll_next_write();
      timeout = std::min(timeout, builder_.get_resume_time() - now);
      if (required_count == 0 && !has_open_batch_) {
        if (count_unpublished_batches() == 0) handle_idle_log(now);
        break;
      }
      const std::uint64_t free_count =
          throttle_->count_admitted_blocks(head_lsn_, count_free_blocks());
      const std::uint64_t contiguous_count = excluded_ranges_.count_contiguous_blocks(head_lsn_);
      const std::uint64_t next_block_count = required_count <= contiguous_count
                                                 ? required_count
                                                 : excluded_ranges_.count_padding_blocks(head_lsn_);
      const std::uint64_t max_block_count = std::min(free_count, contiguous_count);
      WriteResult rejection{ErrorCode::kOk};
      if (is_stopped) {
        rejection.code = gate_.accepts_writes() ? ErrorCode::kIo : ErrorCode::kReadOnly;
      } else if (has_open_batch_) {
        // It has passed the following checks.
      } else if (free_count < next_block_count ||
                 !excluded_ranges_.has_gap(head_lsn_, required_count)) {
        request_log_space(now);
        shared_.header->latency.log_space_wait_time.store_release(now);
        rejection = {.code = ErrorCode::kIo, .checkpoint_errno = log_.checkpoint_errno.load()};
        if (rejection.checkpoint_errno == 0 || now - full_log_time_ < kFullLogTimeout) break;
      } else if (const Lsn min_lsn = log_.min_version_lsn.load(); head_lsn_ < min_lsn) {
        record_empty_batch(
            std::max(std::min(min_lsn - head_lsn_, max_block_count), count_empty_batch_blocks()));
        continue;
      } else if (required_count > contiguous_count) {
        record_empty_batch(next_block_count);
        continue;
      } else if (const TimePoint time = throttle_->get_resume_time(free_count); now < time) {
        shared_.header->latency.log_space_wait_time.store_release(time);
        return std::min(timeout, time - now);
      }
      if (rejection.code == ErrorCode::kOk) full_log_time_ = TimePoint::max();
      const bool is_full = order_writes(max_block_count, rejection, now);
      if (get_open_batch().next_lsn == head_lsn_) {
        timeout = Duration::zero();  // No I/O completion will follow.
      } else if (!is_full && !appender_.accepts_partial_batch(now)) {
        break;
      }
      close_batch(now);
    }
    return timeout;
  }

  void request_log_space(TimePoint now) {
    full_log_time_ = std::min(full_log_time_, now);
    log_.requested_tail_lsn.store_maximum(
        std::min(log_.tail_lsn.load() + 1, log_.published_lsn.load()));
    waker_.wake_service(ServiceId::kCheckpointer);
  }

  void handle_idle_log(TimePoint now) {
    if (builder_.get_resume_time() != TimePoint::max()) return;
    if (log_.unpublished_page_count.load() != 0) log_.unpublished_page_count.store(0);
    if (log_.unpublished_bulk_page_count.load() != 0) log_.unpublished_bulk_page_count.store(0);
    if (now >= idle_marker_time_ && gate_.accepts_writes() && log_.write_errno.load() == 0 &&
        count_free_blocks() >= count_empty_batch_blocks()) {
      idle_marker_time_ = TimePoint::max();
      record_empty_batch(count_empty_batch_blocks());
    }
  }

  // Adds the submitted writes to the open batch. Returns true if it is full.
  bool order_writes(std::uint64_t max_block_count, const WriteResult& rejection, TimePoint now) {
    const Lsn limit_lsn = head_lsn_ + max_block_count;
    bool is_full = false;
    extend_open_batch(
        [&](BatchRecord& batch) { is_full = builder_.fill_batch(batch, limit_lsn, rejection); });
    // A client that finds the list full has to wait for the next step.
    return is_full || (list_.has_recent_writes(now) &&
                       builder_.count_listable_pages(get_open_batch(), limit_lsn) <
                           geometry_.get_max_grouped_page_count() / 4);
  }

  // Clients assign the LSNs at the head of the log until this is called.
  void take_listed_writes() {
    if (!list_.is_open()) return;
    if (const std::span<const ListedWrite> writes = list_.close_list(); !writes.empty())
      extend_open_batch([&](BatchRecord& batch) { builder_.add_listed_writes(batch, writes); });
    list_.clear_list();
  }

  // Offers the rest of the open batch, or else all of the next one.
  bool try_open_list(TimePoint now) {
    if (!list_.has_recent_writes(now) || !accepts_writes() ||
        count_unpublished_batches() == kMaxUnpublishedBatchCount ||
        head_lsn_ < std::max({log_.min_version_lsn.load(), log_.ordered_lsn.load(),
                              gate_.get_skip_lsn()}) ||
        shared_.header->restart.has_reached(RestartStage::kDraining)) {
      return false;
    }
    const std::uint64_t free_count =
        throttle_->count_admitted_blocks(head_lsn_, count_free_blocks());
    const BatchRecord& batch = has_open_batch_ ? get_open_batch() : begin_batch();
    const std::uint32_t page_count = builder_.count_listable_pages(
        batch,
        std::min(
            head_lsn_ + std::min(free_count, excluded_ranges_.count_contiguous_blocks(head_lsn_)),
            log_.published_lsn.load() + shared_.get_config().get_deferred_block_count()));
    if (page_count == 0 || (!has_open_batch_ && now < throttle_->get_resume_time(free_count)))
      return false;
    list_.open_list(std::max(batch.next_lsn, batch.lsn + geometry_.count_header_blocks(page_count)),
                    page_count);
    return true;
  }

  // Calls add_writes(batch), and shows the new writes to a successor and to clients.
  template <typename Function>
  void extend_open_batch(Function add_writes) {
    BatchRecord& batch = std::exchange(has_open_batch_, true) ? get_open_batch() : begin_batch();
    const std::uint32_t old_write_count = batch.write_count;
    add_writes(batch);
    log_.open_batch.store_release({get_open_batch_number(),
                                   static_cast<std::uint16_t>(batch.write_count),
                                   static_cast<std::uint32_t>(batch.next_lsn - batch.lsn)});
    has_answered_early_ |=
        publisher_.answer_deferred_writes(get_writes(batch).subspan(old_write_count));
  }

  void close_batch(TimePoint now) {
    take_listed_writes();
    if (!std::exchange(has_open_batch_, false)) return;
    BatchRecord& batch = get_open_batch();
    batch.durable_lsn = log_.durable_lsn.load();
    batch.origin = make_origin();
    commit_batch(batch);
    log_.open_batch.store_release({});
    if (batch.next_lsn == batch.lsn) return;
    throttle_->record_batch(batch.next_lsn - batch.lsn, now);
    idle_marker_time_ = now + kIdleMarkerDelay;
  }

  [[nodiscard]] BatchRecord& get_open_batch() {
    return get_batch_record(log_, log_.recorded_batch_count.load());
  }

  [[nodiscard]] std::uint16_t get_open_batch_number() const {
    return static_cast<std::uint16_t>(log_.recorded_batch_count.load());
  }

  void record_empty_batch(std::uint64_t block_count) {
    BatchRecord& batch = begin_batch();
    batch.next_lsn += block_count;
    commit_batch(batch);
  }

  // Returns the origin of a batch that this member forms now.
  [[nodiscard]] BatchOrigin make_origin() const {
    BatchOrigin origin = head_origin_;
    if (!geometry_.is_packed) return origin;
    const std::int64_t time_us = get_unix_time() / std::chrono::microseconds(1);
    if (std::cmp_greater(time_us, origin.commit_time_us)) origin.commit_time_us = time_us;
    return origin;
  }

  BatchRecord& begin_batch() {
    BatchRecord& batch = get_open_batch();
    batch.lsn = head_lsn_;
    batch.next_lsn = head_lsn_;
    batch.durable_lsn = gate_.get_header_durable_lsn(head_lsn_);
    batch.origin = make_origin();
    batch.previous_checksum = head_checksum_;
    batch.write_count = 0;
    batch.volume_record_number = 0;
    batch.control.kind = ControlKind::kNone;
    return batch;
  }

  void commit_batch(BatchRecord& batch) {
    PAGEPOOL_CHECK(!list_.is_open(), "clients may have assigned lsn={}", batch.next_lsn);
    if (batch.next_lsn != batch.lsn) {
      batch.committed_lsn = std::min(batch.durable_lsn, log_.published_lsn.load());
      if (majority_) majority_->prepare_batch(batch);
      head_checksum_ = append_batch(batch);
      head_origin_ = batch.origin;
    }
    batch.origin = head_origin_;
    batch.header_checksum = head_checksum_;
    head_lsn_ = batch.next_lsn;
    PAGEPOOL_FAILPOINT("wal_writer.before_record");
    log_.recorded_batch_count.add_as_owner(1);
    PAGEPOOL_FAILPOINT("wal_writer.after_record");
    log_.ordered_lsn.store_maximum(head_lsn_);
    if (majority_) majority_->handle_recorded_batch(batch);
  }

  // Returns the header checksum.
  std::uint32_t append_batch(const BatchRecord& batch) {
    const std::shared_ptr<const BufferedBatch> encoded = encoder_.encode_batch(batch);
    appender_.append_batch(encoded);
    return encoded->header_checksum;
  }

  void update_block_rate(TimePoint now) {
    if (now - rate_start_time_ < kRateInterval) return;
    const auto block_count = static_cast<double>(head_lsn_ - rate_start_lsn_);
    log_.block_rate.store_release(
        static_cast<std::uint64_t>(block_count / to_seconds(now - rate_start_time_)));
    rate_start_time_ = now;
    rate_start_lsn_ = head_lsn_;
  }

  const SharedState& shared_;
  LogState& log_;
  const BatchGeometry geometry_ = BatchGeometry::create(shared_.get_config());
  std::uint64_t log_block_count_;
  const std::uint64_t wrap_block_count_ = shared_.get_config().get_wrap_block_count();
  const bool has_slots_ = shared_.get_config().has_feature(TestFeature::kSegments);
  Waker& waker_;
  WitnessWriter witness_;
  bool verifies_log_;
  bool awaits_witness_ = false;  // The next batch is unpublished only for that reason.
  GroupGate gate_{shared_, waker_};
  CommitRule commit_rule_{shared_, gate_};
  BatchBuilder builder_;
  OrderingListOwner list_{shared_};
  BatchPublisher publisher_;
  std::optional<MajorityLog> majority_;
  BatchEncoder encoder_;
  LogAppender appender_;
  const ExcludedRanges& excluded_ranges_ = appender_.get_excluded_ranges();
  // False on a file system that reports no links for any file.
  const bool counts_log_links_ = !appender_.has_unlinked_file();
  bool has_queue_controller_ = false;
  bool has_resumed_ = false;
  bool has_open_batch_ = false;
  bool has_answered_early_ = false;
  Lsn head_lsn_ = 0;  // Where the open batch, or else the next one, starts.
  std::uint32_t head_checksum_ = 0;
  BatchOrigin head_origin_;
  const std::unique_ptr<WriteThrottle> throttle_ = has_slots_
                                                       ? std::make_unique<StoreThrottle>(shared_)
                                                       : std::make_unique<WriteThrottle>(shared_);
  BusyPoller poller_{get_time()};
  TimePoint idle_marker_time_ = TimePoint::max();
  TimePoint full_log_time_ = TimePoint::max();  // Since when the log has been full.
  TimePoint rate_start_time_;
  Lsn rate_start_lsn_ = 0;
};

// Returns the end of the durable batches that a predecessor has not published, or 0. They do not
// wait for another commit record, so theirs must not be overwritten by a lower one.
Lsn get_inherited_durable_lsn(LogState& log) {
  const std::uint64_t durable_count = log.durable_batch_count.load();
  if (durable_count <= log.published_batch_count.load()) return 0;
  return get_batch_record(log, durable_count - 1).next_lsn;
}

CommitWriter open_commit_writer(const DataPaths& paths, const CommitRecord& record,
                                const FileAttributes& log, SharedFlushPolicy policy) {
  Result<CommitWriter> writer = CommitWriter::open_file(paths, record, log, policy);
  if (writer) return std::move(*writer);
  log_warning(
      "{}; until a restart, damage to the last batch can pass for a torn write after a power loss",
      writer.error().message);
  return {};
}

}  // namespace

Result<std::unique_ptr<Service>> create_wal_writer(Participant& participant, Waker& waker,
                                                   const DataPaths& paths, HeaderTag header_tag,
                                                   bool verifies_log,
                                                   const HostWitness& host_witness) {
  PAGEPOOL_ASSIGN(File log_file, File::open_path(paths.get_log_path(), O_RDWR | O_DIRECT));
  const SharedState& shared = participant.get_shared_state();
  const InstanceConfig& config = shared.get_config();
  PAGEPOOL_ASSIGN(FileAttributes log_attributes, get_file_attributes(log_file));
  std::unique_ptr<SlotFiles> slots;
  if (config.has_feature(TestFeature::kSegments)) {
    PAGEPOOL_ASSIGN(slots, SlotFiles::create(shared, waker, paths, log_file));
    // A record shares the flush of the file that has the slots.
    if (shared.header->store.recorded_root.load().log_segment_count == 0) {
      PAGEPOOL_ASSIGN(const File store_file, File::open_path(paths.get_store_path(0), O_RDONLY));
      PAGEPOOL_ASSIGN(log_attributes, get_file_attributes(store_file));
    }
  } else {
    PAGEPOOL_ASSIGN(const bool is_locked, log_file.try_lock(File::LockMode::kShared));
    if (!is_locked)
      return make_error(ErrorCode::kBusy, "'{}' is locked by another program", log_file.get_path());
  }
  // Deep enough for two attempts per batch, beside attempts that are stuck.
  constexpr std::uint32_t kQueueDepth = 4 * kMaxUnpublishedBatchCount;
  PAGEPOOL_ASSIGN(auto engine, create_io_engine(config.io_backend, kQueueDepth));
  const CommitRecord record{header_tag.value, config.start_epoch,
                            get_inherited_durable_lsn(participant.get_shared_state().header->log)};
  CommitWriter commit_writer;
  if (config.has_majority_commits()) {
    PAGEPOOL_ASSIGN(commit_writer,
                    CommitWriter::open_file(paths, record, log_attributes, config.shared_flush));
  } else if (verifies_log) {
    commit_writer = open_commit_writer(paths, record, log_attributes, config.shared_flush);
  }
  return std::make_unique<WalWriter>(
      participant, waker, paths, std::move(log_file), std::move(engine), header_tag, verifies_log,
      std::move(commit_writer), host_witness, log_attributes, std::move(slots));
}

}  // namespace pagepool
