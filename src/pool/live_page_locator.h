#pragma once

#include "pool/log_index.h"
#include "pool/run_table.h"
#include "storage/page_locator.h"

namespace pagepool {

// Locates the pages of a running instance. Any process may use it, beside the checkpointer.
class LivePageLocator final : public PageLocator {
 public:
  explicit LivePageLocator(const SharedState& shared)
      : PageLocator(shared.get_config().page_size_bytes, shared.get_config().log_block_count),
        shared_(shared) {}

 private:
  [[nodiscard]] Lsn get_tail_lsn() const override { return shared_.header->log.tail_lsn.load(); }
  [[nodiscard]] LogExtent get_log_extent(Lsn lsn) const override {
    return LogIndex(shared_).get_extent(lsn);
  }
  [[nodiscard]] std::optional<std::uint64_t> find_run_image(PageKey key, Lsn lsn) const override {
    const std::optional<std::uint64_t> slot = RunTable(shared_).find_slot(key, lsn);
    return slot ? std::optional(*slot * shared_.get_config().page_size_bytes) : std::nullopt;
  }

  const SharedState& shared_;
};

}  // namespace pagepool
