#pragma once

#include <optional>
#include <vector>

#include "layout/shared_state.h"
#include "platform/host_witness.h"
#include "storage/log_scanner.h"
#include "storage/member_record.h"

// The start of a member of a group with majority commits. See journal/decisions/member-log.md.
namespace pagepool {

// A member starts with an older disk too, so its host witness is not the one that recovery checks.
[[nodiscard]] HostWitnessKey make_member_witness_key(const DataPaths& paths,
                                                     const SharedState& shared);

// Returns nothing for a new directory, for one that has lost its commit file, and for one that was
// changed outside its group. `instance` is as stored.
Result<std::optional<SequencedMemberRecord>> load_member_record(const DataPaths& paths,
                                                                const InstanceRecord& instance);

// What a start has found beside the data directory.
struct FoundMemberWitness {
  std::optional<SequencedMemberRecord> copy;
  std::uint64_t mapped_sequence = 0;  // No rollback of a disk lowers it.
};

// Returns the state with which the member starts. Its id is `new_id` unless both records are there
// and name the same directory. `committed` and `end` describe the recovered log.
[[nodiscard]] StoredMemberState choose_member_state(
    const std::optional<SequencedMemberRecord>& stored, const FoundMemberWitness& witness,
    const LogEnd& committed, const LogEnd& end, const DirectoryId& new_id);

// Initializes MemberState and the uncommitted tail, and stores the commit record. Call it once the
// committed batches of `log` are published, and before the new epoch is stored.
Status recover_member(const DataPaths& paths, HeaderTag header_tag,
                      const std::optional<SequencedMemberRecord>& stored, const LogScan& log,
                      const SharedState& shared);

// Durably gives the witness the state of recover_member(). Call it before any other process starts.
Result<HostWitness> create_member_witness(const DataPaths& paths, const SharedState& shared);

// What a member keeps when its log moves to another directory.
struct MovedMemberLog {
  SequencedMemberRecord record;
  LogRing previous_log;
  std::vector<DecodedBatch> uncommitted_batches;
};

// Stores that in the staged log of `paths` and beside it. `instance` is about to be stored.
Status stage_member_log(const DataPaths& paths, const InstanceRecord& instance,
                        const MovedMemberLog& member);

}  // namespace pagepool
