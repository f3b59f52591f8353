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
      std::optional<InitialState>& state = initial_states_.emplace_back();
      if (!shared.header->supervisor_liveness.is_held()) continue;
      state = {shared.header->log.published_lsn.load(),
               shared.header->stream.applied_mode.load().sequence};
    }
  }

  [[nodiscard]] bool has_log_failed() const { return has_instance(has_abandoned_writes); }
  // The former can miss a deposed primary's loss, once the writes' channels have been reused.
  [[nodiscard]] bool has_deposed_primary_lost_writes() const {
    return has_instance([](const SharedState& shared, InitialState state) {
      return shared.header->stream.applied_mode.load().sequence != state.mode_sequence &&
             shared.header->deferred.discarded_lsn.load() > state.published_lsn;
    });
  }

 private:
  struct InitialState {
    Lsn published_lsn;
    std::uint32_t mode_sequence;
  };

  [[nodiscard]] bool has_instance(bool (*predicate)(const SharedState&, InitialState)) const {
    const ScopedAtomicSection section;
    for (std::size_t index = 0; index < instances_.size(); ++index) {
      const std::optional<InitialState> state =
          index < initial_states_.size() ? initial_states_[index] : InitialState{};
      if (state && predicate(instances_[index], *state)) return true;
    }
    return false;
  }

  static bool has_abandoned_writes(const SharedState& shared, InitialState state) {
    const StreamState& stream = shared.header->stream;
    return shared.header->log.write_errno.load() != 0 ||
           stream.has_abandoned_batches(stream.applied_mode.load()) ||
           std::ranges::any_of(shared.channels.first(shared.header->used_channel_count.load()),
                               [&](const Channel& channel) {
                                 return channel.abandoned_end_lsn.load() > state.published_lsn;
                               });
  }

  const std::vector<SharedState>& instances_;
  std::vector<std::optional<InitialState>>
      initial_states_;  // Empty for an instance that had ended.
};

}  // namespace pagepool::simulation
