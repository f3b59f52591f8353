#pragma once

#include <deque>
#include <memory>

#include "store/seal_job.h"
#include "store/slot_assigner.h"
#include "store/store_committer.h"

namespace pagepool {

// Enters the log's complete slots into the map, in order, and so raises the tail.
class Sealer {
 public:
  Sealer(const StoreContext& context, StoreCommitter& committer, const SlotAssigner& assigner,
         const SpacePolicy& policy);

  // As Service::run_step().
  Duration run_step();

  // Has the log end its slot if that frees the records of removed pages, at most a few times per
  // second.
  void request_seal_of_truncations();

  [[nodiscard]] bool is_idle() const { return jobs_.empty(); }

 private:
  struct Job {
    Lsn end_lsn;
    std::unique_ptr<SealJob> work;
  };

  [[nodiscard]] bool has_log_file() const { return context_.map.get_root().log_segment_count != 0; }
  [[nodiscard]] std::size_t get_max_job_count() const;
  // Returns the cost of the records that one job may copy.
  [[nodiscard]] std::uint64_t get_max_copy_bytes() const;
  [[nodiscard]] Lsn get_sealable_lsn() const;
  // Returns how much somebody waits for sealing, from 0 to 1.
  [[nodiscard]] double compute_urgency() const;
  Status check_log_is_writable() const;
  void serve_checkpoint_request();
  // Returns false if a slot that is complete does not fit `next_slots_`.
  bool collect_slots();
  // Returns the time until the next job is due.
  Duration start_job();
  void form_commit(Commit& commit);

  const StoreContext& context_;
  StoreCommitter& committer_;
  const SlotAssigner& assigner_;
  const SpacePolicy& policy_;
  LogState& log_;
  TransferLimit summary_limit_;
  TransferLimit copy_limit_;
  SealedSlots next_slots_;  // Those of the next job.
  std::uint64_t next_cost_bytes_ = 0;
  TimePoint first_slot_time_;
  TimePoint truncation_check_time_;
  std::deque<Job> jobs_;
  bool has_request_ = false;  // For the first of `jobs_`.
};

}  // namespace pagepool
