#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "layout/shared_state.h"
#include "platform/aligned_buffer.h"
#include "platform/background_task.h"
#include "platform/clock.h"
#include "platform/file.h"
#include "platform/io_engine.h"
#include "wal/batch_encoder.h"
#include "wal/commit_writer.h"
#include "wal/excluded_ranges.h"
#include "wal/member_recorder.h"
#include "wal/slot_files.h"
#include "wal/witness_writer.h"

namespace pagepool {

// Makes batches durable in the local log.
//
// A failed sync can discard the data of any write, after which another sync succeeds without it. So
// a sync proves a write durable only if no other sync's result is outstanding; otherwise the write
// is also read back. To keep that rare, many writes but only one sync are in flight. Each other
// write of the same batch can supply its bytes once between the sync and the read, and so requires
// one more sync and read.
//
// Another program's sync is invisible, and Linux reports a failed flush of the device only to its
// caller. So `verifies_log` reads every batch back.
//
// Only then may the commit record and the host witness name the batch. If they share the log's
// flush, a cycle is: read the last flush's batches back; write the records beside the next batch;
// flush once for all of them. See journal/decisions/commit-cycle.md.
class LogAppender {
 public:
  // `log_file` holds a shared lock, which shows successors that its I/O may be in flight. With
  // `slots`, the batches go to their segments instead.
  LogAppender(const SharedState& shared, File log_file, std::unique_ptr<IoEngine> engine,
              WitnessWriter& witness, bool verifies_log = false, CommitWriter commit_writer = {},
              std::unique_ptr<SlotFiles> slots = nullptr);

  // From now on the commit record and the witness get the states of `recorder`, for empty batches
  // too, and a batch is durable once that has shown it.
  void follow_member_recorder(MemberRecorder& recorder);

  // The next submit_writes() writes `batch`, so the caller records it in between.
  void append_batch(const std::shared_ptr<const BufferedBatch>& batch);

  // Starts the writes that are new, overdue or to be repeated after a failure.
  void submit_writes(TimePoint now);

  // Reaps completions and advances LogState::oldest_in_flight_lsn.
  void process_completions(TimePoint now);

  // Returns the LSN below which all batches are durable, and stored in the commit file unless
  // they are empty.
  [[nodiscard]] Lsn get_durable_lsn() const;
  // Whether a batch that is not full should start now instead of collecting more writes.
  [[nodiscard]] bool accepts_partial_batch(TimePoint now) const;
  [[nodiscard]] CommitCycle get_commit_cycle() const;

  // Returns the last errno value once repeating the writes has failed too often, and otherwise 0.
  [[nodiscard]] int get_stop_errno() const { return stop_errno_; }

  // Call it in each step once the unpublished batches are abandoned. Returns true when zeros, or
  // other segments, have durably replaced them, so that no recovery applies them, and batches can
  // be appended again.
  // `prepare_erasure` gets their first LSN, and may block.
  bool try_erase_abandoned_batches(TimePoint now, std::function<Status(Lsn)> prepare_erasure = {});

  // Whether a file that gets the next batches has been removed.
  [[nodiscard]] bool has_unlinked_file() const;
  [[nodiscard]] const ExcludedRanges& get_excluded_ranges() const { return excluded_ranges_; }
  [[nodiscard]] int get_io_descriptor() const { return engine_->get_descriptor(); }
  [[nodiscard]] std::uint64_t take_written_bytes() { return engine_->take_written_bytes(); }

 private:
  static constexpr Lsn kNoBatch = UINT64_MAX;

  struct BatchImage {
    std::shared_ptr<const BufferedBatch> batch;
    LogTarget target;                     // From its first request on.
    std::optional<TimePoint> start_time;  // Of the first write.
    std::uint32_t in_flight_count = 0;
    std::uint32_t read_count = 0;  // Of those in flight.
    // Set once a write has ended: a sync with at least this tag covers it.
    std::optional<std::uint64_t> first_sync_tag;
    bool has_predecessor_io = false;           // When any of its writes started.
    std::uint32_t late_write_count = 0;        // Other writes that may make a read-back match.
    std::uint32_t matching_read_count = 0;     // Since the last failure.
    std::uint64_t first_counted_sync_tag = 0;  // Earlier syncs preceded the last matching read.
    bool has_overlapped_sync = false;          // A sync of this instance may have discarded it.
    bool was_unreadable = false;
    bool is_durable = false;
    bool is_excluded = false;  // Published, with stuck I/O that `excluded_ranges_` covers.
  };
  struct Attempt {
    [[nodiscard]] bool is_write() const {
      return operation == IoOperation::kWrite || operation == IoOperation::kDurableWrite;
    }
    [[nodiscard]] bool is_sync() const {
      return operation == IoOperation::kSyncData || operation == IoOperation::kDurableWrite;
    }

    IoOperation operation;
    Lsn batch_lsn;                // For a sync, the oldest batch that it covers, or kNoBatch.
    std::uint64_t failure_count;  // When it started.
    TimePoint start_time;
    std::uint64_t sync_tag;  // For a read, of the sync that it verifies.
    AlignedBuffer read_back_buffer;
    bool is_obsolete = false;  // Its image no longer exists.
    Lsn commit_lsn = 0;        // The records that a sync covers.
    Lsn witness_lsn = 0;
    std::uint64_t witness_replacement_count = 0;
    LogTarget target;
    std::shared_ptr<const BufferedBatch> batch;  // Has the buffer of a write.
  };

  using ImageIterator = std::map<Lsn, BatchImage>::iterator;

  [[nodiscard]] bool has_sync_since(TimePoint time) const;
  [[nodiscard]] bool has_overdue_attempt(Lsn batch_lsn, TimePoint now) const;
  [[nodiscard]] std::uint32_t count_late_writes(Lsn batch_lsn) const;
  [[nodiscard]] bool try_open_target(Lsn batch_lsn, BatchImage& image, TimePoint now);
  void enqueue_request(IoOperation operation, Lsn batch_lsn, TimePoint now,
                       std::uint64_t sync_tag = 0);
  void enqueue_sync(Lsn batch_lsn, TimePoint now);
  void enqueue_records(TimePoint now);
  [[nodiscard]] Lsn get_verified_lsn() const;
  void publish_member_state();
  [[nodiscard]] bool has_attempt(IoOperation operation, TimePoint min_start_time,
                                 TimePoint max_start_time = TimePoint::max()) const;
  [[nodiscard]] bool has_unflushed_record() const;
  [[nodiscard]] bool needs_record_sync() const;
  [[nodiscard]] AlignedBuffer take_read_back_buffer(std::size_t size_bytes);
  [[nodiscard]] bool is_cycle_incomplete(TimePoint now);
  void handle_flush(const Attempt& attempt, std::uint64_t sync_tag, TimePoint now);
  void mark_durable(BatchImage& image, TimePoint now);
  void handle_sync(Lsn batch_lsn, std::uint64_t sync_tag, TimePoint now);
  void handle_read(BatchImage& image, const Attempt& attempt, int system_errno, TimePoint now);
  void handle_matching_read(BatchImage& image, std::uint64_t sync_tag, TimePoint now);
  void handle_completion(const IoCompletion& completion, TimePoint now);
  void handle_failure(int system_errno, const std::string& path, std::uint64_t start_failure_count,
                      TimePoint now);
  ImageIterator remove_image(ImageIterator image);
  void release_published_images(TimePoint now);
  [[nodiscard]] bool has_abandoned_io(Lsn first_lsn) const;

  const SharedState& shared_;
  LogState& log_;
  SharedFile log_file_;
  std::unique_ptr<SlotFiles> slots_;  // Null for a ring.
  bool verifies_log_;
  CommitWriter commit_writer_;
  WitnessWriter& witness_;
  MemberRecorder* member_recorder_ = nullptr;
  std::map<Lsn, BatchImage> images_;           // Unpublished, or with a write in flight.
  std::map<std::uint64_t, Attempt> attempts_;  // By I/O tag.
  std::uint64_t next_tag_ = 0;
  std::vector<IoCompletion> completions_;
  std::vector<AlignedBuffer> huge_read_buffers_;  // Unused ones.
  std::optional<TimePoint> cycle_end_time_;       // The next flush waits for no later batch.
  bool has_predecessor_io_ = true;
  const Lsn predecessor_end_lsn_ = log_.ordered_lsn.load();  // That I/O is below it.
  ExcludedRanges excluded_ranges_;
  bool is_predecessor_io_excluded_;
  std::uint64_t failure_count_ = 0;
  // Counts only the attempts that started after the last failure that it counted.
  std::uint32_t consecutive_failure_count_ = 0;
  std::uint64_t last_counted_failure_ = 0;  // A value of failure_count_.
  int stop_errno_ = 0;
  Duration average_write_latency_{};
  TimePoint retry_time_;
  TimePoint member_retry_time_;  // Its records are written while the log has stopped too.
  TimePoint erase_time_;         // The earliest start of the next `erase_task_`.
  BackgroundTask erase_task_;
  bool has_finished_erase_task_ = false;
  std::unique_ptr<IoEngine> engine_;  // Last, so that it is destroyed before the buffers.
};

}  // namespace pagepool
