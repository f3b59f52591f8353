#include "checkpoint/spare_space.h"

#include <algorithm>

#include "base/log.h"
#include "checkpoint/spare_sizing.h"
#include "platform/file_extents.h"
#include "pool/volume_table.h"
#include "sizing/memory_budget.h"
#include "storage/volume_files.h"

namespace pagepool {
namespace {

constexpr Duration kGrowthRetryDelay = std::chrono::seconds(5);
constexpr Duration kDiskSampleInterval = std::chrono::seconds(1);
// An allocation or release locks the file against reads.
constexpr std::uint64_t kMaxSegmentsPerTask = 1024;

// `segments` ascend.
std::vector<FileRange> merge_segments(std::span<const std::uint32_t> segments,
                                      std::uint64_t segment_bytes) {
  std::vector<FileRange> ranges;
  for (const std::uint64_t segment : segments)
    append_range(ranges, segment * segment_bytes, (segment + 1) * segment_bytes);
  return ranges;
}

Status deallocate_ranges(const File& file, std::span<const FileRange> ranges) {
  for (const FileRange& range : ranges)
    PAGEPOOL_TRY(file.deallocate_range(range.offset_bytes, range.size_bytes));
  return {};
}

// A failed allocation can leave a part allocated, and the disk full.
Status allocate_segments(const File& file, std::span<const std::uint32_t> segments,
                         std::uint64_t segment_bytes) {
  const std::vector<FileRange> ranges = merge_segments(segments, segment_bytes);
  Status status;
  for (const FileRange& range : ranges) {
    if (status) status = allocate_divisible_range(file, range, segment_bytes);
  }
  if (!status) std::ignore = deallocate_ranges(file, ranges);
  return status;
}

}  // namespace

Status SpareSpace::run_step(bool is_needed) {
  const bool has_runs = runs_.count_runs() != 0;
  if (!files_) {
    Status opened = open_files();
    if (!opened && reclaim_) reclaim_->is_finished = true;
    if (!files_) return is_needed || has_runs ? opened : Status();
    find_free_segments();
    has_runs ? start_adoption() : start_release();
  }
  if (const std::optional<Status> result = task_.take_result()) finish_task(*result);
  if (budget_.finish_sample()) {
    update_reclaim();
    update_limit();
    // Only right after a sample, because other instances may share the file system.
    if (needs_growth(is_needed)) start_growth();
  }
  if (is_busy()) return {};
  const bool is_empty = !has_runs && used_count_ == 0 && last_index_end_bytes_ == 0;
  if (may_hold_space_ && is_empty && (!is_needed || limit_ == 0)) {
    start_release();
  } else if (sample_time_ && allocated_count_ > limit_ && !free_segments_.empty()) {
    start_shrink();
  } else if (!sample_time_ || get_time() - *sample_time_ >= kDiskSampleInterval ||
             needs_growth(is_needed)) {
    start_sample();
  }
  return {};
}

void SpareSpace::finish_task(const Status& result) {
  const std::shared_ptr<Allocation> allocation = std::move(allocation_);
  if (!result) {
    log_warning("{}; checkpoints go on without that space", result.error().message);
    if (allocation) next_growth_time_ = get_time() + kGrowthRetryDelay;
  } else if (allocation) {
    for (const std::uint32_t segment : allocation->segments) mark_allocated(segment);
    index_capacity_bytes_ = allocation->index_bytes;
    find_free_segments();
  }
  freed_index_end_bytes_ = 0;
  sample_time_.reset();
}

void SpareSpace::start_sample() {
  sample_time_ = get_time();
  if (reclaim_) reclaim_->is_sampled = true;
  budget_.start_sample(count_held_bytes(), wake_);
}

std::uint64_t SpareSpace::count_held_bytes() const {
  return allocated_count_ * shared_.get_config().spare_segment_bytes + index_capacity_bytes_;
}

void SpareSpace::begin_reclaim(std::uint64_t size_bytes, bool takes_all) {
  reclaim_ = Reclaim{size_bytes, takes_all};
  sample_time_.reset();
}

void SpareSpace::update_reclaim() {
  if (!is_reclaiming() || !reclaim_->is_sampled) return;
  const std::uint64_t free_bytes = budget_.get_free_bytes();
  const std::uint64_t size_bytes = reclaim_->size_bytes;
  reclaim_->is_finished = !may_hold_space_ || size_bytes > free_bytes + count_held_bytes() ||
                          (!reclaim_->takes_all && estimate_volume_space(size_bytes) <= free_bytes);
}

void SpareSpace::update_limit() {
  const InstanceConfig& config = shared_.get_config();
  DiskSpace space = budget_.get_borrowable_space();
  if (is_reclaiming() && reclaim_->is_sampled)
    space.free_bytes -=
        std::min(space.free_bytes,
                 reclaim_->takes_all ? UINT64_MAX : estimate_volume_space(reclaim_->size_bytes));
  limit_ = choose_spare_limit(config, count_volume_pages(shared_) * config.page_size_bytes, space);
  if (reclaim_ || get_time() < next_growth_time_) limit_ = std::min(limit_, allocated_count_);
  if (limit_ < kMinSpareSegmentCount) limit_ = 0;
  shared_.header->spare.limit_bytes.store(limit_ * config.spare_segment_bytes);
  const std::uint64_t pool_bytes =
      std::uint64_t{shared_.header->allocator.allocation_limit.load()} * config.page_size_bytes;
  run_size_ = choose_run_size(config, std::max(limit_, used_count_), pool_bytes,
                              budget_.get_available_memory_bytes());
}

bool SpareSpace::needs_growth(bool is_needed) const {
  return is_needed && limit_ != 0 && get_time() >= next_growth_time_ &&
         ((is_growing() && free_segments_.size() <= 4 * std::uint64_t{run_size_}) ||
          index_capacity_bytes_ <
              choose_index_size(shared_.get_config(), std::min(limit_, allocated_count_)));
}

Status SpareSpace::open_files() {
  Files files;
  PAGEPOOL_ASSIGN(files.images, File::open_path(paths_.get_spare_path(), O_RDWR | O_DIRECT));
  PAGEPOOL_ASSIGN(files.indexes, File::open_path(paths_.get_spare_index_path(), O_RDWR | O_DIRECT));
  for (const File* file : {&files.images, &files.indexes}) {
    PAGEPOOL_ASSIGN(const bool is_locked, file->try_lock(File::LockMode::kExclusive));
    if (!is_locked) return {};
  }
  if (runs_.count_runs() != 0) {
    PAGEPOOL_ASSIGN(index_capacity_bytes_, files.indexes.get_size());
  }
  files_ = std::make_shared<const Files>(std::move(files));
  return {};
}

// Finds the space that a predecessor has allocated. A copy of the files may lack some of it.
void SpareSpace::start_adoption() {
  allocation_ = std::make_shared<Allocation>(Allocation{.index_bytes = index_capacity_bytes_});
  task_.start(
      [&shared = shared_, files = files_, allocation = allocation_]() -> Status {
        const std::uint64_t segment_bytes = shared.get_config().spare_segment_bytes;
        PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, files->images.get_size());
        const std::uint64_t count =
            std::min(size_bytes / segment_bytes, shared.get_config().spare_segment_capacity);
        PAGEPOOL_TRY(shared.extend_spare_index(count));
        const auto index_ranges =
            find_unreserved_ranges(files->indexes, {0, allocation->index_bytes});
        if (index_ranges && !index_ranges->holes.empty())
          allocation->index_bytes = index_ranges->holes.front().offset_bytes;
        auto ranges = find_unreserved_ranges(files->images, {0, count * segment_bytes});
        if (!ranges) return {};  // The segments are allocated again when they are needed.
        ranges->holes.push_back({count * segment_bytes});
        std::uint64_t segment = 0;
        for (const FileRange& hole : ranges->holes) {
          for (; segment < hole.offset_bytes / segment_bytes; ++segment)
            allocation->segments.push_back(segment);
          segment = divide_rounding_up(hole.get_end_bytes(), segment_bytes);
        }
        return {};
      },
      wake_);
}

void SpareSpace::start_growth() {
  const InstanceConfig& config = shared_.get_config();
  // The free space is only an estimate, and other instances may be taking it too.
  const std::uint64_t count =
      std::min({limit_ - std::min(limit_, allocated_count_), kMaxSegmentsPerTask,
                budget_.get_free_bytes() / 2 / config.spare_segment_bytes + 1});
  may_hold_space_ = true;
  allocation_ = std::make_shared<Allocation>();
  allocation_->index_bytes = std::max(
      index_capacity_bytes_, choose_index_size(config, std::min(limit_, allocated_count_ + count)));
  for (std::uint32_t segment = 0; allocation_->segments.size() < count; ++segment) {
    if (segment >= is_allocated_.size() || !is_allocated_[segment])
      allocation_->segments.push_back(segment);
  }
  task_.start(
      [&config, &shared = shared_, files = files_, allocation = allocation_,
       old_index_bytes = index_capacity_bytes_]() -> Status {
        const auto& [segments, index_bytes] = *allocation;
        if (!segments.empty()) PAGEPOOL_TRY(shared.extend_spare_index(segments.back() + 1));
        PAGEPOOL_TRY(files->indexes.allocate_range(old_index_bytes, index_bytes - old_index_bytes));
        return allocate_segments(files->images, segments, config.spare_segment_bytes);
      },
      wake_);
}

// Frees the highest free segments, and the index space that is above every index.
void SpareSpace::start_shrink() {
  const InstanceConfig& config = shared_.get_config();
  const auto highest_segments =
      std::span(free_segments_)
          .first(std::min({allocated_count_ - limit_, free_segments_.size(), kMaxSegmentsPerTask}));
  const std::vector<std::uint32_t> segments(highest_segments.rbegin(), highest_segments.rend());
  for (const std::uint32_t segment : segments) is_allocated_[segment] = false;
  allocated_count_ -= segments.size();
  find_free_segments();

  const std::uint64_t old_index_bytes = index_capacity_bytes_;
  const IndexGap last_gap = list_index_gaps(shared_.header->spare.first_run_number.load()).back();
  index_capacity_bytes_ =
      std::min(old_index_bytes, std::max({choose_index_size(config, allocated_count_),
                                          last_gap.offset_bytes, last_index_end_bytes_}));
  if (index_capacity_bytes_ != old_index_bytes) freed_index_end_bytes_ = old_index_bytes;
  task_.start(
      [=, files = files_, ranges = merge_segments(segments, config.spare_segment_bytes),
       index_bytes = index_capacity_bytes_]() -> Status {
        PAGEPOOL_TRY(files->indexes.deallocate_range(index_bytes, old_index_bytes - index_bytes));
        return deallocate_ranges(files->images, ranges);
      },
      wake_);
}

void SpareSpace::start_release() {
  may_hold_space_ = false;
  is_allocated_ = {};
  allocated_count_ = 0;
  index_capacity_bytes_ = 0;
  find_free_segments();
  task_.start(
      [files = files_]() -> Status {
        for (const File* file : {&files->images, &files->indexes}) {
          PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file->get_size());
          PAGEPOOL_TRY(file->deallocate_range(0, size_bytes));
        }
        return {};
      },
      wake_);
}

void SpareSpace::mark_allocated(std::uint32_t segment) {
  if (segment >= is_allocated_.size()) is_allocated_.resize(segment + 1);
  if (!is_allocated_[segment]) ++allocated_count_;
  is_allocated_[segment] = true;
}

std::optional<std::uint32_t> SpareSpace::reserve_segment() {
  if (free_segments_.empty()) return std::nullopt;
  reserved_segments_.push_back(free_segments_.back());
  free_segments_.pop_back();
  ++used_count_;
  return reserved_segments_.back();
}

void SpareSpace::end_reservations() {
  last_index_end_bytes_ = 0;
  if (reserved_segments_.empty()) return;
  reserved_segments_.clear();
  find_free_segments();
}

void SpareSpace::find_free_segments() {
  SpareState& state = shared_.header->spare;
  const InstanceConfig& config = shared_.get_config();
  std::vector<std::uint32_t> used_segments = reserved_segments_;
  for (auto number = state.first_run_number.load(); number < state.end_run_number.load();
       ++number) {
    const Run& run = runs_.get_run(number);
    for (std::uint32_t index = 0; index < runs_.count_segments(run); ++index) {
      if (runs_.is_swept(run, index, state.sweep_position.load())) continue;
      used_segments.push_back(runs_.get_segment(run, index).first_slot.load() /
                              config.get_segment_page_count());
    }
  }
  for (const std::uint32_t segment : used_segments) mark_allocated(segment);
  std::vector<bool> is_free = is_allocated_;
  for (const std::uint32_t segment : used_segments) is_free[segment] = false;
  free_segments_.clear();
  for (std::uint64_t segment = is_free.size(); segment-- != 0;) {
    if (is_free[segment]) free_segments_.push_back(segment);
  }
  used_count_ = used_segments.size();
  state.used_bytes.store(used_count_ * config.spare_segment_bytes);
  state.allocated_bytes.store(allocated_count_ * config.spare_segment_bytes);
}

std::vector<SpareSpace::IndexGap> SpareSpace::list_index_gaps(
    std::uint64_t first_run_number) const {
  std::vector<RunIndexLocation> locations;
  for (auto number = first_run_number; number < shared_.header->spare.end_run_number.load();
       ++number) {
    locations.push_back(runs_.get_run(number).index);
  }
  std::ranges::sort(locations, {}, &RunIndexLocation::offset_bytes);
  std::vector<IndexGap> gaps;
  std::uint64_t offset_bytes = 0;
  for (const RunIndexLocation& location : locations) {
    gaps.push_back({offset_bytes, location.offset_bytes - offset_bytes});
    offset_bytes = location.offset_bytes + 2 * std::uint64_t{location.size_bytes};
  }
  gaps.push_back({offset_bytes, std::max(offset_bytes, index_capacity_bytes_) - offset_bytes});
  return gaps;
}

std::uint64_t SpareSpace::count_index_positions(std::uint64_t size_bytes,
                                                std::uint64_t first_run_number) const {
  std::uint64_t position_count = 0;
  for (const IndexGap& gap : list_index_gaps(first_run_number))
    position_count += gap.size_bytes / size_bytes;
  return position_count;
}

std::uint64_t SpareSpace::find_index_space(std::uint64_t size_bytes) {
  const std::vector<IndexGap> gaps = list_index_gaps(shared_.header->spare.first_run_number.load());
  const auto gap = std::ranges::find_if(
      gaps, [=](const IndexGap& other) { return other.size_bytes >= size_bytes; });
  // The capacity can have fallen since the round was planned.
  const std::uint64_t offset_bytes =
      gap != gaps.end() ? gap->offset_bytes
                        : std::max(gaps.back().offset_bytes, freed_index_end_bytes_);
  last_index_end_bytes_ = offset_bytes + size_bytes;
  return offset_bytes;
}

}  // namespace pagepool
