#pragma once

#include <pagepool/pagepool.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <utility>

#include "access/commit_dependencies.h"
#include "base/result.h"
#include "layout/shared_state.h"
#include "library/call_limit.h"
#include "library/implementation.h"
#include "platform/creation_time.h"

namespace pagepool::library {

inline constexpr Duration kDefaultRestartTimeout =
    std::chrono::milliseconds(PAGEPOOL_DEFAULT_RESTART_TIMEOUT_MS);

using DirectoryInode = std::pair<dev_t, ino_t>;

[[nodiscard]] DirectoryInode get_root_directory_id();

// How far one start of a server was seen to get. Other releases read it as a pagepool_progress.
struct ServerProgress {
  [[nodiscard]] static ServerProgress load(const SharedState& shared);

  // False if `shared` belongs to a start from an older state of the data directory.
  [[nodiscard]] bool is_continued_by(const SharedState& shared) const;
  // Returns the last start up to `start_epoch` that `shared` descends from, if it is known.
  [[nodiscard]] const StartRecord* find_start_record(const SharedState& shared) const;

  SegmentIdentity control_segment{};
  std::uint64_t start_epoch = 0;
  Lsn durable_lsn = 0;
  std::uint64_t rollback_epoch = 0;  // As in StreamState.
};

// The part of a handle that a child of fork() keeps. TransferredHandle has it too.
struct AttachTarget {
  // Returns the error of a failed attach, with another code than kUnavailable if the cause is in
  // this process, so that waiting for the server would not help.
  [[nodiscard]] Error classify_attach_error(Error error) const;
  [[nodiscard]] Failure make_other_instance_error() const;
  // Whether processes still use `lock_table` although the start of `shared` has not found it, as
  // after a change of the server's user. Their locks then exclude no newer process.
  [[nodiscard]] bool has_lost_lock_table(const SharedState& shared) const;

  std::string socket_path;                                     // Absolute.
  DirectoryInode root_directory_id = get_root_directory_id();  // Where `socket_path` starts.
  Duration restart_timeout = kDefaultRestartTimeout;
  CallLimit call_limit;
  std::uint64_t lock_epoch = kAnyLockEpoch;
  bool defers_commits = false;
  bool is_background = false;
  CommitDependencies dependencies;  // On the start that `progress` describes.
  // Set by the first session. The caller's volume ids mean nothing to another instance.
  std::optional<decltype(InstanceConfig::instance_id)> instance_id;
  // Set with it. A restored instance keeps its id, but reuses volume ids and has other lock inodes.
  CreationTime volume_directory_creation_time;
  // A directory that is rolled back in place keeps its creation time, and reuses volume ids too.
  ServerProgress progress;
  SegmentIdentity lock_table{};        // Of that start, as far as the handle has seen.
  bool is_outdated_extension = false;  // The handle then never attaches.
  // Set if the last attach found a server with another layout, to whose library the handle moves.
  const Implementation* server_implementation = nullptr;
};

}  // namespace pagepool::library
