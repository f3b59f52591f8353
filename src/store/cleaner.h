#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "store/record_copier.h"
#include "store/slot_assigner.h"
#include "store/store_committer.h"
#include "store/victim_reader.h"

namespace pagepool {

// Frees data segments, by the rules of "The cleaner" in spec/store-format.md. A *pass* takes the
// best victims whose live records fill up to three segments, and divides the records among those by
// age. One pass reads while another writes. See journal/decisions/cleaner.md.
class Cleaner {
 public:
  Cleaner(const StoreContext& context, StoreCommitter& committer, const SlotAssigner& assigner,
          const SpacePolicy& policy, LeafRepairer& repairer);

  // As Service::run_step(). `surplus_count` more segments than the headroom needs are to be freed.
  Duration run_step(std::uint64_t surplus_count, bool are_all_leaves_loaded);

  [[nodiscard]] bool is_idle() const { return passes_.empty(); }

 private:
  enum class Phase : std::uint8_t { kSelect, kRead, kWrite, kCommit, kDone };
  struct Pass {
    Phase phase = Phase::kSelect;
    std::uint64_t max_output_count = 0;
    std::vector<SegmentNumber> victims;
    std::list<VictimReader> readers;           // Only in Phase::kSelect.
    std::vector<SegmentNumber> freed_victims;  // The pass moves all of their records.
    std::optional<RecordCopier> copier;
  };
  struct Postponement {
    TimePoint end_time;
    Duration delay{};
    std::optional<RecordEntry> unreadable_record;  // It ends early when this is no longer live.
  };

  [[nodiscard]] bool needs_space(std::uint64_t surplus_count) const;
  [[nodiscard]] double compute_urgency() const;
  [[nodiscard]] bool is_eligible(SegmentNumber segment) const;
  [[nodiscard]] std::vector<SegmentNumber> choose_victims(std::uint64_t max_output_count) const;
  void start_pass(std::uint64_t surplus_count);
  Duration advance_pass(Pass& pass, bool are_all_leaves_loaded);
  [[nodiscard]] std::vector<RecordMove> choose_moves(Pass& pass,
                                                     std::uint64_t max_output_count) const;
  void plan_pass(Pass& pass);
  void check_records(Pass& pass);
  void abandon_pass(Pass& pass);
  void postpone_victim(SegmentNumber segment, std::optional<RecordEntry> unreadable_record);
  void request_commit(Pass& pass);
  void form_commit(const Pass& pass, Commit& commit);

  const StoreContext& context_;
  StoreCommitter& committer_;
  const SlotAssigner& assigner_;
  const SpacePolicy& policy_;
  LeafRepairer& repairer_;
  TransferLimit limit_;
  std::list<Pass> passes_;
  std::map<SegmentNumber, Postponement> postponed_victims_;
  // After a search without a result, the next waits for this time, or for a commit if space is
  // needed.
  TimePoint search_time_;
  std::uint64_t searched_sequence_ = 0;
};

}  // namespace pagepool
