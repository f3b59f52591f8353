#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/page_key.h"
#include "base/result.h"
#include "storage/data_paths.h"
#include "storage/manifest.h"

namespace pagepool {

// The part of a group's log that one primary has written.
struct TermStart {
  bool operator==(const TermStart&) const = default;
  [[nodiscard]] bool is_same_term(const TermStart& other) const {
    return *this == other || (term == other.term && (primary_id == 0 || other.primary_id == 0));
  }

  std::uint64_t term = 0;
  // Distinguishes equal terms, which a restored etcd can grant. With majority commits it is 0 in an
  // element that was rebuilt from the commit record, and the term may have started before `lsn`.
  std::uint64_t primary_id = 0;
  Lsn lsn = 0;
};

// The newest terms of a log, oldest first. Those that start at or after the log's end do not count.
struct TermList {
  bool operator==(const TermList&) const = default;

  // Returns the term of the block before `end_lsn`, or one with term 0 if it is unknown. Two logs
  // for which it is the same known one are equal below `end_lsn`.
  [[nodiscard]] TermStart find_term(Lsn end_lsn) const;
  // Drops the terms that start at or after `start`, and the oldest one if the list is full.
  void append_term(const TermStart& start);

  std::array<TermStart, 128> terms{};  // The unused elements are the first ones.
};

// The file `terms` of a group's member.
struct TermHistory {
  bool operator==(const TermHistory&) const = default;

  InstanceId instance_id{};
  std::uint64_t start_epoch = 0;  // Of the last start in the group, or log replacement.
  // 1 from before a copy changes anything until the disk again equals a prefix of the group's log.
  std::uint64_t is_copying = 0;
  // The local log has no batch below this, because a copy or a new log file began there.
  Lsn first_lsn = 0;
  TermList terms;
};

// For a start in a group, before its epoch is stored. Creates the file, and forgets the terms if
// anything but such a start has changed the data directory.
Status prepare_term_history(const DataPaths& paths, const InstanceRecord& instance);

// Keeps the terms valid across a replacement of the log, which changes no page and no LSN. Call it
// before `new_epoch` replaces instance.start_epoch in the manifest. The new log begins at
// `end_lsn`.
Status preserve_term_history(const DataPaths& paths, const InstanceRecord& instance,
                             std::uint64_t new_epoch, Lsn end_lsn);

// Both block, and wait for the writes of a dead process. What the first returns is durable.
Result<TermHistory> load_term_history(const DataPaths& paths);
Status persist_term_history(const DataPaths& paths, const TermHistory& history);

// For a reader outside the server; it takes no lock. Fails while the directory is an incomplete
// copy. Otherwise returns a value that each copy changes.
Result<Lsn> read_copy_lsn(const DataPaths& paths);

}  // namespace pagepool
