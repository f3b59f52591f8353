#pragma once

#include <unordered_map>

#include "storage/page_locator.h"
#include "storage/stored_runs.h"

namespace pagepool {

// The records of a packed log, by version.
using LogExtents = std::unordered_map<Lsn, LogExtent>;

// Locates pages without shared memory, by what the files of an instance or a backup say.
class StoredPageLocator final : public PageLocator {
 public:
  // Versions from `tail_lsn` on are in the log: at their `extents`, or else as plain pages.
  StoredPageLocator(const InstanceRecord& instance, Lsn tail_lsn, const StoredRuns& runs,
                    const LogExtents* extents = nullptr)
      : PageLocator(instance.page_size_bytes, instance.log_block_count),
        tail_lsn_(tail_lsn),
        runs_(runs),
        extents_(extents) {}

 private:
  [[nodiscard]] Lsn get_tail_lsn() const override { return tail_lsn_; }
  [[nodiscard]] LogExtent get_log_extent(Lsn lsn) const override {
    if (extents_ == nullptr || !extents_->contains(lsn))
      return {lsn * kBlockSizeBytes, page_size_bytes_};
    return extents_->at(lsn);
  }
  [[nodiscard]] std::optional<std::uint64_t> find_run_image(PageKey key, Lsn lsn) const override {
    return runs_.find_image(key, lsn);
  }

  Lsn tail_lsn_;
  const StoredRuns& runs_;
  const LogExtents* extents_;
};

}  // namespace pagepool
