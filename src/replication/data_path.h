#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/page_key.h"
#include "platform/clock.h"

// The interface between the membership state machine, which decides who is the primary and whom it
// awaits, and the data path, which copies the log. Both run in the replicator's thread.
namespace pagepool {

// A member's --advertise address.
using MemberAddress = std::string;
// From 1. In each, at most one primary serves, in one start of its instance.
using Term = std::uint64_t;
// A forced claim raises the term and the configuration number by at least this, and no other does.
inline constexpr std::uint64_t kMinForcedIncrement = 1'000'000;
// A primary whose disk stores nothing for this long hands the group over, if it can.
inline constexpr Duration kDiskStallTimeout = std::chrono::seconds(2);

// The higher of two logs has every committed batch of the lower. A disk whose copy is incomplete
// has {0, 0}. Data that no primary has streamed has term 0.
struct LogRank {
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 flags the generated comparison with 0.
  auto operator<=>(const LogRank&) const = default;

  Term term = 0;
  Lsn end_lsn = 0;
};

enum class StreamRole : std::uint8_t {
  kDetached,  // It sends, accepts and acknowledges no batch.
  kStandby,   // It accepts and acknowledges only the batches that `primary` sends in `term`.
  kPrimary,
};

// The state that the data path is to have. A primary's uncommitted writes end with kOutcomeUnknown
// once `role` or `term` changes, and then become visible locally, so its lease must end first.
struct StreamOrders {
  bool operator==(const StreamOrders&) const = default;

  StreamRole role = StreamRole::kDetached;
  Term term = 0;
  MemberAddress primary;  // For a standby. A restored etcd can grant one term to two members.
  // The rest is for a primary. Neither list includes itself.
  std::vector<MemberAddress> members;  // It streams to these, after a copy where necessary.
  std::vector<MemberAddress> awaited;  // Of `members`. A batch commits once all have it on disk.
  bool accepts_writes = true;          // Otherwise new writes fail with kReadOnly.
  bool may_begin_term = true;  // Otherwise it only fetches a longer log from an awaited member.
  // A forced term needs no new range of versions, because no acknowledged write is missing.
  bool has_complete_log = false;
};

// What a primary knows of one of StreamOrders::members.
struct MemberProgress {
  enum class State : std::uint8_t { kDisconnected, kCopying, kStreaming };

  State state = State::kDisconnected;
  Lsn durable_lsn = 0;  // Of this primary's log; 0 if unknown.
  // It has been sent the whole log and keeps up, so awaiting it would not stall writes.
  bool is_current = false;
  // It has the start of this term and every committed batch. That lasts while it is awaited and
  // connected.
  bool has_committed_log = false;
  // When the oldest batch that it has not acknowledged was ordered; max() without one.
  TimePoint wait_start_time = TimePoint::max();
  std::uint64_t copied_page_count = 0;  // Of the current or last copy.
};

class DataPath {
 public:
  virtual ~DataPath() = default;

  // Takes effect before it returns, and is cheap if nothing changes. Until the first call, a
  // replacement process commits nothing and leaves its predecessor's writes pending, so repeating
  // that one's orders continues its term.
  virtual void set_orders(const StreamOrders& orders) = 0;

  // Of the local disk. A detached member has none until its pending batches have ended; from then
  // on it is constant. No member has one before the term history is loaded.
  [[nodiscard]] virtual std::optional<LogRank> get_log_rank() const = 0;

  // The newest term in which the local log can have acknowledged writes, or 0.
  [[nodiscard]] virtual Term get_served_term() const = 0;

  // A primary: it has taken over the longest log of the awaited members, all of them have its term,
  // and it may serve. A standby: the primary of its term awaits it and has found that it has every
  // committed batch. Both last until `role` or `term` changes or a copy begins, also across a
  // replacement of the process.
  [[nodiscard]] virtual bool is_synchronized() const = 0;

  // The local log cannot be written. A primary has lost its term by that, and must step down.
  [[nodiscard]] virtual bool has_failed() const = 0;

  // Writes wait for log space that a stuck write to the local disk occupies, or have waited for
  // kDiskStallTimeout without any progress of the log or of checkpoints.
  [[nodiscard]] virtual bool is_log_stuck() const = 0;

  // Checkpoints succeed, and are not behind or leave enough space for a new term.
  [[nodiscard]] virtual bool has_log_space() const = 0;

  // Returns why this standby refuses to copy the pages of its primary, or "".
  [[nodiscard]] virtual std::string get_copy_obstacle() const = 0;

  // For a primary. Without accepts_writes, true means that each awaited member has its whole log.
  [[nodiscard]] virtual bool is_log_committed() const = 0;
  // For a synchronized primary. A member's copy waits for the commit of skipped LSNs.
  [[nodiscard]] virtual bool is_skip_pending() const = 0;
  [[nodiscard]] virtual MemberProgress get_progress(const MemberAddress& member) const = 0;
};

inline constexpr std::size_t kMaxControlMessageBytes = 16384;

struct ControlMessage {
  MemberAddress sender;
  std::string payload;
};

// Datagrams between the members' state machines, on authenticated connections of their own, so that
// no batch delays them. A message can be lost or late, but is never changed or repeated.
class ControlLink {
 public:
  virtual ~ControlLink() = default;

  // Never blocks. It connects if necessary.
  virtual void send_message(const MemberAddress& receiver, std::string_view payload) = 0;
  [[nodiscard]] virtual std::optional<ControlMessage> receive_message() = 0;
};

}  // namespace pagepool
