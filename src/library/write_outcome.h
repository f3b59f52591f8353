#pragma once

#include <optional>

#include "layout/shared_state.h"

// What became of the writes of a start whose supervisor has ended.
namespace pagepool::library {

// Whether a request that has not completed is known to have had no effect.
[[nodiscard]] inline bool has_drained_requests(const SharedState& shared) {
  return shared.header->restart.has_reached(RestartStage::kDrained);
}

// Whether the functions below can tell more after a later start.
[[nodiscard]] inline bool awaits_recovery(const SharedState& shared) {
  return !has_drained_requests(shared) && shared.header->stable.recovered_lsn.load() == 0;
}

// Returns the LSN below which a later start has recovered every write that was ordered and not
// discarded, and from which it has recovered none. Returns nothing if that is unknown.
[[nodiscard]] std::optional<Lsn> find_recovered_lsn(const SharedState& shared);

// Returns the result of the write at `position`, which may be kOutcomeUnknown, or nothing if the
// write has had no effect and never will.
[[nodiscard]] std::optional<WriteResult> find_write_outcome(const SharedState& shared,
                                                            ChannelIndex channel_index,
                                                            std::uint64_t position);

}  // namespace pagepool::library
