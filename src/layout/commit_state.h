#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/page_key.h"
#include "base/units.h"
#include "platform/atomic.h"

namespace pagepool {

// How the commit record and the copy of the host witness become durable.
enum class CommitCycle : std::uint8_t {
  kSeparateSyncs,    // Each by its own sync.
  kSeparateWitness,  // The commit record by the log's next flush.
  kSharedFlush,      // Both by the log's next flush.
  kUnverified,       // --wal-verification off: no write waits for either.
};

// For a verified log.
[[nodiscard]] constexpr CommitCycle choose_commit_cycle(bool record_shares_flush,
                                                        bool witness_shares_flush) {
  if (!record_shares_flush) return CommitCycle::kSeparateSyncs;
  return witness_shares_flush ? CommitCycle::kSharedFlush : CommitCycle::kSeparateWitness;
}

[[nodiscard]] inline const char* get_commit_cycle_name(CommitCycle cycle) {
  constexpr std::array kNames = {"separate_syncs", "separate_witness", "shared_flush",
                                 "unverified"};
  return kNames.at(static_cast<std::size_t>(cycle));
}

enum class WitnessHealth : std::uint8_t { kOk, kSlow, kFailing };

// The witness is slow if most commits wait at least this long for its copy alone.
inline constexpr Duration kMaxWitnessDelay = std::chrono::milliseconds(3);

inline constexpr std::string_view kSlowWitnessRemedy = "put --state-dir on a faster or idle disk";
inline constexpr std::string_view kFailingWitnessRemedy =
    "give the server a writable --state-dir of its own";

struct WitnessState {
  // Raised before a write of the copy that is ahead of the acknowledgements, so that a successor
  // knows whether to lower it.
  Atomic<Lsn, Owner::kWalWriter> max_copy_lsn;
  Atomic<WitnessHealth, Owner::kWalWriter> health;
  // The recent mean of the time for which a durable batch waits for the copy alone.
  Atomic<Duration, Owner::kWalWriter> delay;
};

}  // namespace pagepool
