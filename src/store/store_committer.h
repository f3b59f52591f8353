#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "store/root_write.h"
#include "store/store_context.h"
#include "store/verified_write.h"

namespace pagepool {

// A commit with a journal record. Whatever `changes` names has been verified.
struct Commit {
  JournalChanges changes;
  // A copy of the current root, in which a job changes the tail's fields or the segment count.
  StoreRoot root;
};

// Steps 3 to 6 of "Order of writes" in spec/store-format.md, for one commit at a time. Jobs get
// their turns in the order of their requests. A commit that has been formed is repeated until it
// succeeds, unless the process ends.
class StoreCommitter {
 public:
  // No other commit comes between this call and step 6. It may leave the commit empty.
  using FormFunction = std::function<void(Commit&)>;
  // Runs after step 6.
  using DoneFunction = std::function<void()>;
  // Receives each location that step 6 replaces, and the new one. For a location that a truncation
  // clears, the key is the truncation's first.
  using LocationObserver = std::function<void(MapKey, RecordLocation, RecordLocation)>;

  // If a predecessor has recorded a commit and not applied it, run_step() completes that first.
  // context.map is that of the recorded root.
  explicit StoreCommitter(const StoreContext& context);

  // As Service::run_step().
  Duration run_step();

  // False until the predecessor's commit is complete. No other job may run before.
  [[nodiscard]] bool is_ready() const { return !is_inherited_; }

  void request_commit(FormFunction form, DoneFunction on_done = {});
  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }

  // For write-back. The first call joins the queue, and a later one returns true. No other commit
  // is then made until the commit of commit_write_back() has been applied, or end_turn().
  [[nodiscard]] bool acquire_write_back_turn();
  // Steps 4 to 6. written.root follows the current root. The turn ends before `on_done` runs.
  void commit_write_back(WrittenTables written, DoneFunction on_done);
  // Gives up the turn, or the request for it.
  void end_turn();

  // Returns how full the journal is, by bytes or by segments. From 1 on, only write-backs commit.
  [[nodiscard]] double get_journal_fill() const;

  // `extend` runs after each FormFunction.
  void set_commit_extension(FormFunction extend) { extend_commit_ = std::move(extend); }
  void set_location_observer(LocationObserver observer) { observe_location_ = std::move(observer); }

 private:
  enum class Phase : std::uint8_t { kIdle, kWriteBackTurn, kJournal, kRoot, kMemory };
  struct Request {
    FormFunction form;  // Empty for write-back.
    DoneFunction on_done;
  };

  void begin_turn();
  void advance_journal_write();
  void advance_root_write();
  // Returns true once all are applied.
  bool apply_locations();

  [[nodiscard]] bool can_append_record() const;
  [[nodiscard]] std::optional<StoreAddress> find_record_address(std::size_t size_bytes);
  void start_journal_write();
  void record_root();
  void apply_to_map();
  void replace_location(MapKey key, RecordLocation old_location, RecordLocation new_location);
  void finish_commit();

  const StoreContext& context_;
  FormFunction extend_commit_;
  LocationObserver observe_location_;
  std::deque<Request> requests_;
  Phase phase_ = Phase::kIdle;
  bool is_inherited_ = false;
  Duration pause_ = Duration::max();  // What the current step waits for, besides I/O.

  // The commit in progress.
  DoneFunction on_done_;
  Commit commit_;
  JournalRecord record_;
  std::optional<WrittenTables> written_tables_;
  Table<SegmentEntry> written_segments_;  // Those of `written_tables_`.
  StoreRoot root_;
  // What step 6 has yet to apply of `record_`.
  std::span<const MapTruncation> remaining_truncations_;
  std::span<const RecordEntry> remaining_pages_;

  TransferLimit limit_;
  std::optional<VerifiedWrite> journal_write_;
  std::optional<SegmentNumber> new_journal_segment_;  // Reserved for `record_`.
  std::uint32_t failed_append_count_ = 0;

  std::optional<RootWrite> root_write_;
};

}  // namespace pagepool
