#include "supervisor/previous_memory.h"

#include <sys/shm.h>

#include <cerrno>
#include <csignal>
#include <set>

#include "base/log.h"
#include "base/text.h"
#include "platform/file.h"
#include "platform/text_file.h"
#include "pool/pins.h"

namespace pagepool {
namespace {

std::string get_record_path(const DataPaths& paths) { return paths.data_directory + "/segment"; }

Status write_record(const DataPaths& paths, int segment_id) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(get_record_path(paths), O_WRONLY | O_CREAT));
  // The fixed width overwrites the previous record without allocating disk space.
  const std::string text = fmt::format("{:010}\n", segment_id);
  return file.write_at(0, std::as_bytes(std::span(text)));
}

Result<SharedSegment> attach_recorded_segment(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const std::string text, read_text_file(get_record_path(paths)));
  PAGEPOOL_ASSIGN(const std::uint64_t segment_id, parse_unsigned(trim_whitespace(text)));
  return SharedSegment::attach(static_cast<int>(segment_id));
}

// False if the pid belongs to another PID namespace, where it cannot be checked.
bool has_creator_exited(const SharedSegment& segment, int creator_pid) {
  shmid_ds attributes{};
  return ::shmctl(segment.get_id(), IPC_STAT, &attributes) == 0 &&
         attributes.shm_cpid == creator_pid && ::kill(creator_pid, 0) != 0 && errno == ESRCH;
}

// Returns the offsets of the huge pages in which a live process has pinned a frame.
std::set<std::uint64_t> find_pinned_offsets(const SharedState& shared) {
  std::set<std::uint64_t> offsets;
  for (SlotIndex index = 0; index < shared.get_used_slots().size(); ++index) {
    if (!shared.slots[index].liveness.is_held()) continue;
    for (std::uint32_t pin_index = 0; pin_index < kMaxPinCount; ++pin_index) {
      const std::uint64_t pin = get_pin(shared, index, pin_index).load();
      if (pin == 0) continue;
      offsets.insert(
          round_down((pin - 1) * shared.get_config().page_size_bytes, kHugePageSizeBytes));
    }
  }
  return offsets;
}

Status release_frames(const SharedState& shared) {
  const InstanceConfig& config = shared.get_config();
  const Result<SharedSegment> pool = SharedSegment::attach(config.pool_segment_id);
  // If the pool has disappeared, its id may belong to another program's segment.
  shmid_ds attributes{};
  if (!pool || ::shmctl(config.pool_segment_id, IPC_STAT, &attributes) != 0 ||
      attributes.shm_cpid != config.supervisor_pid ||
      attributes.shm_segsz != config.max_extent_count * config.extent_size_bytes) {
    return {};
  }
  std::set<std::uint64_t> end_offsets = find_pinned_offsets(shared);
  log_info("freeing the pool of the previous start, except {} with pinned pages",
           format_size(end_offsets.size() * kHugePageSizeBytes));
  end_offsets.insert(pool->get_range().size());
  std::uint64_t offset = 0;
  for (const std::uint64_t end_offset : end_offsets) {
    PAGEPOOL_TRY(release_memory(pool->get_range().subspan(offset, end_offset - offset)));
    offset = end_offset + kHugePageSizeBytes;
  }
  return {};
}

// Does nothing while a thread is inside a step, which may be halfway through the table.
Status release_page_table(const SharedState& shared) {
  for (const ProcessSlot& slot : shared.get_used_slots()) {
    if (slot.liveness.is_held() && slot.step_count.load() % 2 == 1) return {};
  }
  PAGEPOOL_TRY(release_memory(std::as_writable_bytes(shared.frame_groups)));
  return release_memory(std::as_writable_bytes(shared.nodes));
}

}  // namespace

void record_control_segment(const DataPaths& paths, int segment_id) {
  if (const Status status = write_record(paths, segment_id); !status) {
    log_warning("{}; the next start cannot free this pool while a process is still attached to it",
                status.error().message);
  }
}

void release_previous_memory(const DataPaths& paths, const InstanceId& instance_id) {
  const Result<SharedSegment> control = attach_recorded_segment(paths);
  if (!control) return;
  const Result<SharedState> shared = SharedState::open(control->get_range());
  if (!shared || shared->get_config().instance_id != instance_id) return;
  LivenessLock& liveness = shared->header->supervisor_liveness;
  if (has_creator_exited(*control, shared->get_config().supervisor_pid))
    liveness.release_after_exit();
  // The supervisor is alive if the directory is a copy of a running instance's.
  if (liveness.is_held()) return;
  for (const Status& status : {release_frames(*shared), release_page_table(*shared)}) {
    if (!status) log_warning("cannot free the previous pool: {}", status.error().message);
  }
}

}  // namespace pagepool
