#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "layout/shared_state.h"
#include "platform/aligned_buffer.h"
#include "platform/host_witness.h"
#include "platform/io_engine.h"
#include "storage/member_record.h"
#include "wal/isolated_thread.h"
#include "wal/record_slots.h"
#include "wal/witness_delay.h"

namespace pagepool {

// Keeps the host witness current, without blocking.
//
// The copy is raised once a batch has been read back, beside its commit record. So it can be ahead
// of the acknowledgements, and must be lowered before that batch is erased. One write of it is in
// flight at a time. Each wal_writer begins with a new file, and lowers the copy by another, so that
// a late write reaches no current one. A copy that fails or stalls fails no write.
class WitnessWriter {
 public:
  // The copy can share the flush of `flushed_log`, if there is one.
  WitnessWriter(const SharedState& shared, const Waker& waker, HostWitness witness,
                std::optional<FileAttributes> flushed_log);

  // From now on each write stores `record` as it is then, and the LSNs of this class are its
  // sequence numbers. The caller awaits get_synced_lsn() without a timeout.
  void follow_member_record(const SequencedMemberRecord& record) { member_record_ = &record; }
  [[nodiscard]] Lsn get_synced_lsn() const { return synced_lsn_; }
  void store_acknowledged_lsn(Lsn lsn) const { witness_.store_acknowledged_lsn(lsn); }

  // Unless `is_awaited`, the copy follows the acknowledgements every 100 ms.
  void run_step(bool is_awaited, TimePoint now);

  // The log is durable, and has been read back, below `lsn`.
  void raise_copy(Lsn lsn, TimePoint now);
  // Stores `lsn`, the end of a durable batch, in the mapped file, unless the batch has to wait for
  // the copy. After that the batch must be published.
  [[nodiscard]] bool try_acknowledge(Lsn lsn, TimePoint now);
  // Returns true once the copy is durably at most LogState::published_lsn.
  [[nodiscard]] bool try_lower_copy();

  // A copy that shares the log's flush is written through the log's engine, by the rest.
  [[nodiscard]] bool shares_flush() const { return direct_file_ != nullptr; }
  void enqueue_write(IoEngine& engine);
  [[nodiscard]] static bool owns_tag(std::uint64_t tag) { return tag == kTag; }
  void handle_completion(const IoCompletion& completion, TimePoint now);
  // Whether the next flush should wait for a write in flight.
  [[nodiscard]] bool delays_flush(TimePoint now) { return direct_write_ && !has_timed_out(now); }
  // Returns the LSN that a flush makes durable if it starts now, or 0 if the copy needs none.
  [[nodiscard]] Lsn get_unflushed_lsn() const {
    return written_lsn_ > synced_lsn_ ? written_lsn_ : 0;
  }
  [[nodiscard]] std::uint64_t get_replacement_count() const { return replacement_count_; }
  // Takes the results of those two at the start of the flush.
  void handle_flush(Lsn lsn, std::uint64_t replacement_count) {
    if (replacement_count == replacement_count_) synced_lsn_ = std::max(synced_lsn_, lsn);
  }
  // A failed flush may have discarded any write that no earlier one covered.
  void forget_unflushed_writes();

 private:
  static constexpr std::uint64_t kTag = UINT64_MAX;

  enum class Job : std::uint8_t { kNone, kReplace, kWrite, kCheck };

  struct DirectWrite {
    std::shared_ptr<const File> file;
    Lsn lsn;  // 0 if the write no longer counts.
  };

  // No new copy has less.
  [[nodiscard]] Lsn get_min_lsn() const {
    return member_record_ == nullptr ? witness_.get_acknowledged_lsn() : member_record_->sequence;
  }
  [[nodiscard]] bool try_choose_block();
  void encode_block(Lsn lsn, std::span<std::byte> bytes) const;
  void record_write(Lsn lsn);
  void repair_mapped_file();
  void start_next_job(TimePoint now);
  void start_job(Job job, Lsn lsn);
  Status run_job();
  void finish_job(const Status& result, TimePoint now);
  void adopt_new_copy();
  void handle_failure(const Error& error, TimePoint now);
  [[nodiscard]] bool has_timed_out(TimePoint now);
  void record_delay(Duration delay);

  LogState& log_;
  const Waker& waker_;
  HostWitness witness_;
  std::optional<FileAttributes> flushed_log_;
  SharedFlushPolicy flush_policy_;
  const SequencedMemberRecord* member_record_ = nullptr;
  RecordSlots member_slots_;
  std::uint32_t block_index_ = 0;  // Of the last write.

  // A job has these while it runs.
  std::shared_ptr<IsolatedThread> thread_;
  Job job_ = Job::kNone;
  Lsn job_lsn_ = 0;
  std::vector<std::byte> job_bytes_;
  File copy_;  // Its descriptor belongs to the thread.
  std::optional<FileAttributes> flush_sharing_copy_;

  std::shared_ptr<const File> direct_file_;
  std::optional<DirectWrite> direct_write_;
  AlignedBuffer direct_buffer_{kBlockSizeBytes};

  bool is_awaited_ = false;
  bool needs_replacement_ = true;
  bool has_failed_ = false;  // Until the next replacement.
  std::uint64_t replacement_count_ = 0;
  Lsn requested_lsn_ = 0;
  Lsn written_lsn_ = 0;
  Lsn synced_lsn_ = 0;
  TimePoint retry_time_;
  TimePoint unawaited_write_time_;
  TimePoint copy_check_time_;
  TimePoint mapping_check_time_;

  Duration timeout_;
  std::optional<TimePoint> timeout_start_time_;  // Each completion clears it.
  TimePoint timeout_report_time_;
  std::optional<TimePoint> delay_start_time_;
  Lsn sampled_lsn_ = 0;  // `synced_lsn_` at the last sample of `delay_`.
  WitnessDelay delay_;
};

}  // namespace pagepool
