#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "base/page_key.h"
#include "base/result.h"
#include "platform/aligned_buffer.h"
#include "platform/file.h"
#include "storage/data_paths.h"
#include "storage/member_record.h"

// The last batch of a log looks the same whether it is torn or damaged. So before a batch is
// acknowledged, a second synced write stores its end in the commit file, in any one of the slots.
namespace pagepool {

// A slot is one block, and is not reused while a write to it is in flight. So each wal_writer has
// its own range of slots, and the file lock with that range's index.
inline constexpr std::uint32_t kCommitRangeCount = 8;
inline constexpr std::uint32_t kSlotsPerCommitRange = 4;
inline constexpr std::uint32_t kCommitSlotCount = kCommitRangeCount * kSlotsPerCommitRange;
inline constexpr std::uint64_t kCommitFileSizeBytes = kCommitSlotCount * kBlockSizeBytes;

struct CommitRecord {
  std::uint64_t header_tag = 0;  // Identifies the log.
  std::uint64_t epoch = 0;
  Lsn durable_lsn = 0;
};

// With `member`, record.durable_lsn is its committed LSN, below which no batch is ever discarded.
void encode_commit_record(const CommitRecord& record, std::span<std::byte> slot,
                          const SequencedMemberRecord* member = nullptr);

using CommitSlotSet = std::bitset<kCommitSlotCount>;

// Durably stores `record` in all slots except `skipped_slots` and those that others have locked.
Status reset_commit_slots(const File& file, const CommitRecord& record,
                          CommitSlotSet skipped_slots = {},
                          const SequencedMemberRecord* member = nullptr);
// The same for the file of `paths`, which it creates if necessary. Without disk space for it, it
// removes the file, so that the log's writes do not fail too.
Status reset_commit_file(const DataPaths& paths, const CommitRecord& record);

// The same for a member, whose file is never removed. It spares the block of the previous record.
Status store_member_record(const DataPaths& paths, std::uint64_t header_tag,
                           const SequencedMemberRecord& member);

struct StoredCommit {
  Lsn lsn = 0;
  std::string path;
  std::uint64_t newest_epoch = 0;  // Set by a caller that wants read_commit_epoch() checked.
};

// Returns the highest epoch that the commit file has for the log of `paths`, or 0.
[[nodiscard]] std::uint64_t read_commit_epoch(const DataPaths& paths);

// Returns the highest LSN that the commit file has for `epoch` of the log of `paths`, or 0. A
// running server lowers it again before it abandons a batch. The file of a moved or linked log can
// be in the directory that the manifest names, or in `link_directory`.
[[nodiscard]] StoredCommit read_stored_commit(const DataPaths& paths, std::uint64_t epoch,
                                              const std::string& link_directory = "");

}  // namespace pagepool
