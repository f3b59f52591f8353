#include "replication/page_repair.h"

#include "access/page_writer.h"
#include "base/log.h"
#include "pool/volume_table.h"

namespace pagepool {
namespace {

// A member sends no reply for a page that it is publishing or that no longer exists.
constexpr Duration kRepairReplyTimeout = std::chrono::seconds(2);
constexpr Duration kMinRepairRoundInterval = std::chrono::milliseconds(5);
constexpr std::size_t kMaxRepairRoundKeyCount = kChannelWriteCapacity / 2;
constexpr std::size_t kMaxQueuedRepairCount = 1 << 20;

}  // namespace

std::vector<PageKey> DamageReports::take_keys() {
  constexpr Duration kDamagePollInterval = std::chrono::milliseconds(10);
  // Otherwise members that all have the damage would ask each other for ever.
  constexpr Duration kRepairRetryDelay = std::chrono::seconds(5);
  std::vector<PageKey> keys;
  if (context_.now < poll_time_) return keys;
  poll_time_ = context_.now + kDamagePollInterval;
  keys = scanner_.scan_pages();
  std::erase_if(retry_times_, [this](const auto& entry) { return entry.second <= context_.now; });
  for (Atomic<PageKey>& hint : context_.shared.header->stream.damaged_keys) {
    if (hint.load() == PageKey{}) continue;
    const PageKey key = hint.exchange({});
    if (retry_times_.emplace(key, context_.now + kRepairRetryDelay).second) keys.push_back(key);
  }
  return keys;
}

bool rewrite_page(StreamContext& context, const StreamedPage& page) {
  if (page.version.lsn == kDamagedLsn || check_page_key(context.shared, page.key) != ErrorCode::kOk)
    return false;
  const PageVersion version = PageTable(context.shared).load_version(page.key);
  if (version.lsn != kDamagedLsn && version != page.version) return false;
  static constexpr std::array<std::byte, kMaxPageSizeBytes> kUnwrittenImage{};
  const std::array pages{PageWrite{
      page.key, page.image.empty() ? kUnwrittenImage.data() : page.image.data(), version.lsn}};
  const std::uint64_t consumed_count =
      context.shared.channels[kRepairChannelIndex].completed_count.load();
  if (PageWriter(context.participant, context.waker)
          .submit_write(kRepairChannelIndex, consumed_count, pages, /*tag=*/0) ==
      SubmitStatus::kSubmitted) {
    log_info("repairing volume_id={} page_number={} from an intact copy of version {}",
             page.key.volume_id, page.key.page_number, page.version.lsn);
  }
  return true;
}

void RepairQueue::add_key(PageKey key) {
  if (keys_.empty()) progress_time_ = context_.now;
  if (keys_.size() < kMaxQueuedRepairCount && keys_.insert(key).second) backlog_.push_back(key);
}

bool RepairQueue::is_repair_expected(PageKey key) const {
  return context_.now - progress_time_ < kRepairReplyTimeout && keys_.contains(key);
}

std::vector<PageKey> RepairQueue::take_requests(std::size_t member_count) {
  std::vector<PageKey> keys;
  if (keys_.empty() || member_count == 0) return keys;
  context_.limit_sleep(kMinRepairRoundInterval);
  const Channel& channel = context_.shared.channels[kRepairChannelIndex];
  if (context_.now - round_start_time_ <
          (pending_reply_count_ == 0 ? kMinRepairRoundInterval : kRepairReplyTimeout) ||
      channel.completed_count.load() != channel.submitted_count.load() ||
      context_.shared.header->stream.mode.load().source != LogSource::kClients) {
    return keys;
  }
  finish_round();
  for (; !backlog_.empty() && keys.size() < kMaxRepairRoundKeyCount; backlog_.pop_front()) {
    if (const PageKey key = backlog_.front();
        check_page_key(context_.shared, key) == ErrorCode::kOk) {
      round_.emplace(keys.emplace_back(key), std::nullopt);
    } else {
      keys_.erase(key);
    }
  }
  pending_reply_count_ = keys.size() * member_count;
  round_start_time_ = context_.now;
  return keys;
}

void RepairQueue::finish_round() {
  const PageTable page_table(context_.shared);
  for (const auto& [key, replaced_lsn] : std::exchange(round_, {})) {
    if (replaced_lsn && check_page_key(context_.shared, key) == ErrorCode::kOk &&
        page_table.load_lsn(key) == *replaced_lsn) {
      backlog_.push_back(key);  // The write was not admitted, or has failed.
    } else {
      keys_.erase(key);
      progress_time_ = context_.now;
    }
  }
}

void RepairQueue::handle_reply(const StreamedPage& page) {
  const auto request = round_.find(page.key);
  if (request == round_.end()) {  // Its round has timed out.
    rewrite_page(context_, page);
    return;
  }
  pending_reply_count_ -= std::min<std::size_t>(pending_reply_count_, 1);
  if (request->second || check_page_key(context_.shared, page.key) != ErrorCode::kOk) return;
  const Lsn lsn = PageTable(context_.shared).load_lsn(page.key);
  if (rewrite_page(context_, page)) request->second = lsn;
}

}  // namespace pagepool
