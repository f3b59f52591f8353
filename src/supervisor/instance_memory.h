#pragma once

#include "layout/connection_table.h"
#include "layout/control_memory.h"

namespace pagepool {

// One process's mapping of the memory file that contains the ConnectionTable.
struct ConnectionMemory {
  static Result<ConnectionMemory> map(int descriptor, const InstanceConfig& config);

  AddressRange addresses;
  ConnectionTable table;
};

// The chunks of an earlier start that a new one takes over.
struct ExistingChunks {
  std::vector<SegmentIdentity> segments;  // By chunk index; all zeros for a missing one.
  PageBacking backing = PageBacking::kSmallPages;
  std::uint64_t size_bytes = 0;
  std::uint64_t resident_bytes = 0;
};

// All shared memory of an instance, as the supervisor maps it.
struct InstanceMemory {
  // Creates the chunks for `pool_bytes` too, but populates nothing.
  static Result<InstanceMemory> create(const InstanceConfig& config, std::uint64_t pool_bytes,
                                       const ExistingChunks& chunks = {});

  // Returns what create() counts against the commit limit under vm.overcommit_memory=2.
  [[nodiscard]] static std::uint64_t compute_commit_bytes(const InstanceConfig& config,
                                                          std::uint64_t pool_bytes,
                                                          const ExistingChunks& chunks);

  // Fails if the host has swap and the pool cannot be locked. The instance works nevertheless.
  Status check_swap_protection() const;

  ControlMemory control;
  AddressRange pool;  // For the largest pool.
  FileDescriptor connection_file;
  ConnectionMemory connections;
};

}  // namespace pagepool
