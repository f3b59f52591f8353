#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/fixed_string.h"
#include "base/units.h"
#include "layout/channel.h"
#include "layout/single_writer.h"
#include "platform/atomic.h"
#include "platform/clock.h"
#include "platform/socket_transfer.h"

namespace pagepool {

// The most unanswered input that one connection buffers while its client reads no replies.
inline constexpr std::uint32_t kMaxSpillBytes = 256 * kMiB;
// Twice the limit, so that the input can always move to offset 0 without overlapping itself.
inline constexpr std::uint32_t kInputCapacityBytes = 2 * kMaxSpillBytes;
// Holds the largest reply that is not streamed: VOLUME.LIST, with up to 45 MiB.
inline constexpr std::uint32_t kOutputCapacityBytes = 48 * kMiB;
// Holds the pages that one transaction reads.
inline constexpr std::uint32_t kSnapshotCapacityBytes = kMaxConditionCount * kMaxPageSizeBytes;
// The prefix of each buffer that is never returned to the kernel.
inline constexpr std::uint32_t kRetainedBufferBytes = 64 * kKiB;

inline constexpr std::size_t kMaxClientNameLength = 255;
using ClientName = FixedString<kMaxClientNameLength>;

// Each level includes the lower ones.
enum class AccessLevel : std::uint8_t {
  kNone,     // AUTH, HELLO and QUIT.
  kControl,  // Status, history and resize.
  kFull,
};

// What the supervisor knew when it accepted a connection.
struct ConnectionOrigin {
  [[nodiscard]] bool is_tcp() const { return !peer.get_text().starts_with("pid:"); }
  // The tls_proxy's connections are Unix sockets too, but start without access.
  [[nodiscard]] bool is_tls() const { return !is_tcp() && access_level != AccessLevel::kFull; }

  AccessLevel access_level;
  FixedString<62> peer;
  TimePoint accept_time;
};

// What the first unanswered request has done so far. All zeros before it starts.
struct RequestState {
  std::uint64_t step_index;  // For a streamed array: the header and the elements written.
  std::uint64_t operand;     // Fixed by the first step, such as a volume id or an LSN.
  Lsn deferred_end_lsn;      // For PageReader::read_page().
};

enum class TransactionPhase : std::uint8_t {
  kNone,
  kQueuing,   // From MULTI until EXEC knows the outcome.
  kAborted,   // A command was rejected, so EXEC fails.
  kReplying,  // The transaction has taken effect, and EXEC is writing its reply.
};

// The watched pages and the transaction of a connection. All zeros if it has neither.
// Channel::conditions holds the watched pages, and then the pages in the snapshot buffer.
struct TransactionState {
  Lsn first_version;  // For kReplying: of the first page that the transaction wrote.
  // The queued commands that EXEC has not answered. They stay in the input, before `input_begin`.
  std::uint32_t queued_bytes;
  std::uint32_t snapshot_bytes;  // The used prefix of the snapshot buffer.
  std::uint32_t rename_count;    // Of VolumeOperationState, before the first key was resolved.
  std::uint16_t watched_page_count;
  std::uint16_t command_count;
  // Of the queued commands. For kReplying: of the part of the reply that has been written.
  std::uint16_t read_page_count;
  std::uint16_t written_page_count;
  TransactionPhase phase;
  bool has_failed_watch;
};

inline constexpr std::uint64_t kOutdatedFenceEpoch = UINT64_MAX;

// Everything that a worker needs to resume a connection.
struct ConnectionState {
  std::uint32_t input_begin;  // Offset of the first unanswered request.
  std::uint32_t input_end;
  std::uint32_t output_begin;  // Offset of the first unsent byte.
  std::uint32_t output_end;
  std::uint64_t request_sequence;  // Of the first unanswered request. It tags channel requests.
  // The channel's writes and control requests whose replies are in the output.
  std::uint64_t consumed_write_count;
  std::uint64_t consumed_control_count;
  std::uint64_t lease_term;  // GroupState::serving_term before the unconsumed ones were submitted.
  // In a group, 0 until the connection has an id or name by which it can be fenced. Then the
  // result of load_fence_epoch() at that time.
  std::uint64_t fence_epoch;
  RequestState request;
  TransactionState transaction;
  AccessLevel access_level;
  bool expects_primary;  // INFO or ROLE has last reported the role `master`.
  bool uses_resp3;
  bool is_background;    // CLIENT PRIORITY
  char sent_reply_type;  // The first byte of the next reply if that is in the output or sent, or 0.
  bool is_closing;       // No further request runs.
};

// A committed state, and the socket transfers since: at most one in each direction.
struct ConnectionCommit {
  ConnectionState state;
  TransferRecord received;  // Extends state.input_end.
  TransferRecord sent;      // Advances state.output_begin.
};

// One client connection. The supervisor initializes it; then only the owning worker writes it.
//
// Invariants, which hold even if the worker receives SIGKILL at any instruction:
//   1. commits[commit_count % 2] is complete. A commit fills the other element and then
//      increments commit_count.
//   2. The buffer ranges that it names are unchanged, and only committed output is sent.
struct alignas(64) ConnectionRecord {
  [[nodiscard]] bool has_large_buffers() const {
    return std::max({allocated_input_bytes.load(), allocated_output_bytes.load(),
                     allocated_snapshot_bytes.load()}) > kRetainedBufferBytes;
  }
  [[nodiscard]] std::uint64_t get_buffer_bytes() const {
    return allocated_input_bytes.load() + allocated_output_bytes.load() +
           allocated_snapshot_bytes.load();
  }

  Atomic<std::uint32_t> commit_count;
  // Set before the worker reports kConnectionClosed. A successor repeats the report.
  Atomic<bool> is_closed;
  // Set by POOL.PEER. The socket then goes to the replicator instead of being closed.
  Atomic<bool> is_peer;
  // Accepted beyond the limit for clients, so it can only authenticate and send POOL.PEER.
  Atomic<bool> is_member_only;
  // Set around each system call that changes the stream or the buffers. A fenced worker still
  // completes such a call, so a connection with this flag can leave it only after a finished
  // transfer.
  Atomic<bool> is_in_system_call;
  // The prefixes of the buffers that may occupy memory.
  Atomic<std::uint32_t> allocated_input_bytes;
  Atomic<std::uint32_t> allocated_output_bytes;
  Atomic<std::uint32_t> allocated_snapshot_bytes;
  // How many workers in a row a fault signal has ended while they ran one request.
  Atomic<std::uint64_t> faulted_request_sequence;
  Atomic<std::uint32_t> fault_count;
  // LogState::published_lsn when the connection last had no unanswered request or open transaction.
  Atomic<std::uint64_t> idle_lsn;
  std::array<ConnectionCommit, 2> commits;

  // The rest is read by any worker, for CLIENT KILL and CLIENT LIST.
  // Counts the accepted connections from 1. Stored after `name` and `origin`, and before
  // `is_closed`.
  Atomic<std::uint64_t> accept_sequence;
  // Stored before `is_closed` is set. Once the channel and its mailbox have completed this many
  // requests, no write or volume operation of the connection can take effect.
  Atomic<std::uint64_t> final_write_count;
  Atomic<std::uint64_t> final_control_count;
  PublishedValue<ClientName> name;
  PublishedValue<ConnectionOrigin> origin;
};

}  // namespace pagepool
