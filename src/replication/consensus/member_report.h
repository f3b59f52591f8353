#pragma once

#include <array>
#include <cstdint>

#include "replication/consensus/replica.h"

// The only message of Consensus. It has the sender's state, not an event, so any later one replaces
// a lost one: a heartbeat, a request for a vote and their replies are all a Heartbeat.
namespace pagepool::consensus {

enum class MemberRole : std::uint8_t {
  kFollower,
  kPreCandidate,  // It asks whether it would get the votes of the next term.
  kCandidate,
  kComparing,  // It asks each address of its list for a vote and a new id.
  kForcing,    // It deposes the reachable members for `promote --force`.
  kClaimant,   // It waits to write its claim to the key, or for the outcome.
  kPrimary,
};

// A change of it is sent at once.
struct MemberReport {
  bool operator==(const MemberReport&) const = default;

  std::uint64_t group_id = 0;
  Ballot ballot;
  Term forced_term = 0;
  MemberListId list_id{};
  // If it is `ballot.term`, that term's primary has withdrawn its lease for good. So the next term
  // needs no grace period, and `successor_id` is to stand for it, unless that is zeros.
  Term released_term = 0;
  DirectoryId successor_id{};

  MemberRole role = MemberRole::kFollower;
  bool is_list_committed = false;
  bool is_complete = false;  // And it applies what has committed.
  bool is_eligible = false;  // It would stand for a term.
  bool is_healthy = false;   // Its log accepts batches, and has the space for a term.
  bool is_restarting = false;
  bool requests_promotion = false;

  // From a primary.
  bool is_serving = false;
  bool is_blocked = false;  // Its lease has ended, perhaps because it receives nothing.
  // By the index in the list.
  std::uint8_t in_sync_voter_mask = 0;
  std::uint8_t reachable_voter_mask = 0;

  // For the receiver alone.
  bool grants_lease = false;  // From Heartbeat::echo on.
  bool grants_pre_vote = false;
  std::array<std::uint8_t, 3> unused{};
  DirectoryId replaced_id{};  // With kComparing: the receiver's id, if the sender's list has it.
};

// A time on the clock of one replicator process.
struct Timestamp {
  std::uint64_t process_id = 0;  // Random.
  BootTime time;
};

// A later release may append fields.
struct Heartbeat {
  MemberReport report;
  MemberRank rank;  // These two are as in ReplicaState.
  MemberRank log_rank;
  Lsn committed_lsn = 0;  // From a primary that has committed in its term.
  Timestamp timestamp;
  Timestamp echo;  // That of the last heartbeat from the receiver.
  std::uint64_t requests_reply = 0;
};

}  // namespace pagepool::consensus
