#pragma once

#include <algorithm>
#include <utility>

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
    const Lsn decided_lsn = DeferredPages(shared).get_decided_lsn();
    update_versions(decided_lsn, shared.header->deferred.discarded_lsn.load());
  }
  void update_versions(Lsn decided_lsn, Lsn discarded_lsn) {
    if (oldest_lsn_ < discarded_lsn) return discard_versions();
    if (newest_lsn_ < decided_lsn) clear_versions();
  }

  // For versions whose server has stopped, after update_versions(). All below `end_lsn` survived.
  void confirm_versions(Lsn end_lsn) {
    oldest_lsn_ = std::max(oldest_lsn_, end_lsn);
    if (newest_lsn_ < end_lsn) clear_versions();
  }

  // For versions whose server has stopped.
  void discard_versions() {
    is_lost |= !is_empty();
    oldest_lost_lsn_ = std::min(oldest_lost_lsn_, oldest_lsn_);
    clear_versions();
  }

  // Returns the oldest version that may have been lost since the last call, or kAnyVersion.
  [[nodiscard]] Lsn take_oldest_lost_lsn() { return std::exchange(oldest_lost_lsn_, kAnyVersion); }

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
  Lsn oldest_lost_lsn_ = kAnyVersion;
};

}  // namespace pagepool
