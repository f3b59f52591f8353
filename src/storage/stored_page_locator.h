#pragma once

#include "storage/page_locator.h"
#include "storage/stored_runs.h"

namespace pagepool {

// Locates pages without shared memory, by what the files of an instance or a backup say.
class StoredPageLocator final : public PageLocator {
 public:
  // Versions from `tail_lsn` on are in the log.
  StoredPageLocator(const InstanceRecord& instance, Lsn tail_lsn, const StoredRuns& runs)
      : PageLocator(instance.page_size_bytes, instance.log_block_count),
        tail_lsn_(tail_lsn),
        runs_(runs) {}

 private:
  [[nodiscard]] Lsn get_tail_lsn() const override { return tail_lsn_; }
  [[nodiscard]] std::optional<std::uint64_t> find_run_image(PageKey key, Lsn lsn) const override {
    return runs_.find_image(key, lsn);
  }

  Lsn tail_lsn_;
  const StoredRuns& runs_;
};

}  // namespace pagepool
