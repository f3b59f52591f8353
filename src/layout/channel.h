#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>

#include "base/fixed_string.h"
#include "base/page_key.h"
#include "base/result.h"
#include "layout/frame.h"
#include "layout/process_slot.h"
#include "platform/atomic.h"
#include "platform/clock.h"

namespace pagepool {

using ChannelIndex = std::uint32_t;

// The roles that exactly one process has, and that take requests from channels.
enum class ServiceId : std::uint8_t { kWalWriter, kCheckpointer, kCoordinator, kReplicator };
inline constexpr std::size_t kServiceCount = 4;

// Returns how many of them run. The replicator does only in a group.
[[nodiscard]] inline std::size_t count_running_services(const InstanceConfig& config) {
  return config.is_group_member ? kServiceCount : kServiceCount - 1;
}

inline constexpr std::uint32_t kChannelWriteCapacity = 128;
// The expected version of an unconditional write.
inline constexpr Lsn kAnyVersion = std::numeric_limits<Lsn>::max();

// A page's compressed record. Its frame belongs to the write, and can hold its other records too.
struct StagedRecord {
  FrameReference frame{};
  std::uint16_t offset_bytes = 0;
  std::uint16_t size_bytes = 0;  // 0 if the page is logged plain.
};

struct StagedPage {
  // Returns the size of its record in a packed batch.
  [[nodiscard]] std::uint32_t get_record_size(std::uint32_t page_size_bytes) const {
    if (is_omitted) return 0;
    return record.size_bytes != 0 ? record.size_bytes : page_size_bytes;
  }

  FrameReference frame;
  PageKey key;
  Lsn expected_version;
  std::uint32_t checksum;
  // Set by the wal_writer if a later page of the same write has this key. It gets a version, but no
  // client may see it.
  bool is_superseded = false;
  // Set by the wal_writer before it records a packed batch in which a later page has this key. The
  // log gets no record of it, so its frame stays held until that page has replaced it.
  bool is_omitted = false;
  bool has_frame = true;  // False for a page that the primary has omitted.
  StagedRecord record{};
};

inline constexpr std::uint32_t kMaxConditionCount = 1024;

// A page that must have `version` for a write to take effect. Ignored if the volume id is 0.
struct PageCondition {
  PageKey key;
  Lsn version;
  std::uint64_t truncation_count = 0;  // Of its volume, from before `version` was loaded.
};

struct WriteResult {
  // kOk, kConflict, kNotFound (volume), kOutOfRange, kResourceExhausted, kIo, kOutcomeUnknown,
  // kReadOnly, kUnavailable (WriteDeferral::dependency_lsn), or kBusy (its consumed_count or
  // late_guard).
  ErrorCode code;
  // For kConflict, kNotFound and kOutOfRange. Condition i has the index page_count + i.
  std::uint16_t failed_page_index;
  // kOk: the version of the first page; page i has lsn + i * get_blocks_per_page().
  // kConflict: the current version of the failed page.
  Lsn lsn;
  std::int32_t checkpoint_errno;  // For kIo, if failing checkpoints have filled the log.
  std::int32_t log_errno;         // If the log cannot be written.
};

// Whether a write failed for another reason than its own keys and expected versions.
[[nodiscard]] constexpr bool is_write_loss(ErrorCode code) {
  return code != ErrorCode::kOk && code != ErrorCode::kConflict && code != ErrorCode::kNotFound &&
         code != ErrorCode::kOutOfRange;
}

inline constexpr std::uint64_t kAnyLockEpoch = 0;
inline constexpr std::uint64_t kStandaloneLockEpoch = 1;

// From a worker's last check that the connection of a write was open. The write is overtaken if
// another channel has since written one of its unconditional pages. It then fails with kBusy if
// Channel::may_be_abandoned, or if the worker has stalled and so cannot have set that.
struct LateWriteGuard {
  Lsn checked_lsn = kAnyVersion;  // LogState::published_lsn before the check.
  // The worker has stalled if the wal_writer had no notification at this time.
  TimePoint deadline = TimePoint::max();
  bool is_dry_run = false;  // The write fails in any case, with kBusy if it is valid.
};

struct WriteDeferral {
  bool is_deferred = false;
  // The write fails if this version, the oldest uncommitted one that it depends on, or a later one
  // may have been discarded.
  Lsn dependency_lsn = kAnyVersion;
  std::uint64_t lock_epoch = kAnyLockEpoch;  // In any other, the write fails with kReadOnly.
  // The write fails if one of its channel at this position or a later one was lost.
  std::uint64_t consumed_count = std::numeric_limits<std::uint64_t>::max();
  LateWriteGuard late_guard{};
  bool is_background = false;  // See TrafficClass.
};

// The state of the OrderingList, with its newest write unless `page_count` is 0.
struct alignas(8) OrderingListHead {
  std::uint32_t sequence;  // Increases whenever the list is cleared.
  std::uint16_t channel_index;
  std::uint8_t write_index : 7;  // In Channel::writes.
  std::uint8_t is_open : 1;
  std::uint8_t page_count;  // Of all writes in the list.
};
static_assert(InstanceConfig{}.channel_capacity <= 1 << 16 && kChannelWriteCapacity <= 1 << 7);

// One atomic write of one or more pages.
struct WriteRequest {
  std::uint64_t tag;  // Lets the submitter's successor recognize the request.
  std::uint32_t first_page_position;
  std::uint32_t page_count;
  std::uint32_t condition_count;  // The prefix of Channel::conditions that must hold.
  WriteDeferral deferral;
  OrderingListHead previous_head;  // If the write is in that list.
  WriteResult result;              // Written by the wal_writer.
};

enum class WriteClass : std::uint8_t { kSmall, kBulk };
inline constexpr std::size_t kWriteClassCount = 2;

enum class AdmissionState : std::uint16_t {
  kNone,
  kWaiting,
  kWaitingAgain,  // It found too few frames after its grant, and keeps its turn.
  kGranted,
};

// The request of a channel's next write for frames. The wal_writer changes a waiting state to
// kGranted and wakes the owner, which makes every other change.
struct WriteAdmission {
  bool operator==(const WriteAdmission&) const = default;
  [[nodiscard]] bool is_waiting() const {
    return state == AdmissionState::kWaiting || state == AdmissionState::kWaitingAgain;
  }

  std::uint32_t sequence;  // Distinguishes the requests of one channel.
  std::uint16_t page_count;
  AdmissionState state;
};

struct ControlReply {
  ErrorCode code;
  std::uint64_t value;
  FixedString<1535> text;
};

// Holds one control request at a time. The client fills it and increments `submitted_count`; the
// service fills `reply` and increments `completed_count`.
struct Mailbox {
  Atomic<std::uint64_t> submitted_count;
  Atomic<std::uint64_t> completed_count;
  // The tag of request n is in tags[n % 2], so an unfinished submission keeps the last one intact.
  std::array<std::uint64_t, 2> tags;
  Atomic<ServiceId> service;
  alignas(8) std::array<std::byte, 296> request;
  ControlReply reply;
};

// The request queues of one connection or library handle. A channel belongs to the client and not
// to a process: the worker that takes over a connection sees exactly which writes were submitted,
// and their results. The counts are never reset. The supervisor reuses a channel only when all of
// its requests have completed.
struct alignas(64) Channel {
  [[nodiscard]] WriteRequest& get_write(std::uint64_t position) {
    return writes[position % writes.size()];
  }
  [[nodiscard]] Atomic<Lsn>& get_early_version(std::uint64_t position) {
    return early_versions[position % early_versions.size()];
  }
  [[nodiscard]] StagedPage& get_page(const WriteRequest& write, std::uint32_t page_index) {
    return pages[(write.first_page_position + page_index) % pages.size()];
  }
  [[nodiscard]] bool follows_lost_write(const WriteRequest& write) const {
    return write.deferral.consumed_count < lost_end_position.load();
  }

  // The store that submits a write, after its elements of `writes` and `pages` are filled.
  Atomic<std::uint64_t> submitted_count;
  // The slot to wake after a completion. A new owner stores it and then loads the counts.
  Atomic<SlotIndex> owner_slot_index;
  // Stored by the wal_writer after the result. Writes complete in order.
  Atomic<std::uint64_t> completed_count;
  Atomic<WriteAdmission> admission;
  // The wal_writer raises these two before the request completes. The first is 1 plus the position
  // of the last write with is_write_loss(). The second is the end of the last abandoned batch that
  // has a write or a volume operation of this channel.
  Atomic<std::uint64_t> lost_end_position;
  Atomic<Lsn> abandoned_end_lsn;
  // Set by a worker if the connection has closed, or has sent a FIN that may be a close.
  Atomic<bool> may_be_abandoned;
  alignas(64) std::array<WriteRequest, kChannelWriteCapacity> writes;
  // Of each deferred write: 0 at its submission, and WriteResult::lsn once it is visible.
  std::array<Atomic<Lsn>, kChannelWriteCapacity> early_versions;
  std::array<StagedPage, kMaxWritePageCount> pages;
  Mailbox mailbox;
  // These are unchanged while a write with conditions is incomplete.
  // If a condition after the watched ones fails, the write is submitted again at once.
  bool requests_reservation;
  std::uint16_t watched_condition_count;
  std::array<PageCondition, kMaxConditionCount> conditions;
};

}  // namespace pagepool
