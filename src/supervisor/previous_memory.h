#pragma once

#include <optional>
#include <string>
#include <vector>

#include "pool/stopped_pool.h"
#include "storage/data_paths.h"
#include "supervisor/instance_memory.h"

namespace pagepool {

// The segments of earlier starts, which exist as long as any process has them attached. A start
// either takes the chunks over with their pages, or frees them except around pins. Call the methods
// in the order of their declarations. A start that is killed in any of them can be repeated.
class PreviousMemory {
 public:
  // Finds the segments through the segment file. No thread of an earlier service may be left.
  PreviousMemory(DataPaths paths, const InstanceId& instance_id);

  [[nodiscard]] ExistingChunks get_chunks() const;

  // Frees the chunks, and returns true, if there are any and a pool with `config` cannot use them.
  bool release_incompatible_chunks(const InstanceConfig& config);

  // Creates the memory of the new start around the chunks. The frames that earlier processes still
  // use become its inherited pins. Beyond `committed_bytes`, a rollback may have released them.
  Result<InstanceMemory> create_memory(InstanceConfig config, std::uint64_t pool_bytes,
                                       std::uint64_t committed_bytes);

  // Returns how many of the first extents of that memory are populated.
  [[nodiscard]] std::uint32_t get_adopted_extent_count() const { return adopted_extent_count_; }

  // After recovery and create_initial_pool(). Adopts the pages, and reports the end of the log to
  // the processes of the earlier starts. From here on the new start may write frames.
  void finish_takeover(const SharedState& shared);

 private:
  [[nodiscard]] std::span<const StoppedPool> get_all_pools() const {
    return pools_.empty() ? dropped_pools_ : pools_;
  }
  void attach_chunks();
  [[nodiscard]] std::optional<std::string> find_incompatibility(const InstanceConfig& config) const;
  Status record_owner(int segment_id) const;
  void record_start(const SharedState& shared) const;
  void inherit_extents(const SharedState& shared, std::uint32_t extent_count,
                       std::uint32_t committed_count);

  DataPaths paths_;
  std::vector<StoppedPool> pools_;          // Newest first.
  std::vector<int> owner_ids_;              // The StableHeader::owner_segment_id of each.
  std::vector<StoppedPool> dropped_pools_;  // No later start will know of them.
  // Those of the newest pool, by index. Empty unless its pages can be adopted.
  std::vector<std::optional<SharedSegment>> chunks_;
  std::uint32_t adopted_extent_count_ = 0;
};

// For a supervisor that has released its liveness lock and killed its processes. Frees the frames,
// except the huge pages that contain a pinned one, the descriptors and the page table.
void release_instance_memory(const SharedState& shared);

}  // namespace pagepool
