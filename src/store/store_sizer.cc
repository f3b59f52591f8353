#include "store/store_sizer.h"

#include <algorithm>

#include "base/failpoint.h"
#include "platform/file_attributes.h"
#include "storage/map/mirrored_item.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

constexpr Duration kAllocationRetryDelay = std::chrono::seconds(5);
constexpr Duration kDiskSampleInterval = std::chrono::seconds(1);
// The space of a short-lived volume serves the next one.
constexpr Duration kRemovalDelay = std::chrono::milliseconds(200);

std::uint64_t get_max_changed_segment_count(const StoreGeometry& geometry) {
  return get_max_item_size_bytes(geometry) / sizeof(SegmentEntry) / 8;
}

// Punches `ranges`, and the files from segment `end` on.
Status punch_absent_segments(const SegmentFiles& files, std::vector<SegmentRange> ranges,
                             SegmentNumber end) {
  const StoreGeometry& geometry = files.get_geometry();
  for (SegmentNumber first = end - end % geometry.file_segment_count;;
       first += geometry.file_segment_count) {
    const Result<FileAttributes> attributes = get_file_attributes(files.get_path({first}));
    if (!attributes) break;
    ranges.push_back({std::max(first, end),
                      first + static_cast<SegmentNumber>(divide_rounding_up(
                                  attributes->size_bytes, geometry.get_segment_size_bytes()))});
  }
  for (const SegmentRange& range : ranges) PAGEPOOL_TRY(files.punch_segments(range));
  return {};
}

}  // namespace

StoreSizer::StoreSizer(const StoreContext& context, StoreCommitter& committer,
                       const SlotAssigner& assigner, const SpacePolicy& policy,
                       const StoreSettings& settings, const StoreContents& contents)
    : context_(context),
      committer_(committer),
      assigner_(assigner),
      policy_(policy),
      settings_(settings),
      contents_(contents),
      shares_(compute_store_shares(settings, contents)) {
  context_.segments.set_shares(shares_);
}

std::optional<Status> StoreSizer::poll_capacity(const StoreContents& contents) {
  if (std::exchange(contents_, contents) != contents) {
    shares_ = compute_store_shares(settings_, contents);
    change_time_ = get_time();
    allocation_error_.reset();
  }
  if (count_missing_segments() == 0) return Status();
  if (allocation_error_) return Status(Failure(*std::exchange(allocation_error_, std::nullopt)));
  retry_time_ = {};
  return std::nullopt;
}

// The segments that request_removal() has taken still count as present, but are not the shares'.
std::uint64_t StoreSizer::count_missing_segments() const {
  return subtract_saturating(
      shares_.count_segments() + context_.segments.count_reserved_segments(SpaceUser::kPages),
      context_.segments.count_present_segments() + allocated_segments_.size());
}

std::uint64_t StoreSizer::count_surplus_segments() const {
  const SegmentAllocator& segments = context_.segments;
  return subtract_saturating(
      segments.count_present_segments(),
      shares_.count_segments() + segments.count_reserved_segments(SpaceUser::kPages) +
          subtract_saturating(segments.get_metadata_budget(), shares_.metadata_count));
}

// For the status. It also refills the file `reserve`.
void StoreSizer::sample_disk_space() {
  if (const std::optional<Status> result = disk_sample_task_.take_result(); result && *result)
    context_.shared.header->spare.disk_free_bytes.store(disk_space_->free_bytes);
  if (disk_sample_task_.is_pending() || get_time() < disk_sample_time_) return;
  disk_sample_time_ = get_time() + kDiskSampleInterval;
  disk_sample_task_.start(
      [paths = context_.paths, space = disk_space_]() -> Status {
        std::ignore = fill_reserve(paths);  // The next sample repeats it.
        PAGEPOOL_ASSIGN(const File store, File::open_path(paths.get_store_path(0), O_PATH));
        PAGEPOOL_ASSIGN(*space, store.get_disk_space());
        return {};
      },
      context_.make_wake_function());
}

Duration StoreSizer::run_step() {
  sample_disk_space();
  if (const std::optional<Status> result = task_.take_result()) {
    finish_task(*result);
    return Duration::zero();  // A volume operation may wait for it.
  }
  if (context_.shared.header->log.files.stops_writes()) return Duration::max();
  const TimePoint now = get_time();
  const bool is_complete = count_missing_segments() == 0;
  // A larger metadata budget would stop the writers until its segments are free.
  if (is_complete && allocated_segments_.empty()) context_.segments.set_shares(shares_);
  if (!has_request_ && !allocated_segments_.empty()) request_addition();
  if (task_.is_pending()) return Duration::max();
  if (!is_complete && now >= retry_time_) {
    start_allocation();
  } else if (needs_punch_ && !has_request_) {
    start_punch();
  } else if (!has_request_ && now - change_time_ >= kRemovalDelay) {
    request_removal();
  }
  return Duration::max();
}

// Those below the table's end, without the allocated ones.
std::vector<SegmentRange> StoreSizer::list_absent_ranges(std::uint64_t max_count) const {
  std::vector<SegmentRange> ranges;
  if (context_.segments.count_segments(SegmentState::kAbsent) == 0) return ranges;
  for (const SegmentEntry& entry : context_.segments.get_entries()) {
    if (entry.state != SegmentState::kAbsent ||
        std::ranges::binary_search(allocated_segments_, entry.segment)) {
      continue;
    }
    if (max_count-- == 0) break;
    if (ranges.empty() || ranges.back().end != entry.segment)
      ranges.push_back({entry.segment, entry.segment});
    ++ranges.back().end;
  }
  return ranges;
}

SegmentNumber StoreSizer::get_end_segment() const {
  return std::max(static_cast<SegmentNumber>(context_.segments.get_entries().size()),
                  allocated_segments_.empty() ? 0 : allocated_segments_.back() + 1);
}

void StoreSizer::start_allocation() {
  std::uint64_t count = count_missing_segments();
  const std::uint64_t end_segment = std::min<std::uint64_t>(
      UINT32_MAX, RecordLocation::kAddressEnd / context_.get_geometry().get_segment_size_bytes());
  if (context_.segments.count_present_segments() + allocated_segments_.size() + count >=
      end_segment) {
    finish_allocation(make_system_error(EFBIG, "cannot extend the store beyond {}",
                                        format_size(RecordLocation::kAddressEnd)));
    return;
  }
  task_ranges_ = list_absent_ranges(count);
  for (const SegmentRange& range : task_ranges_) count -= range.end - range.first;
  task_ranges_.push_back(
      {get_end_segment(), get_end_segment() + static_cast<SegmentNumber>(count)});
  task_.start(
      [files = context_.io.get_files(), ranges = task_ranges_]() -> Status {
        for (const SegmentRange& range : ranges) PAGEPOOL_TRY(files.allocate_segments(range));
        return {};
      },
      context_.make_wake_function());
}

void StoreSizer::start_punch() {
  needs_punch_ = false;
  task_.start([files = context_.io.get_files(), ranges = list_absent_ranges(UINT64_MAX),
               end = get_end_segment()] { return punch_absent_segments(files, ranges, end); },
              context_.make_wake_function());
}

void StoreSizer::finish_task(const Status& result) {
  if (!task_ranges_.empty()) {
    finish_allocation(result);
  } else if (!result) {
    log_warning("cannot return disk space of the store: {}", result.error().message);
  }
}

void StoreSizer::finish_allocation(const Status& result) {
  const std::vector<SegmentRange> ranges = std::exchange(task_ranges_, {});
  if (!result) {
    log_warning("cannot extend the store: {}", result.error().message);
    allocation_error_ = result.error();
    retry_time_ = get_time() + kAllocationRetryDelay;
    needs_punch_ = true;
    return;
  }
  PAGEPOOL_FAILPOINT("store.after_allocation");
  for (const SegmentRange& range : ranges) {
    for (SegmentNumber segment = range.first; segment < range.end; ++segment)
      allocated_segments_.push_back(segment);
  }
  std::ranges::sort(allocated_segments_);
}

void StoreSizer::request_addition() {
  has_request_ = true;
  committer_.request_commit(
      [this](Commit& commit) {
        const std::uint64_t count = std::min<std::uint64_t>(
            allocated_segments_.size(), get_max_changed_segment_count(context_.get_geometry()));
        for (std::uint64_t index = 0; index < count; ++index)
          commit.changes.segments.put_entry({allocated_segments_[index], SegmentState::kFree});
        commit.root.segment_count =
            std::max(commit.root.segment_count, allocated_segments_[count - 1] + 1);
      },
      [this] {
        const std::span<const SegmentEntry> entries = context_.segments.get_entries();
        std::erase_if(allocated_segments_, [&](SegmentNumber segment) {
          return segment < entries.size() && entries[segment].state != SegmentState::kAbsent;
        });
        has_request_ = false;
      });
}

void StoreSizer::request_removal() {
  const std::int64_t unneeded_count =
      assigner_.get_headroom() - static_cast<std::int64_t>(policy_.target_headroom);
  const std::uint64_t count =
      std::min({count_surplus_segments(),
                static_cast<std::uint64_t>(std::max<std::int64_t>(unneeded_count, 0)),
                get_max_changed_segment_count(context_.get_geometry())});
  Table<SegmentEntry> removed_segments;
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::optional<SegmentNumber> segment =
        context_.segments.allocate_segment(SpaceUser::kPages);
    if (!segment) break;
    removed_segments.put_entry({*segment, SegmentState::kAbsent});
  }
  if (removed_segments.get_entries().empty()) return;
  has_request_ = true;
  committer_.request_commit(
      [removed_segments](Commit& commit) { commit.changes.segments = removed_segments; },
      [this] {
        PAGEPOOL_FAILPOINT("store.before_punch");
        has_request_ = false;
        needs_punch_ = true;
      });
}

}  // namespace pagepool
