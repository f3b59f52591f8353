#include "replication/page_repair.h"

#include "access/page_writer.h"
#include "base/log.h"
#include "pool/volume_table.h"

namespace pagepool {

std::vector<PageKey> DamageReports::take_keys() {
  constexpr Duration kDamagePollInterval = std::chrono::milliseconds(10);
  // Otherwise members that all have the damage would ask each other for ever.
  constexpr Duration kRepairRetryDelay = std::chrono::seconds(5);
  std::vector<PageKey> keys;
  if (context_.now < poll_time_) return keys;
  poll_time_ = context_.now + kDamagePollInterval;
  std::erase_if(retry_times_, [this](const auto& entry) { return entry.second <= context_.now; });
  for (Atomic<PageKey>& hint : context_.shared.header->stream.damaged_keys) {
    if (hint.load() == PageKey{}) continue;
    const PageKey key = hint.exchange({});
    if (retry_times_.emplace(key, context_.now + kRepairRetryDelay).second) keys.push_back(key);
  }
  return keys;
}

void rewrite_page(StreamContext& context, const StreamedPage& page) {
  if (page.image.empty() || check_page_key(context.shared, page.key) != ErrorCode::kOk) return;
  const PageVersion version = PageTable(context.shared).load_version(page.key);
  if (version != page.version && version.lsn != kDamagedLsn) return;
  const std::array pages{PageWrite{page.key, page.image.data(), version.lsn}};
  const std::uint64_t consumed_count =
      context.shared.channels[kRepairChannelIndex].completed_count.load();
  if (PageWriter(context.participant, context.waker)
          .submit_write(kRepairChannelIndex, consumed_count, pages, /*tag=*/0) ==
      SubmitStatus::kSubmitted) {
    log_info("repairing volume_id={} page_number={} from an intact copy of version {}",
             page.key.volume_id, page.key.page_number, page.version.lsn);
  }
}

}  // namespace pagepool
