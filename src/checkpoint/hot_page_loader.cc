#include "checkpoint/hot_page_loader.h"

#include <algorithm>

#include "base/log.h"

namespace pagepool {
namespace {

constexpr double kMaxWarmUpDepth = 24;
constexpr std::uint32_t kMaxHotPagesPerStep = 1024;

}  // namespace

HotPageLoader::HotPageLoader(Participant& participant, const PageFiles& files, std::string path)
    : shared_(participant.get_shared_state()),
      mapping_(participant.get_mapping()),
      reader_(participant, files),
      holder_(participant),
      budget_(shared_.header->pacing, WorkKind::kWarmUp, kMaxWarmUpDepth),
      list_(std::make_shared<HotPageList>()),
      buffer_(shared_.get_config().page_size_bytes) {
  task_.start(
      [list = list_, path = std::move(path), id = shared_.get_config().instance_id]() -> Status {
        PAGEPOOL_ASSIGN(*list, load_hot_page_file(path, id));
        return {};
      },
      [] {});
}

Duration HotPageLoader::run_step() {
  if (const std::optional<Status> result = task_.take_result(); result && !*result) {
    if (result->error().code != ErrorCode::kNotFound) {
      log_warning("ignoring the hot page list: {}", result->error().message);
    }
    list_.reset();
  }
  reader_.process_completions();  // A repeated read can end after the warm-up.
  // A member's copy replaces pages, also with others of the same LSN. It cannot follow a
  // synchronized state before this process has moved the log's tail in a later step.
  const bool may_be_copying =
      shared_.get_config().is_group_member && shared_.header->stream.synchronized_term.load() == 0;
  if (may_be_copying) step_time_ = get_time();
  const Duration delay =
      is_finished() || task_.is_pending() || may_be_copying ? Duration::max() : advance_reads();
  reader_.submit_reads();
  return std::min(delay, reader_.get_sleep_limit());
}

std::optional<HotPageLoader::HotPage> HotPageLoader::take_next_page() {
  while (next_key_index_ == (*list_)[next_usage_count_].size()) {
    if (next_usage_count_ == 0) return std::nullopt;
    --next_usage_count_;
    next_key_index_ = 0;
  }
  return HotPage{(*list_)[next_usage_count_][next_key_index_++], next_usage_count_};
}

Duration HotPageLoader::advance_reads() {
  const TimePoint now = get_time();
  if (!pending_pages_.empty()) budget_.charge_time(now - step_time_);
  step_time_ = now;
  std::erase_if(pending_pages_, [this](HotPage page) { return try_load_page(page); });
  if (const Duration delay = budget_.acquire_slice(); delay > Duration::zero()) return delay;
  const std::size_t read_depth = budget_.get_depth();
  for (std::uint32_t page_index = 0; page_index < kMaxHotPagesPerStep; ++page_index) {
    if (pending_pages_.size() >= read_depth) return Duration::max();
    const std::optional<HotPage> page = has_free_frames_ ? take_next_page() : std::nullopt;
    if (!page && pending_pages_.empty()) {
      log_info("warm-up loaded {} of {} listed pages in {}", loaded_count_, count_hot_pages(*list_),
               format_duration(get_time() - start_time_));
      list_.reset();
    }
    if (!page) return Duration::max();
    if (!try_load_page(*page)) pending_pages_.push_back(*page);
  }
  return Duration::zero();
}

bool HotPageLoader::try_load_page(HotPage page) {
  if (PageTable(shared_).load_entry(page.key).is_resident()) return true;
  const ReadResult result = reader_.read_page(page.key, buffer_.data(), ReadMode::kMaintenance);
  if (result.is_pending()) return false;
  if (result.code != ErrorCode::kOk || result.version == kUnwrittenLsn) return true;

  const std::optional<FrameReference> frame =
      FrameAllocator(shared_, holder_).allocate_free_frame(page.usage_count);
  if (!frame) {
    // The start of a large pool is still adding frames.
    has_free_frames_ =
        shared_.header->allocator.allocation_limit.load() <
        shared_.get_config().get_frame_count(shared_.header->barrier.committed.load().extent_count);
    return true;
  }
  copy_shared_bytes(mapping_.get_frame_data(frame->index), buffer_.data(), buffer_.size());
  if (holder_.install_frame(*frame, page.key, result.version)) ++loaded_count_;
  return true;
}

}  // namespace pagepool
