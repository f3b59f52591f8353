#include "warm_up/range_loader.h"

#include <algorithm>

namespace pagepool {
namespace {

constexpr double kMaxWarmUpDepth = 16;
constexpr std::uint32_t kMaxRangesPerStep = 256;

}  // namespace

RangeLoader::RangeLoader(Participant& participant, PageReader& reader, RefillPlan plan,
                         Admission admission)
    : shared_(participant.get_shared_state()),
      mapping_(participant.get_mapping()),
      reader_(reader),
      holder_(participant),
      plan_(std::move(plan)),
      admission_(admission),
      budget_(shared_.header->pacing, WorkKind::kWarmUp, kMaxWarmUpDepth),
      buffer_(shared_.get_config().page_size_bytes) {
  budget_.set_urgency(1 / kMaxWarmUpDepth);  // Below a depth of 1, the pacer sets the rate.
}

// The warm-up's own reads take no ticket.
ClientIoCounts RangeLoader::count_client_io() const {
  return {shared_.header->disk_queue.next_ticket.load(),
          static_cast<std::uint32_t>(shared_.header->log.written_page_count.load())};
}

Duration RangeLoader::advance_reads() {
  const TimePoint now = get_time();
  if (!ranges_.empty()) budget_.charge_time(now - step_time_);
  step_time_ = now;
  ranges_.remove_if([&](PendingRange& range) {
    if (!try_load_range(range)) return false;
    pacer_.record_latency(now - range.start_time);
    return true;
  });
  if (const Duration delay = budget_.acquire_slice(); delay > Duration::zero()) return delay;
  const std::size_t max_range_count = budget_.get_depth();
  for (std::uint32_t count = 0; count < kMaxRangesPerStep; ++count) {
    if (!has_more_ranges_ || ranges_.size() >= max_range_count) return Duration::max();
    if (const Duration delay = pacer_.get_delay(now, count_client_io()); delay > Duration::zero())
      return delay;
    const std::span<const HotPage> pages = plan_.take_next_range();
    has_more_ranges_ = !pages.empty();
    start_range(pages);
  }
  return Duration::zero();
}

void RangeLoader::start_range(std::span<const HotPage> pages) {
  passed_count_ += pages.size();
  PageFetcher& fetcher = reader_.get_fetcher();
  PendingRange& range = ranges_.emplace_back(fetcher);
  for (const HotPage& page : pages) {
    if (!PageTable(shared_).load_entry(page.key).is_resident()) range.pages.push_back(page);
  }
  if (range.pages.empty()) return ranges_.pop_back();

  const std::uint64_t old_read_count = fetcher.count_requested_reads();
  const std::uint32_t spanned_count = count_spanned_pages(range.pages);
  const std::size_t page_count = range.pages.size();
  {
    const ReadTurn turn(range.client);
    PageKey key = range.pages.front().key;
    for (const HotPage& page : range.pages) {
      for (; key != page.key; ++key.page_number) fetcher.skip_page(key);
      reader_.prefetch_page(key, ReadMode::kMaintenance);
      ++key.page_number;
    }
  }
  // This requests the pages that the prefetches have left out.
  if (try_load_range(range)) ranges_.pop_back();
  // Pages that are not adjacent on the disk take several reads, without the gaps.
  const std::uint64_t read_count = fetcher.count_requested_reads() - old_read_count;
  const std::uint64_t read_page_count = read_count == 1 ? spanned_count : page_count;
  if (read_count != 0) {
    pacer_.charge_cost(read_count * kReadOperationCost +
                       read_page_count * shared_.get_config().get_blocks_per_page());
  }
}

bool RangeLoader::try_load_range(PendingRange& range) {
  const ReadTurn turn(range.client);
  std::erase_if(range.pages, [this](HotPage page) { return try_load_page(page); });
  return range.pages.empty();
}

bool RangeLoader::try_load_page(HotPage page) {
  if (PageTable(shared_).load_entry(page.key).is_resident()) return true;
  const ReadResult result = reader_.read_page(page.key, buffer_.data(), ReadMode::kMaintenance);
  if (result.is_pending()) return false;
  if (result.code != ErrorCode::kOk || result.version == kUnwrittenLsn) return true;

  FrameAllocator allocator(shared_, holder_);
  const std::optional<FrameReference> frame = admission_ == Admission::kProtected
                                                  ? allocator.allocate_free_frame(page.usage_count)
                                                  : allocator.allocate_free_probation_frame();
  if (!frame) {
    // The start of a large pool is still adding frames.
    has_more_ranges_ &=
        shared_.header->allocator.allocation_limit.load() <
        shared_.get_config().get_frame_count(shared_.header->barrier.committed.load().extent_count);
    return true;
  }
  copy_shared_bytes(mapping_.get_frame_data(frame->index), buffer_.data(), buffer_.size());
  if (holder_.install_frame(*frame, page.key, result.version)) ++loaded_count_;
  return true;
}

}  // namespace pagepool
