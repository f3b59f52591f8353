#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "simulation/scheduler.h"
#include "simulation/workload.h"

namespace pagepool::simulation {

// Tells whether the log of a running instance was in a failed state at any time since its creation.
class LogFailureObserver {
 public:
  explicit LogFailureObserver(const Workload& workload) : instances_(workload.instances) {
    const ScopedAtomicSection section;
    for (const SharedState& shared : instances_) {
      std::optional<Lsn>& lsn = initial_lsns_.emplace_back();
      if (shared.header->supervisor_liveness.is_held())
        lsn = shared.header->log.published_lsn.load();
    }
  }

  [[nodiscard]] bool has_log_failed() const {
    const ScopedAtomicSection section;
    for (std::size_t index = 0; index < instances_.size(); ++index) {
      const std::optional<Lsn> lsn = index < initial_lsns_.size() ? initial_lsns_[index] : Lsn{0};
      if (lsn && has_abandoned_writes(instances_[index], *lsn)) return true;
    }
    return false;
  }

 private:
  static bool has_abandoned_writes(const SharedState& shared, Lsn first_lsn) {
    const StreamState& stream = shared.header->stream;
    return shared.header->log.write_errno.load() != 0 ||
           stream.has_abandoned_batches(stream.applied_mode.load()) ||
           std::ranges::any_of(shared.channels.first(shared.header->used_channel_count.load()),
                               [&](const Channel& channel) {
                                 return channel.abandoned_end_lsn.load() > first_lsn;
                               });
  }

  const std::vector<SharedState>& instances_;
  std::vector<std::optional<Lsn>> initial_lsns_;  // Empty for an instance that had ended.
};

}  // namespace pagepool::simulation
