#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/group_record.h"
#include "base/result.h"
#include "storage/data_paths.h"
#include "storage/manifest.h"

// With majority commits, each block of a member's commit file and of its witness continues with the
// member's state. Of the valid blocks of a file, the one with the highest sequence number counts.
namespace pagepool {

inline constexpr std::uint32_t kMemberWitnessBlockCount = 4;
// The sequence number takes the place of the LSN in a member's witness, and never restarts.
inline constexpr std::uint64_t kMemberWitnessEpoch = 1;

struct SequencedMemberRecord {
  InstanceId instance_id{};
  std::uint64_t epoch = 0;
  std::uint64_t sequence = 0;  // Rises with each change of `record`, also across starts.
  MemberRecord record;
};

// Fills `block` behind the fields that it has outside a group.
void encode_member_record(const SequencedMemberRecord& record, std::span<std::byte> block);

struct FoundMemberRecord : SequencedMemberRecord {
  std::uint32_t block_index = 0;
};

[[nodiscard]] std::optional<FoundMemberRecord> find_member_record(std::span<const std::byte> blocks,
                                                                  const InstanceId& instance_id);

// Returns nothing if the file is missing, or has no valid block.
Result<std::optional<FoundMemberRecord>> read_member_record(const std::string& path,
                                                            const InstanceId& instance_id);

// Whether only starts in the group and moves of the log have led to the manifest's `stored_epoch`.
// Both store the record first, so an interrupted one leaves it ahead.
[[nodiscard]] inline bool is_member_record_current(const SequencedMemberRecord& record,
                                                   std::uint64_t stored_epoch) {
  return record.epoch >= stored_epoch && record.epoch <= stored_epoch + 2;
}

}  // namespace pagepool
