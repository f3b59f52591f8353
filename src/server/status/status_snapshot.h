#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "layout/connection_table.h"
#include "layout/shared_state.h"

namespace pagepool {

// Lock-free views of the instance, for any server process. They need no slot and no step.

// The fields that docs/status.md describes, except for the configuration and the coordinator's.
struct StatusSnapshot {
  std::uint64_t generation = 0;  // One load gives this and `pool_bytes`.
  std::uint64_t pool_bytes = 0;

  std::uint64_t process_count = 0;
  std::uint64_t worker_count = 0;
  std::uint64_t requested_worker_count = 0;
  std::uint64_t attached_count = 0;
  std::uint64_t connection_count = 0;
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t connection_buffer_bytes = 0;
  std::uint64_t kill_count = 0;
  std::uint64_t restart_count = 0;

  std::uint64_t hit_count = 0;
  std::uint64_t miss_count = 0;
  std::uint64_t log_read_count = 0;
  std::uint64_t read_error_count = 0;
  std::uint64_t written_page_count = 0;
  std::uint64_t reissued_batch_count = 0;
  std::uint64_t checkpointed_page_count = 0;
  std::uint64_t failed_checkpoint_count = 0;

  std::uint64_t dirty_bytes = 0;
  Lsn durable_lsn = 0;
  Lsn checkpoint_lsn = 0;
  std::uint64_t log_bytes = 0;
  std::uint64_t log_used_bytes = 0;
  std::uint64_t spare_bytes = 0;
  std::uint64_t spare_used_bytes = 0;
  std::uint64_t spare_limit_bytes = 0;
  std::uint64_t spare_disk_bytes = 0;
  std::uint64_t sweep_lag_bytes = 0;
  std::uint64_t disk_free_bytes = 0;
  std::uint64_t unreserved_bytes = 0;
  std::uint64_t spilled_page_count = 0;
  std::uint64_t checkpoint_written_bytes = 0;
  std::uint64_t disk_written_bytes = 0;
  std::uint64_t store_bytes = 0;  // 0 in an instance without segments.
  std::uint64_t store_live_bytes = 0;
  std::uint64_t store_free_bytes = 0;
  std::uint64_t cleaned_bytes = 0;
  std::optional<double> log_headroom_seconds;  // Empty while nothing is written.
  int write_errno = 0;
  int checkpoint_errno = 0;
  std::string file_error;  // Empty if there is none.
  bool has_lost_file = false;
};

struct ProcessSnapshot {
  int pid = 0;
  std::string role;
  std::uint64_t generation = 0;
  std::uint64_t mapped_generation = 0;
  std::uint32_t slot_count = 0;  // An attached process has one slot for each handle.
};

[[nodiscard]] StatusSnapshot take_status_snapshot(const SharedState& shared,
                                                  const ConnectionTable& connections);

// Returns one element per pid, the supervisor first.
[[nodiscard]] std::vector<ProcessSnapshot> list_processes(const SharedState& shared,
                                                          const ConnectionTable& connections);

[[nodiscard]] std::uint32_t count_workers(const SharedState& shared);

}  // namespace pagepool
