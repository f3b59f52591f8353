#pragma once

#include <optional>
#include <vector>

#include "storage/map/leaf_scan.h"
#include "storage/map/table_encoder.h"
#include "store/leaf_writer.h"
#include "store/store_committer.h"
#include "store/write_back_plan.h"

namespace pagepool {

// Merges the journal into the stored leaves and tables, one step of a cycle at a time, so that the
// journal stays below its limit. See "Write-back" in spec/store-format.md. It needs the segment
// table, and no loaded leaf. An interrupted step leaves nothing behind.
class MapWriteBack {
 public:
  MapWriteBack(const StoreContext& context, StoreCommitter& committer);

  // As Service::run_step().
  Duration run_step();

  [[nodiscard]] bool is_idle() const { return phase_ == Phase::kIdle; }

 private:
  enum class Phase : std::uint8_t { kIdle, kLeaves, kTurn, kTables, kCommit };

  // Each returns whether another call can continue without waiting.
  bool begin_step();
  Result<bool> advance_leaves();
  Result<bool> advance_turn();
  Result<bool> advance_tables();

  Status add_batch(LeafBatch& batch);
  void add_rest_of_part(const DirectoryPartRead& part);
  void copy_loaded_leaf(Leaf& leaf) const;

  const StoreContext& context_;
  StoreCommitter& committer_;
  StoreReader reader_;
  TransferLimit limit_;
  TransferLimit turn_limit_;  // Not paced, since all other commits wait.
  Phase phase_ = Phase::kIdle;
  std::uint64_t planned_sequence_ = 0;  // No step was due under this root.

  // The step's keys, and then the rest of a part that it splits.
  std::vector<DirectoryRange> directory_;
  MapKey merged_key_ = 0;  // The leaves below it have gone to `leaf_writer_`.
  std::optional<LeafScan> scan_;
  std::optional<LeafWriter> leaf_writer_;
  std::vector<SegmentNumber> table_segments_;  // Reserved.
  std::optional<VerifiedWrite> table_write_;
  WrittenTables written_;
};

}  // namespace pagepool
