#pragma once

#include <algorithm>

#include "pool/deferred_pages.h"

namespace pagepool {

inline constexpr const char* kLostDependencyText =
    "nothing was changed, because data that this handle has written or read may be lost; call "
    "pagepool_flush_writes first";

// The range of the uncommitted versions that a handle in deferred mode has read or written.
class CommitDependencies {
 public:
  void add_version(Lsn lsn) {
    oldest_lsn_ = std::min(oldest_lsn_, lsn);
    newest_lsn_ = std::max(newest_lsn_, lsn);
  }

  // Forgets the versions once they are committed, or once some may have been discarded.
  void update_versions(const SharedState& shared) {
    if (is_empty()) return;
    const bool is_decided = newest_lsn_ < DeferredPages(shared).get_decided_lsn();
    if (oldest_lsn_ < shared.header->deferred.discarded_lsn.load()) return discard_versions();
    if (is_decided) clear_versions();
  }

  // For versions whose server has stopped, after update_versions(). All below `end_lsn` survived.
  void confirm_versions(Lsn end_lsn) {
    if (newest_lsn_ < end_lsn) clear_versions();
  }

  // For versions whose server has stopped.
  void discard_versions() {
    is_lost |= !is_empty();
    clear_versions();
  }

  [[nodiscard]] bool is_empty() const { return newest_lsn_ == 0; }
  [[nodiscard]] Lsn get_oldest_lsn() const { return oldest_lsn_; }
  [[nodiscard]] Lsn get_newest_lsn() const { return newest_lsn_; }

  bool is_lost = false;  // Until a flush has reported it.

 private:
  void clear_versions() {
    oldest_lsn_ = kAnyVersion;
    newest_lsn_ = 0;
  }

  Lsn oldest_lsn_ = kAnyVersion;
  Lsn newest_lsn_ = 0;
};

}  // namespace pagepool
