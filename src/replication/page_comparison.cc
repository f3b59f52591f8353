#include "replication/page_comparison.h"

#include "pool/volume_table.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxPendingRangeCount = 4;
constexpr double kMaxCopyDepth = 16;
constexpr std::size_t kPagesPerCopyRead = 16;
// A batch waits behind at most this much of a copy.
constexpr std::size_t kMaxUnsentCopyBytes = kMiB;

}  // namespace

void VersionSender::queue_requests(PeerConnection& connection) {
  const PageTable page_table(context_.shared);
  while (pending_count_ < kMaxPendingRangeCount && volume_index_ < volume_count_) {
    const VolumeStatus volume = context_.shared.volumes[volume_index_].status.load();
    if (page_number_ >= volume.page_count) {
      ++volume_index_;
      page_number_ = 0;
      continue;
    }
    const PageRange range{
        {volume.id, static_cast<std::uint32_t>(page_number_)},
        std::min<std::uint64_t>(kMaxComparedPageCount, volume.page_count - page_number_),
        end_lsn_};
    std::vector<WireVersion> versions(range.page_count);
    for (WireVersion& version : versions) {
      version = WireVersion(
          page_table.load_version({volume.id, static_cast<std::uint32_t>(page_number_++)}));
    }
    if (std::ranges::max(versions, {}, &WireVersion::lsn).lsn == kUnwrittenLsn) versions.clear();
    connection.queue_message(PeerMessageType::kCompare, range, std::as_bytes(std::span(versions)));
    ++pending_count_;
  }
}

Status VersionSender::handle_reply(PeerMessage message) {
  if (pending_count_ == 0) return make_message_error(message);
  --pending_count_;
  PAGEPOOL_ASSIGN(required_lsn_, take_fixed_part<Lsn>(message));
  return {};
}

bool VersionSender::is_complete() const {
  return volume_index_ == volume_count_ && pending_count_ == 0 &&
         context_.log.get_end_lsn() >= required_lsn_;
}

DifferenceSender::DifferenceSender(StreamContext& context, RepairQueue& repairs)
    : context_(context),
      repairs_(repairs),
      budget_(context.shared.header->pacing, WorkKind::kCatchUp, kMaxCopyDepth),
      loader_(context) {}

Status DifferenceSender::handle_request(PeerMessage message) {
  PAGEPOOL_ASSIGN(const auto range, take_fixed_part<PageRange>(message));
  PAGEPOOL_ASSIGN(auto versions, decode_array<WireVersion>(message));
  if (requests_.size() == kMaxPendingRangeCount || range.page_count > kMaxComparedPageCount)
    return make_message_error(message);
  versions.resize(range.page_count);
  requests_.push_back({range, std::move(versions)});
  return {};
}

void DifferenceSender::find_differences(Request& request) {
  const PageTable page_table(context_.shared);
  const auto& [first_key, page_count, end_lsn] = request.range;
  const std::size_t max_count = budget_.get_depth() * kPagesPerCopyRead;
  for (std::uint32_t& index = request.compared_count;
       index < page_count && loader_.count_pages() < max_count; ++index) {
    const PageKey key{first_key.volume_id, first_key.page_number + index};
    if (check_page_key(context_.shared, key) != ErrorCode::kOk) continue;
    const PageVersion version = page_table.load_version(key);
    const PageVersion other = request.versions[index].get_version();
    if (version.lsn == kDamagedLsn) {
      repairs_.add_key(key);
      if (member_has_lost_versions()) continue;
    }
    if ((version != other || other.lsn == kDamagedLsn) &&
        std::max(version.lsn, other.lsn) < end_lsn)
      loader_.add_page(key);
  }
  if (request.compared_count < page_count || loader_.count_pages() != 0) return;
  for (std::vector<PageKey>& keys = request.damaged_keys;
       !keys.empty() && !repairs_.is_repair_expected(keys.back()) &&
       loader_.count_pages() < max_count;
       keys.pop_back()) {
    request.is_reading_again = true;
    loader_.add_page(keys.back());
  }
}

// Only recovery and a copy store kDamagedLsn, so the last write to such a page precedes both. A
// member that left before then may have an older version, which it must not keep.
bool DifferenceSender::member_has_lost_versions() const {
  return common_lsn_ >= std::max<Lsn>(context_.shared.header->log.recovered_lsn,
                                      context_.log.get_history().first_lsn);
}

Status DifferenceSender::queue_pages(PeerConnection& connection, Lsn head_lsn) {
  if (read_time_) budget_.charge_time(context_.now - *std::exchange(read_time_, std::nullopt));
  if (requests_.empty() || connection.count_unsent_bytes() >= kMaxUnsentCopyBytes) return {};
  Request& request = requests_.front();
  // A restore sees the copy as a gap in the member's log only if a batch follows that gap.
  if (request.range.end_lsn == head_lsn) {
    context_.shared.header->stream.skip_lsn.store_maximum(++head_lsn);
    context_.waker.wake_service(ServiceId::kWalWriter);
  }
  const Duration pause = budget_.acquire_slice();
  if (pause == Duration::zero()) find_differences(request);
  PAGEPOOL_TRY(loader_.load_pages([&](const StreamedPage& page) {
    if (page.version.lsn >= request.range.end_lsn) return;
    if (page.version.lsn == kDamagedLsn && !request.is_reading_again) {
      repairs_.add_key(page.key);
      return request.damaged_keys.push_back(page.key);
    }
    connection.queue_message(encode_page_message(PeerMessageType::kCopiedPage, page));
    ++sent_page_count_;
  }));
  if (loader_.count_pages() != 0) {
    read_time_ = context_.now;
    return {};
  }
  if (pause == Duration::zero()) budget_.charge_time(get_time() - context_.now);
  if (request.compared_count == request.range.page_count) {
    if (!request.damaged_keys.empty()) {
      context_.limit_sleep(kStreamPollInterval);
      return {};
    }
    connection.queue_message(PeerMessageType::kCompared, head_lsn);
    requests_.pop_front();
  }
  context_.limit_sleep(pause);
  return {};
}

}  // namespace pagepool
