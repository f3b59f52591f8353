#include "supervisor/previous_memory.h"

#include <cerrno>
#include <csignal>
#include <future>
#include <vector>

#include "base/log.h"
#include "base/text.h"
#include "platform/file.h"
#include "platform/memory_limits.h"
#include "resize/retained_memory.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

constexpr std::size_t kSegmentIdDigitCount = 10;

Status write_record(const DataPaths& paths, int segment_id) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(paths.get_segment_path(), O_WRONLY | O_CREAT));
  // The fixed width overwrites the previous record without new disk space, except on btrfs.
  const std::string text = fmt::format("{:0{}}\n", segment_id, kSegmentIdDigitCount);
  return file.write_at(0, std::as_bytes(std::span(text)));
}

Result<SharedSegment> attach_recorded_segment(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(paths.get_segment_path(), O_RDONLY));
  std::string text(kSegmentIdDigitCount, ' ');
  PAGEPOOL_TRY(file.read_at(0, std::as_writable_bytes(std::span(text))));
  PAGEPOOL_ASSIGN(const std::uint64_t segment_id, parse_unsigned(text));
  return SharedSegment::attach(static_cast<int>(segment_id));
}

// False if the pid belongs to another PID namespace, where it cannot be checked.
bool has_creator_exited(const SharedSegment& segment, int creator_pid) {
  const Result<SegmentInfo> info = query_segment(segment.get_id());
  return info && info->identity.creator_pid == creator_pid && ::kill(creator_pid, 0) != 0 &&
         errno == ESRCH;
}

Status release_frames(const SharedState& shared) {
  const InstanceConfig& config = shared.get_config();
  const HugePageSet pinned_pages = find_pinned_huge_pages(shared, {0, config.max_extent_count});
  log_info("freeing the pool of supervisor {}, except {} with pinned pages",
           shared.get_config().supervisor_pid,
           format_size(pinned_pages.size() * kHugePageSizeBytes));
  const std::uint32_t chunk_count =
      shared.get_config().get_chunk_count(shared.get_config().max_extent_count);
  std::atomic<std::uint32_t> next_index = 0;
  const auto release_chunks = [&]() -> Status {
    for (std::uint32_t index = next_index++; index < chunk_count; index = next_index++) {
      PAGEPOOL_ASSIGN(const ChunkReleaser releaser, ChunkReleaser::attach_chunk(shared, index));
      PAGEPOOL_TRY(releaser.release_bytes(get_pool_bytes(config, config.get_chunk_extents(index)),
                                          pinned_pages));
    }
    return {};
  };
  std::vector<std::future<Status>> tasks(
      std::min(count_usable_cpus(), shared.header->chunks.held_count.load()));
  for (std::future<Status>& task : tasks) task = std::async(release_chunks);
  for (std::future<Status>& task : tasks) PAGEPOOL_TRY(task.get());
  return {};
}

// Does nothing while a thread is inside a step, which may be halfway through the page table.
Status release_metadata(const SharedState& shared) {
  for (const ProcessSlot& slot : shared.get_used_slots()) {
    if (slot.liveness.is_held() && slot.step_count.load() % 2 == 1) return {};
  }
  PAGEPOOL_TRY(release_memory(std::as_writable_bytes(shared.frame_groups)));
  return release_memory(std::as_writable_bytes(shared.nodes));
}

}  // namespace

void record_control_segment(const DataPaths& paths, int segment_id) {
  const Status status = run_with_reserve(paths, [&] { return write_record(paths, segment_id); });
  if (!status) {
    log_warning("{}; the next start cannot free this pool while a process is still attached to it",
                status.error().message);
  }
}

void release_previous_memory(const DataPaths& paths, const InstanceId& instance_id) {
  const Result<SharedSegment> control = attach_recorded_segment(paths);
  if (!control) return;
  Result<SharedState> shared = SharedState::open(control->get_range());
  if (!shared || shared->get_config().instance_id != instance_id) return;
  LivenessLock& liveness = shared->header->supervisor_liveness;
  if (has_creator_exited(*control, shared->get_config().supervisor_pid))
    liveness.release_after_exit();
  // The supervisor is alive if the directory is a copy of a running instance's.
  if (liveness.is_held()) return;
  shared->nodes = {};  // Only the attached processes still have the page table's file.
  release_instance_memory(*shared);
}

void release_instance_memory(const SharedState& shared) {
  for (const Status& status : {release_frames(shared), release_metadata(shared)}) {
    if (!status) log_warning("cannot free the pool: {}", status.error().message);
  }
}

}  // namespace pagepool
