#include "wal/admission_queue.h"

#include <algorithm>
#include <utility>

#include "access/write_admission.h"

namespace pagepool {
namespace {

constexpr Duration kRecountInterval = std::chrono::milliseconds(100);
// A write that has retried for this long is starved: other writes hold the frames that it needs.
constexpr Duration kStarvationDelay = std::chrono::milliseconds(50);
// It then gets the only grants, but in alternate intervals, because a stopped process may hold
// them.
constexpr Duration kExclusiveInterval = std::chrono::milliseconds(250);
// Without a retry in this time, its client has stopped or cancelled it.
constexpr Duration kRetryTimeout = std::chrono::milliseconds(500);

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
  track_retried_write(now);
  grant_class_admissions(WriteClass::kSmall, now);
  grant_class_admissions(WriteClass::kBulk, now);
  return granted_channels_;
}

void AdmissionQueue::track_retried_write(TimePoint now) {
  if (retried_write_) {
    const Channel& channel = shared_.channels[retried_write_->channel_index];
    const std::uint32_t sequence = channel.admission.load().sequence;
    if (std::exchange(retried_write_->sequence, sequence) != sequence)
      retried_write_->last_retry_time = now;
    if (channel.submitted_count.load() != retried_write_->position ||
        now - retried_write_->last_retry_time >= kRetryTimeout) {
      retried_write_.reset();
    }
  }
  for (auto queue = queues_.rbegin(); queue != queues_.rend() && !retried_write_; ++queue) {
    if (queue->waiters.empty()) continue;
    const Entry& waiter = queue->waiters.front();
    if (waiter.admission.state != AdmissionState::kWaitingAgain) continue;
    retried_write_ = {waiter.channel_index,
                      shared_.channels[waiter.channel_index].submitted_count.load(),
                      waiter.admission.sequence, now, now};
  }
  auto& has_starved_write = shared_.header->log.has_starved_write;
  if (has_starved_write.load() != is_write_starved()) has_starved_write.store(is_write_starved());
}

bool AdmissionQueue::is_write_starved() const {
  return retried_write_ &&
         retried_write_->last_retry_time - retried_write_->first_retry_time >= kStarvationDelay;
}

bool AdmissionQueue::try_grant_admission(ClassQueue& queue, const Entry& waiter, TimePoint now) {
  WriteAdmission granted = waiter.admission;
  granted.state = AdmissionState::kGranted;
  if (!shared_.channels[waiter.channel_index].admission.compare_and_swap(waiter.admission, granted))
    return false;
  queue.grants.push_back({waiter.channel_index, granted, now + kGrantTimeout});
  granted_channels_.push_back(waiter.channel_index);
  return true;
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
  if (is_write_starved() &&
      (now - retried_write_->first_retry_time) / kExclusiveInterval % 2 == 0) {
    std::erase_if(queue.waiters, [&](const Entry& waiter) {
      return budget >= 0 && waiter.channel_index == retried_write_->channel_index &&
             try_grant_admission(queue, waiter, now);
    });
    budget = -1;
  }
  for (; budget >= 0 && !queue.waiters.empty(); queue.waiters.pop_front()) {
    const Entry& waiter = queue.waiters.front();
    if (try_grant_admission(queue, waiter, now)) budget -= waiter.admission.page_count;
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
