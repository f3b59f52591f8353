#include "replication/cache_warmer.h"

#include "pool/volume_table.h"

namespace pagepool {
namespace {

// 200,000 frames per second, in pieces that delay a batch by some 20 microseconds.
constexpr FrameIndex kFramesPerRequest = 1024;
constexpr Duration kHotPageRequestInterval = std::chrono::milliseconds(5);
constexpr Duration kWarmUpCyclePause = std::chrono::milliseconds(500);
constexpr double kMaxStandbyReadDepth = 16;

std::uint8_t convert_rank_to_usage_count(std::uint32_t rank) {
  return std::min<std::uint32_t>(rank, kMaxUsageCount);
}

}  // namespace

Status queue_hot_pages(const SharedState& shared, PeerMessage request, PeerConnection& connection) {
  PAGEPOOL_ASSIGN(FrameIndex index, take_fixed_part<FrameIndex>(request));
  const FrameIndex frame_count = shared.header->allocator.allocation_limit.load();
  std::vector<WireHotPage> pages;
  for (FrameIndex count = 0; count < kFramesPerRequest && index < frame_count; ++count, ++index) {
    const FrameDescriptor& descriptor = shared.descriptors[index];
    if (descriptor.status.load().state != FrameState::kResident) continue;
    const PageKey key = descriptor.key.load();
    const bool is_protected = descriptor.probation_index.load() == kNoProbationIndex;
    pages.push_back(
        {key.volume_id, key.page_number, descriptor.get_usage_count() + (is_protected ? 1U : 0U)});
  }
  connection.queue_message(PeerMessageType::kHotPages, index < frame_count ? index : FrameIndex{0},
                           std::as_bytes(std::span(pages)));
  return {};
}

CacheWarmer::CacheWarmer(StreamContext& context)
    : context_(context),
      budget_(context.shared.header->pacing, WorkKind::kWarmUp, kMaxStandbyReadDepth),
      loader_(context),
      holder_(context.participant) {}

Status CacheWarmer::handle_reply(PeerMessage message) {
  PAGEPOOL_ASSIGN(next_index_, take_fixed_part<FrameIndex>(message));
  PAGEPOOL_ASSIGN(pages_, decode_array<WireHotPage>(message));
  for (const WireHotPage& page : pages_) {
    if (page.rank >= kRankCount) return make_message_error(message);
    ++rank_counts_[page.rank];
  }
  request_time_ = context_.now + kHotPageRequestInterval;
  if (next_index_ == 0) finish_cycle();
  return {};
}

void CacheWarmer::finish_cycle() {
  const FrameIndex frame_count = context_.shared.header->allocator.allocation_limit.load();
  min_evicting_rank_ = kRankCount - 1;
  for (std::uint64_t count = rank_counts_.back(); min_evicting_rank_ > 1; --min_evicting_rank_) {
    count += rank_counts_[min_evicting_rank_ - 1];
    if (count > frame_count) break;
  }
  rank_counts_ = {};
  has_free_frames_ = true;
  request_time_ = context_.now + kWarmUpCyclePause;
}

void CacheWarmer::run_step(PeerConnection& connection) {
  if (loader_.count_pages() != 0) budget_.charge_time(context_.now - step_time_);
  step_time_ = context_.now;
  if (!pages_.empty()) select_pages();
  std::ignore = loader_.load_pages([this](const StreamedPage& page) { cache_page(page); });
  if (loader_.count_pages() != 0) return;
  loading_ranks_.clear();
  if (!pages_.empty()) return context_.limit_sleep(budget_.acquire_slice());
  if (context_.now < request_time_) return context_.limit_sleep(request_time_ - context_.now);
  connection.queue_message(PeerMessageType::kHotPageRequest, next_index_);
  request_time_ = TimePoint::max();
}

void CacheWarmer::select_pages() {
  constexpr std::uint32_t kMaxLookupsPerStep = 128;
  if (budget_.acquire_slice() > Duration::zero()) return;
  const SharedState& shared = context_.shared;
  const std::size_t depth = budget_.get_depth();
  for (std::uint32_t count = 0;
       count < kMaxLookupsPerStep && !pages_.empty() && loader_.count_pages() < depth;
       ++count, pages_.pop_back()) {
    const auto [volume_id, page_number, rank] = pages_.back();
    const PageKey key{volume_id, page_number};
    if (check_page_key(shared, key) != ErrorCode::kOk) continue;
    if (const PageEntry entry = PageTable(shared).load_entry(key); entry.is_resident()) {
      shared.descriptors[entry.get_frame().index].usage_count.store_release(
          convert_rank_to_usage_count(rank));
    } else if (rank >= min_evicting_rank_ || has_free_frames_) {
      loader_.add_page(key);
      loading_ranks_[key] = rank;
    }
  }
}

void CacheWarmer::cache_page(const StreamedPage& page) {
  if (page.image.empty()) return;
  const SharedState& shared = context_.shared;
  const std::uint32_t rank = loading_ranks_[page.key];
  const std::uint8_t usage_count = convert_rank_to_usage_count(rank);
  FrameAllocator allocator(shared, holder_);
  const std::optional<FrameReference> frame = rank >= min_evicting_rank_
                                                  ? allocator.allocate_protected_frame(usage_count)
                                                  : allocator.allocate_free_frame(usage_count);
  if (!frame) {
    has_free_frames_ = false;
    return;
  }
  copy_shared_bytes(context_.participant.get_mapping().get_frame_data(frame->index),
                    page.image.data(), page.image.size());
  holder_.install_frame(*frame, page.key, page.version.lsn);
}

}  // namespace pagepool
