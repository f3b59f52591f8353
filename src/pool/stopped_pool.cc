#include "pool/stopped_pool.h"

#include <linux/futex.h>

#include <cerrno>

#include "platform/process_exit.h"

namespace pagepool {

StoppedPool::StoppedPool(const SegmentInfo& info, SharedSegment segment)
    : info_(info),
      segment_(std::move(segment)),
      header_(reinterpret_cast<StableHeader*>(&segment_.get_range()[kStableHeaderOffsetBytes])) {}

Result<StoppedPool> StoppedPool::attach(const SegmentInfo& segment) {
  const Failure invalid_segment =
      make_error(ErrorCode::kUnsupportedVersion,
                 "segment {} is not a control segment of this user with a known stable header",
                 segment.identity.id);
  if (!segment.is_created_by_user || segment.size_bytes < kStableHeaderOffsetBytes +
                                                              sizeof(StableHeader) +
                                                              sizeof(StableLogHeader)) {
    return invalid_segment;
  }
  PAGEPOOL_ASSIGN(SharedSegment attachment, SharedSegment::attach(segment));
  const std::uint64_t magic = *reinterpret_cast<std::uint64_t*>(attachment.get_range().data());
  StoppedPool pool(segment, std::move(attachment));
  if (magic != kLayoutMagic || pool.header_->version != kStableHeaderVersion || !pool.load_counts())
    return invalid_segment;
  return pool;
}

Result<StoppedPool> StoppedPool::attach(int segment_id) {
  PAGEPOOL_ASSIGN(const SegmentInfo segment, query_segment(segment_id));
  return attach(segment);
}

template <typename T>
bool StoppedPool::contains_array(const StableArray<T>& array, std::uint32_t count) const {
  return count == 0 || (array.offset_bytes < info_.size_bytes && array.group_bit_count < 32 &&
                        array.get_offset_bytes(count - 1) + sizeof(T) <= info_.size_bytes);
}

// Returns false if a stray store has damaged the header, which must not prevent every later start.
bool StoppedPool::load_counts() {
  const StableHeader& header = *header_;
  if (!contains_array(header.supervisor_liveness) || !contains_array(header.used_slot_count) ||
      !contains_array(header.used_pin_group_count) || !contains_array(header.usable_extent_count) ||
      header.chunk_properties.frames_per_huge_page == 0) {
    return false;
  }
  usable_extent_count_ = get_element(header.usable_extent_count).load();
  slot_count_ = get_element(header.used_slot_count).load();
  pin_count_ = get_element(header.used_pin_group_count).load() * header.pins_per_group;
  const FrameIndex frame_count = get_usable_frame_count();
  return contains_array(header.chunk_segments, header.chunk_count) &&
         contains_array(header.chunk_end_extents, header.chunk_count) &&
         contains_array(header.missing_huge_page_counts, usable_extent_count_) &&
         contains_array(header.slot_liveness, slot_count_) &&
         contains_array(header.slot_pids, slot_count_) &&
         contains_array(header.slot_step_counts, slot_count_) &&
         (slot_count_ == 0 || contains_array(get_slot_pins(slot_count_ - 1), pin_count_)) &&
         contains_array(header.frame_statuses, frame_count) &&
         contains_array(header.frame_keys, frame_count) &&
         contains_array(header.frame_lsns, frame_count) &&
         contains_array(header.frame_usage_counts, frame_count);
}

bool StoppedPool::is_supervisor_running() const {
  Atomic<std::uint32_t>& liveness = get_element(header_->supervisor_liveness);
  // See LivenessLock::release_after_exit(). The pids differ in another PID namespace.
  const int pid = header_->supervisor_pid;
  if (pid == info_.identity.creator_pid && has_process_exited(pid))
    liveness.store(FUTEX_OWNER_DIED);
  return header_->pool_state.load() == PoolState::kStarting ||
         (liveness.load() & FUTEX_TID_MASK) != 0;
}

const StableLogHeader& StoppedPool::get_log_header() const {
  return get_element(StableArray<StableLogHeader>{kStableHeaderOffsetBytes + sizeof(StableHeader)});
}

std::span<const StartRecord> StoppedPool::get_start_records() const {
  const StableLogHeader& log = get_log_header();
  if (log.version != kStableLogHeaderVersion ||
      !contains_array(log.start_records, log.start_record_count) ||
      !contains_array(log.published_lsn) || !contains_array(log.discarded_lsn) ||
      !contains_array(log.batch_next_lsns, log.batch_count) ||
      !contains_array(log.batch_header_checksums, log.batch_count)) {
    return {};
  }
  return {&get_element(log.start_records), log.start_record_count};
}

void StoppedPool::complete_start_record(StartRecord& start) const {
  const StableLogHeader& log = get_log_header();
  start.published_lsn = get_element(log.published_lsn).load();
  start.discarded_lsn = get_element(log.discarded_lsn).load();
  // Recovery commits the batches up to the one with which the log ends.
  for (std::uint32_t index = 0; index < log.batch_count; ++index) {
    if (get_element(log.batch_next_lsns, index) == start.recovered_lsn &&
        get_element(log.batch_header_checksums, index) == start.recovered_checksum &&
        start.recovered_checksum != 0) {
      start.published_lsn = std::max(start.published_lsn, start.recovered_lsn);
    }
  }
}

ExtentRange StoppedPool::get_chunk_extents(std::uint32_t chunk_index) const {
  return {chunk_index == 0 ? 0 : get_element(header_->chunk_end_extents, chunk_index - 1),
          get_element(header_->chunk_end_extents, chunk_index)};
}

SegmentInfo StoppedPool::get_chunk_segment(std::uint32_t chunk_index) const {
  const ChunkProperties& properties = header_->chunk_properties;
  return {get_element(header_->chunk_segments, chunk_index).load(),
          std::uint64_t{get_chunk_extents(chunk_index).get_count()} * properties.frames_per_extent *
              properties.page_size_bytes};
}

SegmentIdentity StoppedPool::find_frame_segment(FrameIndex index) const {
  const std::uint32_t frames_per_extent = header_->chunk_properties.frames_per_extent;
  for (std::uint32_t chunk_index = 0; chunk_index < header_->chunk_count; ++chunk_index) {
    if (index < std::uint64_t{get_chunk_extents(chunk_index).end} * frames_per_extent)
      return get_chunk_segment(chunk_index).identity;
  }
  return {};
}

bool StoppedPool::shares_frame(const StoppedPool& other, FrameIndex index) const {
  return find_frame_segment(index) == other.find_frame_segment(index);
}

StableArray<Atomic<std::uint32_t>> StoppedPool::get_slot_pins(std::uint32_t slot_index) const {
  StableArray<Atomic<std::uint32_t>> pins = header_->pins;
  pins.offset_bytes += slot_index * header_->slot_pin_stride_bytes;
  return pins;
}

bool StoppedPool::is_slot_live(std::uint32_t slot_index) const {
  const int thread_id = get_element(header_->slot_liveness, slot_index).load() & FUTEX_TID_MASK;
  return thread_id != 0 &&
         (header_->supervisor_pid != info_.identity.creator_pid ||
          !has_thread_exited(get_element(header_->slot_pids, slot_index).load(), thread_id));
}

bool StoppedPool::is_slot_in_step(std::uint32_t slot_index) const {
  // Any other owner of a frame was a thread of the coordinator.
  return slot_index < slot_count_ &&
         get_element(header_->slot_step_counts, slot_index).load() % 2 == 1 &&
         is_slot_live(slot_index);
}

void StoppedPool::append_slot_pins(std::uint32_t slot_index,
                                   std::vector<FrameIndex>& indexes) const {
  const std::size_t old_count = indexes.size();
  const StableArray<Atomic<std::uint32_t>> pins = get_slot_pins(slot_index);
  for (std::uint32_t pin_index = 0; pin_index < pin_count_; ++pin_index) {
    if (const std::uint32_t pin = get_element(pins, pin_index).load(); pin != 0)
      indexes.push_back(pin - 1);
  }
  // Nobody clears the pins of a process that exits after its supervisor.
  if (indexes.size() != old_count && !is_slot_live(slot_index)) indexes.resize(old_count);
}

void StoppedPool::append_pinned_frames(std::vector<FrameIndex>& indexes) const {
  for (std::uint32_t slot_index = 0; slot_index < slot_count_; ++slot_index)
    append_slot_pins(slot_index, indexes);
}

std::vector<StoppedPool::ProcessPin> StoppedPool::list_pins_with_pids() const {
  std::vector<ProcessPin> pins;
  if (header_->supervisor_pid != info_.identity.creator_pid) return pins;
  for (std::uint32_t slot_index = 0; slot_index < slot_count_; ++slot_index) {
    std::vector<FrameIndex> indexes;
    append_slot_pins(slot_index, indexes);
    for (const FrameIndex index : indexes)
      pins.push_back({get_element(header_->slot_pids, slot_index).load(), index});
  }
  return pins;
}

bool StoppedPool::has_unfinished_step() const {
  for (std::uint32_t slot_index = 0; slot_index < slot_count_; ++slot_index) {
    if (is_slot_in_step(slot_index)) return true;
  }
  return false;
}

bool StoppedPool::try_fence_frame(FrameIndex index) const {
  if (index >= get_usable_frame_count() || header_->pool_state.load() >= PoolState::kQuiescent)
    return true;
  Atomic<FrameStatus>& status = get_element(header_->frame_statuses, index);
  for (FrameStatus observed = status.load(); observed.state != FrameState::kRetired;
       observed = status.load()) {
    if (observed.state == FrameState::kHeld && is_slot_in_step(observed.owner_slot_index))
      return false;
    // First, because a start that is killed here is repeated.
    if (observed.state != FrameState::kResident)
      get_element(header_->frame_lsns, index).store_release(kUnwrittenLsn);
    status.compare_and_swap(observed, {FrameState::kRetired, 0, observed.version});
  }
  return true;
}

Status StoppedPool::release_descriptors() const {
  header_->pool_state.store(PoolState::kQuiescent);
  PAGEPOOL_TRY(release_memory(segment_.get_range().subspan(
      round_down(header_->frame_statuses.offset_bytes, kHugePageSizeBytes))));
  header_->pool_state.store(PoolState::kReleased);
  return {};
}

Result<std::vector<StoppedPool>> attach_stopped_pools(std::span<const SegmentInfo> segments) {
  std::vector<StoppedPool> pools;
  for (const SegmentInfo& segment : segments) {
    if (Result<StoppedPool> pool = StoppedPool::attach(segment)) {
      pools.push_back(std::move(*pool));
    } else if (pool.error().system_errno != EIDRM) {
      return Failure(pool.error());
    }
  }
  return pools;
}

}  // namespace pagepool
