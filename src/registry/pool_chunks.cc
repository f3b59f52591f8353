#include "registry/pool_chunks.h"

#include <cerrno>
#include <tuple>

#include "platform/commit_limit.h"
#include "platform/wait.h"

namespace pagepool {
namespace {

Status hold_chunk(const SharedState& shared, std::uint32_t index, std::span<std::byte> range,
                  SupervisorView view) {
  ChunkTable& table = shared.header->chunks;
  const SegmentIdentity previous = table.segments[index].load();
  if (previous != SegmentIdentity()) {
    Status status = attach_segment(previous, range);
    if (status || status.error().system_errno != EIDRM) return status;
  }
  const InstanceConfig& config = shared.get_config();
  PAGEPOOL_ASSIGN(const SegmentIdentity segment,
                  create_segment(range, config.pool_backing, config.access_group_id));
  // The start reports a limit that is too low for this, and the coordinator reports swapped frames.
  std::ignore = lock_segment(segment);
  // The kernel may have reused the id of another chunk that has disappeared.
  for (auto& element :
       std::span(table.segments).first(config.get_chunk_count(config.max_extent_count))) {
    if (element.load() == segment) element.store({}, view);
  }
  table.segments[index].store(segment, view);
  return {};
}

}  // namespace

SegmentInfo get_chunk_segment(const SharedState& shared, std::uint32_t chunk_index) {
  const InstanceConfig& config = shared.get_config();
  return {shared.header->chunks.segments[chunk_index].load(),
          config.get_chunk_extents(chunk_index).get_count() * config.extent_size_bytes};
}

Status hold_chunks(const SharedState& shared, std::span<std::byte> pool_range,
                   std::uint32_t chunk_count, SupervisorView view) {
  const InstanceConfig& config = shared.get_config();
  const auto get_offset = [&](std::uint32_t index) {
    return config.get_chunk_extents(index).first * config.extent_size_bytes;
  };
  const auto get_chunks = [&](std::uint32_t first_index, std::uint32_t end_index) {
    return pool_range.first(get_offset(end_index)).subspan(get_offset(first_index));
  };
  auto& held_count = shared.header->chunks.held_count;
  const std::uint32_t old_count = held_count.load();
  if (chunk_count == old_count) return {};
  if (chunk_count < old_count) {
    held_count.store(chunk_count, view);
    return unmap_memory(get_chunks(chunk_count, old_count));
  }
  if (get_offset(chunk_count) > pool_range.size()) {
    return make_error(ErrorCode::kResourceExhausted, "{} chunks exceed the largest pool of {}",
                      chunk_count, format_size(pool_range.size()));
  }
  Status status;
  for (std::uint32_t index = old_count; status && index < chunk_count; ++index) {
    status = hold_chunk(shared, index, get_chunks(index, index + 1), view);
  }
  if (status && config.has_strict_overcommit) status = check_commit_headroom(0);
  if (status) {
    held_count.store(chunk_count, view);
  } else {
    std::ignore = unmap_memory(get_chunks(old_count, chunk_count));
  }
  return status;
}

void answer_chunk_request(const SharedState& shared, std::span<std::byte> pool_range,
                          SupervisorView view) {
  ChunkTable& table = shared.header->chunks;
  const ChunkRequest request = table.request.load();
  if (request.sequence == table.answered_sequence.load()) return;
  if (const Status status = hold_chunks(shared, pool_range, request.chunk_count, view); !status) {
    table.error_text = decltype(table.error_text)(status.error().message);
  }
  table.answered_sequence.store(request.sequence, view);
}

void request_chunks(const SharedState& shared, std::uint32_t extent_count, CoordinatorView view) {
  ChunkTable& table = shared.header->chunks;
  const std::uint32_t chunk_count = shared.get_config().get_chunk_count(extent_count);
  const ChunkRequest previous = table.request.load();
  const bool is_answered = previous.sequence == table.answered_sequence.load();
  if (chunk_count != (is_answered ? table.held_count.load() : previous.chunk_count)) {
    table.request.store({previous.sequence + 1, chunk_count}, view);
    wake_parent_process();
  } else if (chunk_count != previous.chunk_count) {
    table.request.store({previous.sequence, chunk_count}, view);
  }
}

std::optional<Status> poll_chunk_request(const SharedState& shared) {
  const ChunkTable& table = shared.header->chunks;
  const ChunkRequest request = table.request.load();
  if (request.sequence != table.answered_sequence.load()) return std::nullopt;
  if (table.held_count.load() == request.chunk_count) return Status();
  return make_error(ErrorCode::kResourceExhausted, "{}", table.error_text.get_text());
}

}  // namespace pagepool
