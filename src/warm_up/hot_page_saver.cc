#include "warm_up/hot_page_saver.h"

#include <algorithm>

#include "base/log.h"

namespace pagepool {
namespace {

constexpr Duration kMinSaveInterval = std::chrono::seconds(10);
// Limits the mean write rate to 200 kB/s.
constexpr Duration kSaveIntervalPerPage = std::chrono::microseconds(40);
constexpr Duration kScanInterval = std::chrono::milliseconds(20);
constexpr FrameIndex kFramesPerStep = 32768;

static_assert(std::tuple_size_v<HotPageList> == kMaxUsageCount + 1);
static_assert(kMaxHotPageCount >= kMaxPoolSizeBytes / kBlockSizeBytes);

}  // namespace

HotPageSaver::HotPageSaver(const SharedState& shared, std::string path)
    : shared_(shared), path_(std::move(path)), next_step_time_(get_time() + kMinSaveInterval) {}

void HotPageSaver::run_step() {
  if (const std::optional<Status> result = task_.take_result()) {
    if (!*result && !has_failed_) {
      log_warning("cannot save the hot page list: {}", result->error().message);
    }
    has_failed_ = !*result;
  }
  if (task_.is_pending() || get_time() < next_step_time_) return;
  if (!scan_index_) {
    const std::uint64_t access_count = count_accesses();
    if (std::exchange(saved_access_count_, access_count) == access_count && !has_failed_) {
      next_step_time_ = get_time() + kMinSaveInterval;
      return;
    }
    scan_index_ = 0;
  }
  next_step_time_ = get_time() + kScanInterval;
  if (scan_frames(*scan_index_)) start_save();
}

std::uint64_t HotPageSaver::count_accesses() const {
  std::uint64_t access_count = shared_.header->log.written_page_count.load();
  for (const ProcessSlot& slot : shared_.get_used_slots()) {
    access_count += slot.hit_count.load() + slot.miss_count.load();
  }
  return access_count;
}

bool HotPageSaver::scan_frames(FrameIndex& next_index) {
  const FrameIndex frame_count = shared_.header->allocator.allocation_limit.load();
  const FrameIndex end_index = std::min(next_index + kFramesPerStep, frame_count);
  for (; next_index < end_index; ++next_index) {
    const FrameDescriptor& descriptor = shared_.descriptors[next_index];
    if (descriptor.status.load().state != FrameState::kResident) continue;
    list_[std::min(descriptor.get_usage_count(), kMaxUsageCount)].push_back(descriptor.key.load());
  }
  return next_index >= frame_count;
}

void HotPageSaver::start_save() {
  scan_index_.reset();
  const auto page_count = static_cast<std::int64_t>(count_hot_pages(list_));
  next_step_time_ = get_time() + std::max(kMinSaveInterval, page_count * kSaveIntervalPerPage);
  task_.start(
      [path = path_, instance_id = shared_.get_config().instance_id,
       list = std::exchange(list_, {})] { return save_hot_page_file(path, instance_id, list); },
      [] {});
}

}  // namespace pagepool
