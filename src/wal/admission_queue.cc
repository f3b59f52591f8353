#include "wal/admission_queue.h"

#include <algorithm>
#include <utility>

#include "access/write_admission.h"

namespace pagepool {
namespace {

constexpr Duration kRecountInterval = std::chrono::milliseconds(100);

}  // namespace

void AdmissionQueue::add_waiters(std::span<const ChannelIndex> channel_indexes) {
  for (const ChannelIndex index : channel_indexes) {
    const WriteAdmission admission = shared_.channels[index].admission.load();
    if (!admission.is_waiting()) continue;
    if (index >= known_admissions_.size()) known_admissions_.resize(index + 1);
    if (std::exchange(known_admissions_[index], admission) == admission) continue;
    std::deque<Entry>& waiters =
        queues_[static_cast<std::size_t>(get_write_class(admission.page_count))].waiters;
    const bool is_first = admission.state == AdmissionState::kWaitingAgain;
    waiters.insert(is_first ? waiters.begin() : waiters.end(), {index, admission});
  }
}

std::span<const ChannelIndex> AdmissionQueue::grant_admissions(TimePoint now) {
  granted_channels_.clear();
  grant_class_admissions(WriteClass::kSmall, now);
  grant_class_admissions(WriteClass::kBulk, now);
  return granted_channels_;
}

void AdmissionQueue::grant_class_admissions(WriteClass write_class, TimePoint now) {
  const auto class_index = static_cast<std::size_t>(write_class);
  ClassQueue& queue = queues_[class_index];
  std::int64_t budget = 0;
  std::erase_if(queue.grants, [&](const Entry& grant) {
    return now >= grant.expiry_time ||
           shared_.channels[grant.channel_index].admission.load() != grant.admission;
  });
  if (!queue.waiters.empty() && now >= recount_time_) {
    recount_time_ = now + kRecountInterval;
    recount_unpublished_pages();
  }
  if (!queue.waiters.empty() || !queue.grants.empty()) {
    budget = get_remaining_page_budget(shared_, write_class);
    for (const Entry& grant : queue.grants) budget -= grant.admission.page_count;
  }
  for (; budget >= 0 && !queue.waiters.empty(); queue.waiters.pop_front()) {
    const Entry& waiter = queue.waiters.front();
    WriteAdmission granted = waiter.admission;
    granted.state = AdmissionState::kGranted;
    Channel& channel = shared_.channels[waiter.channel_index];
    if (!channel.admission.compare_and_swap(waiter.admission, granted)) continue;
    queue.grants.push_back({waiter.channel_index, granted, now + kGrantTimeout});
    granted_channels_.push_back(waiter.channel_index);
    budget -= granted.page_count;
  }
  auto& requires_grant = shared_.header->log.requires_grant[class_index];
  if (requires_grant.load() != (budget < 0)) requires_grant.store(budget < 0);
}

// A kill can leave the counts wrong, and a log that is never idle would not reset them.
void AdmissionQueue::recount_unpublished_pages() {
  std::int64_t total_count = 0;
  std::int64_t bulk_count = 0;
  for (Channel& channel : shared_.channels.first(shared_.header->used_channel_count.load())) {
    const std::uint64_t submitted_count = channel.submitted_count.load();
    for (std::uint64_t position = channel.completed_count.load(); position < submitted_count;
         ++position) {
      const std::uint32_t page_count = channel.get_write(position).page_count;
      total_count += page_count;
      if (get_write_class(page_count) == WriteClass::kBulk) bulk_count += page_count;
    }
  }
  shared_.header->log.unpublished_page_count.store(total_count);
  shared_.header->log.unpublished_bulk_page_count.store(bulk_count);
}

TimePoint AdmissionQueue::get_expiry_time() const {
  TimePoint time = TimePoint::max();
  for (const ClassQueue& queue : queues_) {
    if (!queue.grants.empty()) time = std::min(time, queue.grants.front().expiry_time);
  }
  return time;
}

}  // namespace pagepool
