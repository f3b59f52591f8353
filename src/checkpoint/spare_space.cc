#include "checkpoint/spare_space.h"

#include <algorithm>
#include <cmath>

#include "base/log.h"
#include "platform/memory_limits.h"
#include "pool/volume_table.h"

namespace pagepool {
namespace {

// Without progress, the limit is computed again this often.
constexpr Duration kGrowthRetryDelay = std::chrono::seconds(5);
// An allocation locks the file against reads.
constexpr std::uint64_t kMaxGrowthSegmentCount = 1024;
// Each image has two records of 16 bytes, which outlive it by as long again; and as much for the
// pages that went in place.
constexpr std::uint64_t kIndexBytesPerSlot = 128;

// Both copies of even the shortest run's index take a block.
std::uint64_t choose_index_size(const InstanceConfig& config, std::uint64_t segment_count) {
  return segment_count *
             round_up(config.get_segment_page_count() * kIndexBytesPerSlot, kBlockSizeBytes) +
         config.run_capacity / 8 * kBlockSizeBytes;
}

// With S segments, 2S/R runs of R segments are live, and a batch of R/2 segments reads from each.
// As in any two-pass sort, memory grows with the square root: this R gives reads of a quarter
// segment.
std::uint32_t choose_run_size(std::uint64_t segment_count, std::uint64_t memory_segment_count) {
  const auto ideal_count = static_cast<std::uint64_t>(2 * std::sqrt(segment_count));
  return std::max<std::uint64_t>(std::min({ideal_count, segment_count / 4, memory_segment_count}),
                                 1);
}

}  // namespace

Status SpareSpace::run_step(bool is_needed) {
  if (const std::optional<Status> result = task_.take_result()) {
    if (!*result) log_warning("{}; checkpoints go on without that space", result->error().message);
    if (const std::shared_ptr<Growth> growth = std::move(growth_)) {
      if (growth->segment_count <= allocated_count_ && growth->max_count != 0) {
        next_growth_time_ = get_time() + kGrowthRetryDelay;
      }
      allocated_count_ = std::max(allocated_count_, growth->segment_count);
      limit_ = std::max(allocated_count_, *result ? growth->limit : 0);
      if (has_space())
        index_capacity_bytes_ = std::max(index_capacity_bytes_,
                                         choose_index_size(shared_.get_config(), allocated_count_));
      run_size_ = std::max(run_size_, growth->run_size);
      find_free_segments();
    }
  }
  const bool has_runs = runs_.count_runs() != 0;
  if (!files_) {
    Status opened = open_files();
    if (!files_) return is_needed || has_runs ? opened : Status();
    find_free_segments();
  }
  if (task_.is_pending()) return {};
  if (!is_needed && !has_runs) {
    if (may_hold_space_) start_release();
  } else if (is_needed && free_segments_.size() <= 4 * std::uint64_t{run_size_} &&
             get_time() >= next_growth_time_) {
    start_growth(allocated_count_ + kMaxGrowthSegmentCount);
  } else if (run_size_ == 0) {
    start_growth(/*max_count=*/0);
  }
  return {};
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

void SpareSpace::start_growth(std::uint64_t max_count) {
  const InstanceConfig& config = shared_.get_config();
  const std::uint64_t pool_bytes =
      std::uint64_t{shared_.header->allocator.allocation_limit.load()} * config.page_size_bytes;
  may_hold_space_ = true;
  growth_ = std::make_shared<Growth>(Growth{.max_count = max_count, .run_size = 1});
  task_.start(
      [=, &config, &shared = shared_, files = files_, growth = growth_,
       old_count = allocated_count_, used_bytes = shared_.header->spare.used_bytes.load(),
       volume_bytes = count_volume_pages(shared_) * config.page_size_bytes]() -> Status {
        const std::uint64_t segment_bytes = config.spare_segment_bytes;
        PAGEPOOL_ASSIGN(const DiskSpace space, files->images.get_disk_space());
        const std::uint64_t free_bytes = space.free_bytes;
        const std::uint64_t held_bytes = std::max(old_count * segment_bytes, used_bytes);
        const std::uint64_t default_bytes = std::min(volume_bytes, free_bytes + held_bytes) / 2;
        std::uint64_t limit = std::min(config.spare_segment_capacity,
                                       config.spare_bytes.value_or(default_bytes) / segment_bytes);
        if (limit < kMinSpareSegmentCount) limit = 0;
        growth->limit = limit;
        PAGEPOOL_ASSIGN(const MemoryLimits memory, read_memory_limits());
        const std::uint64_t memory_bytes =
            std::min(pool_bytes / 8, memory.get_available_bytes() / 4);
        growth->run_size = choose_run_size(std::max(limit, used_bytes / segment_bytes),
                                           memory_bytes / segment_bytes);
        const std::uint64_t count = std::min(limit, max_count);
        if (count <= old_count) return {};
        PAGEPOOL_TRY(shared.extend_spare_index(count));
        PAGEPOOL_TRY(files->indexes.allocate_range(0, choose_index_size(config, count)));
        PAGEPOOL_TRY(files->images.allocate_range(old_count * segment_bytes,
                                                  (count - old_count) * segment_bytes));
        growth->segment_count = count;
        return {};
      },
      wake_);
}

void SpareSpace::start_release() {
  may_hold_space_ = false;
  if (has_space()) next_growth_time_ = {};
  allocated_count_ = 0;
  run_size_ = 0;
  limit_ = 0;
  index_capacity_bytes_ = 0;
  find_free_segments();
  task_.start(
      [files = files_]() -> Status {
        PAGEPOOL_TRY(files->images.deallocate_range(0, kMaxSpareBytes));
        return files->indexes.deallocate_range(0, kMaxSpareBytes);
      },
      wake_);
}

std::optional<std::uint32_t> SpareSpace::reserve_segment() {
  if (free_segments_.empty()) return std::nullopt;
  reserved_segments_.push_back(free_segments_.back());
  free_segments_.pop_back();
  return reserved_segments_.back();
}

void SpareSpace::end_reservations() {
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
  std::vector<bool> is_used(config.spare_segment_capacity);
  for (const std::uint32_t segment : used_segments) is_used[segment] = true;
  free_segments_.clear();
  for (std::uint64_t segment = allocated_count_; segment-- != 0;) {
    if (!is_used[segment]) free_segments_.push_back(segment);
  }
  state.used_bytes.store(used_segments.size() * config.spare_segment_bytes);
  state.allocated_bytes.store(std::max(allocated_count_, used_segments.size()) *
                              config.spare_segment_bytes);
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

std::uint64_t SpareSpace::find_index_space(std::uint64_t size_bytes) const {
  const std::vector<IndexGap> gaps = list_index_gaps(shared_.header->spare.first_run_number.load());
  return std::find_if(gaps.begin(), gaps.end() - 1,
                      [=](const IndexGap& gap) { return gap.size_bytes >= size_bytes; })
      ->offset_bytes;
}

}  // namespace pagepool
