#include "supervisor/previous_memory.h"

#include <algorithm>

#include "base/failpoint.h"
#include "base/log.h"
#include "pool/frame_adoption.h"
#include "recovery/start_history.h"
#include "resize/initial_pool.h"
#include "resize/stopped_pool_release.h"
#include "supervisor/segment_file.h"

namespace pagepool {
namespace {

void log_pool_release_failure(const Status& status) {
  if (!status) log_warning("cannot free the pool: {}", status.error().message);
}

Status release_own_pool(const SharedState& shared) {
  PAGEPOOL_ASSIGN(const SegmentInfo segment, query_segment(shared.get_config().control_segment.id));
  std::vector<SegmentInfo> segments = {segment};
  std::ranges::copy(shared.header->takeover.get_predecessors(), std::back_inserter(segments));
  PAGEPOOL_ASSIGN(const std::vector<StoppedPool> pools, attach_stopped_pools(segments));
  PAGEPOOL_TRY(release_stopped_pools(pools));
  // A thread inside a step may be halfway through the page table.
  if (shared.header->stable.pool_state.load() < PoolState::kQuiescent) return {};
  return release_memory(std::as_writable_bytes(shared.nodes));
}

}  // namespace

PreviousMemory::PreviousMemory(DataPaths paths, const InstanceId& instance_id)
    : paths_(std::move(paths)) {
  const std::vector<int> segment_ids = read_segment_file(paths_).value_or(std::vector<int>());
  for (const int segment_id : segment_ids) {
    Result<StoppedPool> pool = StoppedPool::attach(segment_id);
    if (!pool && pool.error().system_errno == EIDRM) continue;
    const int owner_id = pool ? pool->get_header().owner_segment_id.load() : -1;
    // In each case a start that the file does not describe may use the chunks, as when the
    // directory is a copy or the file is outdated.
    if (!pool || pool->get_header().instance_id != instance_id || pool->is_supervisor_running() ||
        std::ranges::count(segment_ids, owner_id) == 0) {
      pools_.clear();
      owner_ids_.clear();
      return;
    }
    pools_.push_back(std::move(*pool));
    owner_ids_.push_back(owner_id);
  }
  if (pools_.empty()) return;
  if (pools_.front().get_header().pool_state.load() == PoolState::kCurrent) {
    attach_chunks();
  } else {
    log_pool_release_failure(release_stopped_pools(pools_));
  }
}

void PreviousMemory::attach_chunks() {
  const StoppedPool& pool = pools_.front();
  chunks_ = decltype(chunks_)(pool.get_header().chunk_count);
  for (std::uint32_t index = 0; index < chunks_.size(); ++index) {
    const SegmentInfo segment = pool.get_chunk_segment(index);
    if (segment.identity == SegmentIdentity()) continue;
    if (auto chunk = SharedSegment::attach(segment)) chunks_[index].emplace(std::move(*chunk));
  }
  while (!chunks_.empty() && !chunks_.back()) chunks_.pop_back();
}

ExistingChunks PreviousMemory::get_chunks() const {
  if (chunks_.empty()) return {};
  const StoppedPool& pool = pools_.front();
  ExistingChunks chunks{.backing =
                            static_cast<PageBacking>(pool.get_header().chunk_properties.backing)};
  for (std::uint32_t index = 0; index < chunks_.size(); ++index) {
    const SegmentInfo segment = chunks_[index] ? pool.get_chunk_segment(index) : SegmentInfo();
    chunks.segments.push_back(segment.identity);
    chunks.size_bytes += segment.size_bytes;
  }
  for (const SegmentUsage& usage : list_segment_usage()) {
    if (std::ranges::count(chunks.segments, usage.identity) != 0)
      chunks.resident_bytes += usage.resident_bytes;
  }
  return chunks;
}

std::optional<std::string> PreviousMemory::find_incompatibility(
    const InstanceConfig& config) const {
  if (pools_.size() > kMaxPredecessorCount)
    return fmt::format("processes are still attached to {} earlier starts", pools_.size());
  if (chunks_.empty()) return std::nullopt;
  if (pools_.front().get_header().chunk_properties != ChunkProperties::from_config(config))
    return "--socket-group or the use of huge pages has changed";
  for (std::uint32_t index = 0; index < chunks_.size(); ++index) {
    if (pools_.front().get_chunk_extents(index).end != config.get_chunk_extents(index).end)
      return "--max-pool-size or vm.overcommit_memory has changed the sizes of the chunks";
  }
  return std::nullopt;
}

bool PreviousMemory::release_incompatible_chunks(const InstanceConfig& config) {
  const std::optional<std::string> reason = find_incompatibility(config);
  if (!reason) return false;
  log_warning("cannot take over the cached pages: {}", *reason);
  log_pool_release_failure(release_stopped_pools(pools_));
  chunks_.clear();
  if (pools_.size() > kMaxPredecessorCount) {
    // All of them: a remaining one would name their chunks, and a later release ignore their pins.
    dropped_pools_.swap(pools_);
    owner_ids_.clear();
  }
  return true;
}

Result<InstanceMemory> PreviousMemory::create_memory(InstanceConfig config,
                                                     std::uint64_t pool_bytes,
                                                     std::uint64_t committed_bytes) {
  std::vector<FrameIndex> inherited_indexes;
  if (!chunks_.empty()) {
    inherited_indexes = fence_stopped_pools(pools_);
    PAGEPOOL_FAILPOINT("takeover.after_fence");
  }
  config.inherited_pin_count = inherited_indexes.size();
  const std::vector<StartRecord> previous_starts =
      load_previous_starts(paths_, config.start_epoch, get_all_pools());
  config.start_record_count = previous_starts.size() + 1;
  PAGEPOOL_ASSIGN(InstanceMemory memory, InstanceMemory::create(config, pool_bytes, get_chunks()));
  PAGEPOOL_TRY(record_owner(memory.control.get_segment_id()));

  const SharedState& shared = memory.control.get_state();
  std::ranges::copy(previous_starts, shared.start_records.begin());
  shared.start_records.back() = {config.start_epoch, shared.get_config().control_segment};
  TakeoverState& takeover = shared.header->takeover;
  for (const StoppedPool& pool : pools_)
    takeover.predecessors.at(takeover.predecessor_count++) = pool.get_segment();
  for (std::size_t index = 0; index < inherited_indexes.size(); ++index)
    shared.inherited_pins[index].store_release({inherited_indexes[index]});
  if (!chunks_.empty())
    inherit_extents(shared, pool_bytes / config.extent_size_bytes,
                    committed_bytes / config.extent_size_bytes);
  return memory;
}

Status PreviousMemory::record_owner(int segment_id) const {
  std::vector<int> segment_ids = {segment_id};
  for (const StoppedPool& pool : pools_) segment_ids.push_back(pool.get_segment().identity.id);
  // The file must still name them if this start is killed before it has replaced them.
  for (const int owner_id : owner_ids_) {
    if (std::ranges::count(segment_ids, owner_id) == 0) segment_ids.push_back(owner_id);
  }
  if (const Status status = write_segment_file(paths_, segment_ids); !status) {
    log_warning("{}; the next start can neither take over nor free this pool",
                status.error().message);
  }
  for (std::size_t index = 0; index < pools_.size(); ++index) {
    PAGEPOOL_FAILPOINT("takeover.before_owner_change");
    if (!pools_[index].get_header().owner_segment_id.compare_and_swap(owner_ids_[index],
                                                                      segment_id)) {
      return make_error(ErrorCode::kBusy,
                        "a server in a copy of '{}' has just taken over its memory; start again",
                        paths_.data_directory);
    }
  }
  return {};
}

void PreviousMemory::inherit_extents(const SharedState& shared, std::uint32_t extent_count,
                                     std::uint32_t committed_count) {
  const InstanceConfig& config = shared.get_config();
  const StoppedPool& pool = pools_.front();
  const std::uint32_t first_missing_index =
      std::ranges::find_if(chunks_, [](const auto& chunk) { return !chunk; }) - chunks_.begin();
  adopted_extent_count_ = std::min({extent_count, committed_count, pool.get_usable_extent_count(),
                                    config.get_chunk_extents(first_missing_index).first});
  const std::uint32_t end_extent =
      std::min(config.get_chunk_extents(chunks_.size()).first, config.max_extent_count);
  record_inherited_extents(shared, pool, adopted_extent_count_, {extent_count, end_extent});
}

void PreviousMemory::record_start(const SharedState& shared) const {
  persist_start(paths_, shared, get_all_pools());
  for (const StoppedPool& pool : get_all_pools()) {
    StableHeader& header = pool.get_header();
    if (header.recovered_lsn.load() != 0) continue;
    // An adoption or a change of the log may have moved its end since the first recovery.
    StartRecord record{.recovered_lsn = shared.header->log.recovered_lsn,
                       .recovered_checksum = shared.header->log.published_header_checksum};
    for (const StartRecord& start : shared.start_records) {
      if (start.control_segment == pool.get_segment().identity) record = start;
    }
    header.recovered_checksum.store(record.recovered_checksum);
    header.recovered_lsn.store(record.recovered_lsn);
  }
}

void PreviousMemory::finish_takeover(const SharedState& shared) {
  const TimePoint start_time = get_time();
  if (!chunks_.empty()) adopt_frames(shared, pools_.front(), adopted_extent_count_);
  record_start(shared);
  for (const StoppedPool& pool : pools_) {
    PAGEPOOL_FAILPOINT("takeover.before_commit");
    pool.get_header().pool_state.store_maximum(PoolState::kStale);
  }
  shared.header->stable.pool_state.store(PoolState::kCurrent);
  if (chunks_.empty()) return;
  PAGEPOOL_FAILPOINT("takeover.after_commit");
  log_pool_release_failure(release_stopped_frames(pools_, shared.get_config().max_extent_count));
  log_info("took over {} cached pages and {} pins of supervisor {} in {}",
           shared.header->takeover.adopted_page_count.load(), shared.inherited_pins.size(),
           pools_.front().get_header().supervisor_pid, format_duration(get_time() - start_time));
}

void release_instance_memory(const SharedState& shared) {
  log_pool_release_failure(release_own_pool(shared));
}

}  // namespace pagepool
