#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "store/leaf_repairer.h"
#include "store/record_copier.h"

namespace pagepool {

// Finds the records that must leave a data segment before it is freed. None can join them later.
class VictimReader {
 public:
  VictimReader(const StoreContext& context, LeafRepairer& repairer, TransferLimit& limit,
               SegmentNumber segment);

  // Returns how long it can wait unless a transfer ends.
  Duration run_step(bool are_all_leaves_loaded);

  [[nodiscard]] SegmentNumber get_segment() const { return entry_.segment; }
  [[nodiscard]] bool is_finished() const { return phase_ >= Phase::kDone; }
  // Whether it has finished without a result, because it needs leaves or a sealed log.
  [[nodiscard]] bool is_postponed() const { return phase_ == Phase::kPostponed; }
  [[nodiscard]] const std::vector<RecordMove>& get_moves() const { return moves_; }
  [[nodiscard]] std::uint32_t get_cost_bytes() const { return cost_bytes_; }

 private:
  enum class Phase : std::uint8_t { kSummary, kLeaves, kScan, kDone, kPostponed };

  void advance_summary_read();
  // Returns false while a leaf is missing.
  bool select_live_records();
  void scan_map();
  void add_scanned_record(MapKey key, RecordLocation location);
  void add_move(const RecordMove& move);

  const StoreContext& context_;
  LeafRepairer& repairer_;
  TransferLimit& limit_;
  SegmentEntry entry_;
  Phase phase_;
  TransferBuffer summary_blocks_;
  std::shared_ptr<std::optional<Status>> read_result_;  // Null unless a read has started.
  std::uint32_t read_count_ = 0;
  std::vector<RecordEntry> records_;
  MapKey next_key_ = 0;
  std::vector<RecordMove> moves_;
  std::uint32_t cost_bytes_ = 0;
};

}  // namespace pagepool
