#pragma once

#include <optional>
#include <vector>

#include "layout/shared_state.h"
#include "storage/changed_pages.h"
#include "storage/data_paths.h"

namespace pagepool {

// While a member of the group is out of sync, adds what leaves the log to the ChangedPages on disk.
class ChangeRecorder {
 public:
  ChangeRecorder(const SharedState& shared, const DataPaths& paths)
      : shared_(shared), paths_(paths) {}

  // Notes the changes from the log's tail to `end_lsn`. It does not block.
  void collect_changes(Lsn end_lsn);
  // Call it next, on any thread, and before the tail moves. A failure only ends the stored range.
  void persist_changes();

 private:
  const SharedState& shared_;
  const DataPaths& paths_;
  std::optional<ChangedPages> pages_;
  bool has_failed_ = false;
  // From collect_changes().
  Lsn departure_lsn_ = 0;
  Lsn first_lsn_ = 0;
  Lsn end_lsn_ = 0;
  std::vector<PageKey> written_keys_;
  std::vector<Truncation> truncations_;
};

}  // namespace pagepool
