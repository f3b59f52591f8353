#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "platform/memory_limits.h"
#include "supervisor/server_options.h"

namespace pagepool {

enum class CheckOutcome : std::uint8_t {
  kOk,
  kWarning,  // The server runs, but is slower or less protected than it could be.
  kFailed,   // The server cannot run this workload, or cannot keep its data.
};

struct HostCheck {
  std::string name;
  CheckOutcome outcome = CheckOutcome::kOk;
  std::string message;
  std::string remedy;  // Applies unless the outcome is kOk.
};

constexpr CheckOutcome warn_unless(bool is_met) {
  return is_met ? CheckOutcome::kOk : CheckOutcome::kWarning;
}
constexpr CheckOutcome fail_unless(bool is_met) {
  return is_met ? CheckOutcome::kOk : CheckOutcome::kFailed;
}

struct PlannedLoad {
  std::uint32_t process_count = 0;  // Of the processes that map the pool.
  std::optional<std::uint64_t> data_bytes;
  std::uint64_t written_pages_per_second = 0;
};

// Checks whether the calling user, in its current cgroup, could run a server with `options` for
// `load`. It raises the soft resource limits, as the server does.
Result<std::vector<HostCheck>> check_host_resources(const ServerOptions& options,
                                                    const PlannedLoad& load);

// The part of those checks that needs load.data_bytes. `config` has its page backings.
[[nodiscard]] std::vector<HostCheck> check_host_capacity(const ServerOptions& options,
                                                         const InstanceConfig& config,
                                                         const MemoryLimits& limits,
                                                         const PlannedLoad& load);

// Checks the file systems of the data and state directories, each with a temporary file of 2 MiB.
[[nodiscard]] std::vector<HostCheck> check_host_disk(const DataPaths& paths,
                                                     SharedFlushPolicy flush_policy);

// The part of those checks for paths.state_directory, or else its default. `log_probe` is a written
// file in the data directory, whose median sync takes `log_latency`.
[[nodiscard]] std::vector<HostCheck> check_host_state_directory(const DataPaths& paths,
                                                                SharedFlushPolicy flush_policy,
                                                                const File& log_probe,
                                                                Duration log_latency,
                                                                bool has_separate_witness_file);

}  // namespace pagepool
