#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/fixed_string.h"
#include "layout/channel.h"
#include "layout/connection.h"
#include "layout/instance_config.h"
#include "platform/clock.h"

namespace pagepool {

// A server process without a slot. The supervisor writes `role` and then `pid`; 0 means unused.
struct AuxiliaryProcess {
  Atomic<std::int32_t> pid;
  FixedString<27> role;
};

// Server-wide fields. Workers write the first four, and the supervisor all but the first two.
struct ServerState {
  // 1 plus the channel index of each connection that holds a BufferPermit, or 0.
  std::array<Atomic<std::uint32_t>, 4> buffer_permit_owners;
  // Hint: until this time, a worker may be freeing a buffer.
  Atomic<TimePoint> trim_lease_end_time;
  Atomic<std::uint32_t> requested_worker_count;
  // Attempts to restart are numbered from 1, and the numbers continue in the next instance.
  Atomic<std::uint64_t> requested_restart_number;
  Atomic<std::uint64_t> started_restart_number;
  PublishedValue<ControlReply> restart_outcome;  // Its value is the attempt's number.
  Atomic<std::uint64_t> client_id_epoch;   // The start_epoch of the last start that was no restart.
  Atomic<std::uint32_t> max_worker_count;  // POOL.WORKERS refuses a larger count.
  Atomic<std::uint32_t> connection_count;
  Atomic<std::uint64_t> accepted_connection_count;
  Atomic<std::uint64_t> refused_client_count;
  Atomic<std::uint64_t> kill_count;     // Processes that the watchdog killed.
  Atomic<std::uint64_t> restart_count;  // Processes replaced after an unrequested exit.
  Atomic<std::uint32_t> stalled_process_count;
  Atomic<TimePoint> last_check_time;  // Of the watchdog, which shows that the supervisor runs.
  Atomic<bool> has_crash_loop;        // The restarts of some role are being delayed.
  std::array<AuxiliaryProcess, 8> auxiliary_processes;
};

// This process's view of the connection segment: sparse, with PageBacking::kSmallPages, and valid
// when all zeros. Only server processes attach it.
struct ConnectionTable {
  [[nodiscard]] static std::uint64_t compute_size(const InstanceConfig& config);
  [[nodiscard]] static ConnectionTable open(std::span<std::byte> memory,
                                            const InstanceConfig& config);

  // Prepares the record of an accepted connection. `channel` has no incomplete request.
  void initialize_connection(ChannelIndex index, Channel& channel,
                             const ConnectionOrigin& origin) const;

  // Returns the buffer memory of a closed connection to the kernel.
  void release_buffers(ChannelIndex index) const;

  [[nodiscard]] std::span<char> get_input_buffer(ChannelIndex index) const {
    return buffers.subspan(index * kBufferStrideBytes + kOutputCapacityBytes, kInputCapacityBytes);
  }
  [[nodiscard]] std::span<char> get_output_buffer(ChannelIndex index) const {
    return buffers.subspan(index * kBufferStrideBytes, kOutputCapacityBytes);
  }
  [[nodiscard]] std::span<char> get_snapshot_buffer(ChannelIndex index) const {
    return buffers.subspan(index * kBufferStrideBytes + kOutputCapacityBytes + kInputCapacityBytes,
                           kSnapshotCapacityBytes);
  }

  static constexpr std::uint64_t kBufferStrideBytes =
      kOutputCapacityBytes + kInputCapacityBytes + kSnapshotCapacityBytes;

  ServerState* server = nullptr;
  std::span<ConnectionRecord> records;  // By channel index.
  std::span<char> buffers;
};

// Frees the memory of `buffer` beyond `size_bytes`, a multiple of kRetainedBufferBytes.
void trim_buffer(std::span<char> buffer, Atomic<std::uint32_t>& allocated_bytes,
                 std::uint32_t size_bytes);

}  // namespace pagepool
