#pragma once

#include <memory>
#include <vector>

#include "store/store_context.h"

namespace pagepool {

// Consecutive slots that one commit seals.
struct SealedSlots {
  Lsn first_lsn = 0;
  Lsn end_lsn = 0;
  std::vector<SlotEntry> slots;
  std::vector<std::vector<RecordEntry>> records;  // By element of `slots`.
};

// Steps 1 and 2 of a commit that seals. It repeats what fails.
class SealJob {
 public:
  virtual ~SealJob() = default;

  // Returns how long it can wait unless a transfer ends.
  virtual Duration run_step() = 0;
  // Null until all that they name is verified.
  [[nodiscard]] virtual JournalChanges* get_changes() = 0;
};

// Writes each slot's summary behind its batches.
[[nodiscard]] std::unique_ptr<SealJob> create_summary_job(const StoreContext& context,
                                                          TransferLimit& limit, SealedSlots slots);

// For the slots of `wal_segments`: copies the newest record of each key into the store.
[[nodiscard]] std::unique_ptr<SealJob> create_copy_job(const StoreContext& context,
                                                       TransferLimit& limit,
                                                       const SealedSlots& slots);

}  // namespace pagepool
