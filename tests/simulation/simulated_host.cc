// What production code asks about its host, or sets in it. The simulated host has no limits.

#include <cerrno>
#include <cstdlib>
#include <random>

#include "platform/commit_limit.h"
#include "platform/cpu_load.h"
#include "platform/creation_time.h"
#include "platform/memory_limits.h"
#include "platform/process_exit.h"
#include "platform/socket_owner.h"
#include "platform/text_file.h"
#include "simulation/descriptors.h"
#include "supervisor/resource_limits.h"
#include "supervisor/scheduling.h"
#include "supervisor/signals.h"

namespace pagepool {

Result<MemoryLimits> read_memory_limits(const std::string& /*root_directory*/) {
  return MemoryLimits{.host_available_bytes = kTiB};
}

std::optional<CommitLimit> read_commit_limit(const std::string& /*root_directory*/) {
  return std::nullopt;
}

Status check_commit_headroom(std::uint64_t /*size_bytes*/, const std::string& /*root_directory*/) {
  return {};
}

std::uint32_t count_usable_cpus() { return 8; }

IdleCpuMeter::IdleCpuMeter(TimePoint now, std::string root_directory)
    : root_directory_(std::move(root_directory)), sample_time_(now) {}

Duration IdleCpuMeter::take_idle_time(TimePoint now) {
  return now - std::exchange(sample_time_, now);
}

ScopedDiskCpuExclusion::ScopedDiskCpuExclusion(const std::string& /*root_directory*/) {}

ScopedDiskCpuExclusion::~ScopedDiskCpuExclusion() { excluded_cpu_index_.reset(); }

Duration read_cpu_stall_time(const std::string& /*root_directory*/) { return {}; }

std::uint32_t count_possible_workers(std::uint64_t /*client_descriptor_count*/) { return 1000; }

// The simulated kernel releases every liveness lock of a process that exits.
bool has_process_exited(int /*pid*/) { return false; }
bool has_thread_exited(int /*pid*/, int /*thread_id*/) { return false; }

void lower_worker_priority() {}

void raise_wal_writer_priority() {}
void request_short_time_slice() {}

Result<std::string> read_text_file(const std::string& path, std::size_t /*max_size_bytes*/) {
  return make_system_error(ENOENT, "cannot open '{}'", path);
}

Result<CreationTime> get_creation_time(int /*descriptor*/) { return CreationTime(); }

// Only a TCP listener leads to these two.
bool is_local_peer_receiving(int /*socket*/) { return false; }

Result<uid_t> find_peer_user_id(int /*socket*/) { std::abort(); }

void terminate_process_after(std::chrono::seconds /*timeout*/) { std::abort(); }

}  // namespace pagepool

// std::random_device, since the ids of a group's members decide their elections.
SIMULATED_FUNCTION(unsigned, _ZNSt13random_device9_M_getvalEv)(void* /*device*/) {
  static std::mt19937 random;
  return random();
}
