#include "layout/connection_table.h"

#include "base/log.h"
#include "layout/region_allocator.h"

namespace pagepool {
namespace {

// Sets the arrays of `table` relative to its header, and returns the size of the segment.
std::uint64_t assign_arrays(ConnectionTable& table, const InstanceConfig& config) {
  RegionAllocator regions(reinterpret_cast<std::byte*>(table.server), sizeof(ServerState));
  regions.assign_array(table.records, config.channel_capacity);
  regions.assign_array(table.buffers, config.channel_capacity * ConnectionTable::kBufferStrideBytes,
                       kHugePageSizeBytes);
  return regions.get_size();
}

}  // namespace

std::uint64_t ConnectionTable::compute_size(const InstanceConfig& config) {
  ConnectionTable table;
  return assign_arrays(table, config);
}

ConnectionTable ConnectionTable::open(std::span<std::byte> memory, const InstanceConfig& config) {
  ConnectionTable table{.server = reinterpret_cast<ServerState*>(memory.data())};
  assign_arrays(table, config);
  return table;
}

void ConnectionTable::initialize_connection(ChannelIndex index, Channel& channel,
                                            const ConnectionOrigin& origin) const {
  ConnectionRecord& record = records[index];
  record.is_peer.store(false);
  channel.may_be_abandoned.store(false);
  record.commits[0] = {.state = {.consumed_write_count = channel.submitted_count.load(),
                                 .consumed_control_count = channel.mailbox.submitted_count.load(),
                                 .access_level = origin.access_level}};
  record.fault_count.store(0);
  record.commit_count.store(0);
  record.name.store({});
  record.origin.store(origin);
  record.accept_sequence.store(server->accepted_connection_count.load() + 1);
  record.is_closed.store(false);
}

void ConnectionTable::release_buffers(ChannelIndex index) const {
  trim_buffer(get_input_buffer(index), records[index].allocated_input_bytes, kRetainedBufferBytes);
  trim_buffer(get_output_buffer(index), records[index].allocated_output_bytes,
              kRetainedBufferBytes);
  trim_buffer(get_snapshot_buffer(index), records[index].allocated_snapshot_bytes,
              kRetainedBufferBytes);
}

void trim_buffer(std::span<char> buffer, Atomic<std::uint32_t>& allocated_bytes,
                 std::uint32_t size_bytes) {
  if (allocated_bytes.load() <= size_bytes) return;
  if (const Status status = release_memory(std::as_writable_bytes(buffer.subspan(size_bytes)));
      !status) {
    log_warning("cannot free a connection buffer: {}", status.error().message);
  }
  allocated_bytes.store(size_bytes);
}

}  // namespace pagepool
