#include "supervisor/instance_memory.h"

#include <tuple>

#include "platform/commit_limit.h"
#include "platform/kernel_files.h"
#include "platform/memory_file.h"
#include "registry/pool_chunks.h"

namespace pagepool {
namespace {

// Returns the size of the connection file without the buffers, which are its last array.
std::uint64_t compute_record_bytes(const InstanceConfig& config) {
  return ConnectionTable::compute_size(config) -
         config.channel_capacity * ConnectionTable::kBufferStrideBytes;
}

}  // namespace

Result<ConnectionMemory> ConnectionMemory::map(int descriptor, const InstanceConfig& config) {
  PAGEPOOL_ASSIGN(AddressRange addresses,
                  AddressRange::reserve(ConnectionTable::compute_size(config)));
  const std::span<std::byte> range = addresses.get_range();
  PAGEPOOL_TRY(map_memory_file(descriptor, range));
  return ConnectionMemory{std::move(addresses), ConnectionTable::open(range, config)};
}

Result<InstanceMemory> InstanceMemory::create(const InstanceConfig& config,
                                              std::uint64_t pool_bytes,
                                              const ExistingChunks& chunks) {
  PAGEPOOL_TRY(check_commit_headroom(compute_commit_bytes(config, pool_bytes, chunks)));
  PAGEPOOL_ASSIGN(AddressRange pool,
                  AddressRange::reserve(config.get_pool_range_bytes(config.max_extent_count)));
  PAGEPOOL_ASSIGN(ControlMemory control, ControlMemory::create(config));

  PAGEPOOL_ASSIGN(FileDescriptor file, create_memory_file("connections"));
  PAGEPOOL_ASSIGN(ConnectionMemory connections, ConnectionMemory::map(file.get(), config));
  // Only workers use the buffers, so only they can get SIGBUS at the commit limit.
  PAGEPOOL_TRY(extend_memory_file(file.get(), compute_record_bytes(config),
                                  /*preallocates=*/config.has_strict_overcommit));
  PAGEPOOL_TRY(extend_memory_file(file.get(), ConnectionTable::compute_size(config),
                                  /*preallocates=*/false));

  const SharedState& shared = control.get_state();
  for (std::size_t index = 0; index < chunks.segments.size(); ++index)
    shared.header->chunks.segments.at(index).store(chunks.segments[index]);
  PAGEPOOL_TRY(hold_chunks(shared, pool.get_range(),
                           config.get_chunk_count(pool_bytes / config.extent_size_bytes)));
  // After the chunks, which have the first claim to RLIMIT_MEMLOCK.
  std::ignore = lock_segment(shared.get_config().control_segment);
  return InstanceMemory{std::move(control), std::move(pool), std::move(file),
                        std::move(connections)};
}

std::uint64_t InstanceMemory::compute_commit_bytes(const InstanceConfig& config,
                                                   std::uint64_t pool_bytes,
                                                   const ExistingChunks& chunks) {
  const bool counts_chunks = config.pool_backing != PageBacking::kHugetlb;
  const std::uint64_t chunk_bytes =
      config.get_pool_range_bytes(pool_bytes / config.extent_size_bytes);
  return (counts_chunks ? chunk_bytes - std::min(chunk_bytes, chunks.size_bytes) : 0) +
         SharedState::compute_segment_size(config) + compute_record_bytes(config);
}

Status InstanceMemory::check_swap_protection() const {
  const SharedState& shared = control.get_state();
  if (find_number(read_optional_file("/proc/meminfo"), "SwapTotal:").value_or(0) == 0 ||
      shared.get_config().pool_backing == PageBacking::kHugetlb) {
    return {};
  }
  const ChunkTable& chunks = shared.header->chunks;
  // Locking a segment again has no effect.
  if (lock_segment(chunks.segments[chunks.held_count.load() - 1].load())) return {};
  return make_error(
      ErrorCode::kResourceExhausted,
      "the pool can be swapped out, because its {} of chunks exceed the limit for locked memory",
      format_size(shared.get_config().get_chunk_extents(chunks.held_count.load()).first *
                  kExtentSizeBytes));
}

}  // namespace pagepool
