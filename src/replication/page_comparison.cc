#include "replication/page_comparison.h"

#include <algorithm>

#include "pool/log_index.h"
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
  if (context_.shared.header->store.may_have_unloaded_leaves.load()) return;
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
  if (context_.shared.header->store.may_have_unloaded_leaves.load())
    return context_.limit_sleep(kStreamPollInterval);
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
      if (!load_changed_pages()) break;
      repairs_.add_key(key);
      if (is_member_version_current(key, other.lsn)) continue;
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

// Returns true once `changed_pages_` is available. Only recovery and a copy store kDamagedLsn, and
// recovery replaces it for each page in the log. So only truncations matter beyond its tail.
bool DifferenceSender::load_changed_pages() {
  if (!changed_pages_) {
    const LogState& log = context_.shared.header->log;
    const Lsn common_lsn = history_.common_lsn;
    std::vector<Truncation> truncations;
    for (Lsn lsn = std::max(common_lsn, log.tail_lsn.load()); lsn < log.recovered_lsn; ++lsn) {
      if (const auto truncation = LogIndex(context_.shared).find_truncation(lsn))
        truncations.push_back(*truncation);
    }
    // What has left the log during that search must be in the file.
    const Lsn tail_lsn = std::min<Lsn>(log.tail_lsn.load(), log.recovered_lsn);
    const InstanceConfig& config = context_.shared.get_config();
    changed_pages_ = std::make_shared<ChangedPages>(config.instance_id, config.log_block_count);
    load_task_.start(
        [=, pages = changed_pages_, &paths = context_.paths] {
          if (common_lsn < tail_lsn) pages->load_file(paths.data_directory);
          if (pages->get_end_lsn() < tail_lsn) pages->reset_range(tail_lsn);
          pages->extend_range(tail_lsn, {}, truncations);
          return Status();
        },
        context_.make_wake_function());
  }
  if (const std::optional<Status> result = load_task_.take_result(); result && !*result)
    changed_pages_.reset();  // No thread was available.
  return changed_pages_ && !load_task_.is_pending();
}

// For a page with kDamagedLsn. The member must not keep a version that the lost one has replaced.
bool DifferenceSender::is_member_version_current(PageKey key, Lsn version) const {
  const Lsn common_lsn = history_.common_lsn;
  // Batches that only the member has logged may have written or truncated the page.
  if (version >= common_lsn || (version == kUnwrittenLsn && history_.member_end_lsn != common_lsn))
    return false;
  return common_lsn >=
             std::max(context_.log.get_history().first_lsn, changed_pages_->get_first_lsn()) &&
         !changed_pages_->may_contain_page(key);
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
    // The page table has only committed versions, and later batches may need this member's vote.
    connection.queue_message(PeerMessageType::kCompared,
                             context_.log.has_majority_commits()
                                 ? context_.shared.header->member.committed_lsn.load()
                                 : head_lsn);
    requests_.pop_front();
  }
  if (!load_task_.is_pending() || pause != Duration::zero()) context_.limit_sleep(pause);
  return {};
}

}  // namespace pagepool
