#include "wal/batch_builder.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "pool/loaded_leaves.h"
#include "pool/recent_writes.h"
#include "pool/volume_table.h"
#include "wal/batch_record.h"

namespace pagepool {

BatchBuilder::ChannelCursor& BatchBuilder::get_cursor(ChannelIndex channel_index) {
  if (channel_index >= cursors_.size()) cursors_.resize(channel_index + 1);
  return cursors_[channel_index];
}

void BatchBuilder::add_unpublished_versions(const BatchedWrite& write) {
  visit_pages(shared_, write, [&](const StagedPage& page, Lsn lsn) {
    const Lsn previous_lsn =
        std::exchange(unpublished_versions_[page.key], {lsn, write.channel_index}).lsn;
    if (previous_lsn < write.result.lsn) return;
    Channel& channel = shared_.channels[write.channel_index];
    const Lsn page_index =
        (previous_lsn - write.result.lsn) / shared_.get_config().get_blocks_per_page();
    channel.get_page(channel.get_write(write.position), page_index).is_superseded = true;
  });
}

void BatchBuilder::adopt_batch(const BatchRecord& batch) {
  if (batch.volume_record_number != 0)
    unpublished_volume_record_ = shared_.header->volume_operation.record;
  for (const BatchedWrite& write : get_writes(batch)) {
    ChannelCursor& cursor = get_cursor(write.channel_index);
    cursor.batched_count = write.position + 1;
    if (is_write_loss(write.result.code)) cursor.lost_end_position = write.position + 1;
    if (write.result.code == ErrorCode::kOk) add_unpublished_versions(write);
  }
}

void BatchBuilder::forget_batch(const BatchRecord& batch) {
  if (batch.volume_record_number != 0) unpublished_volume_record_.reset();
  for (const BatchedWrite& write : get_writes(batch)) {
    Channel& channel = shared_.channels[write.channel_index];
    if (write.result.code == ErrorCode::kOk && channel.completed_count.load() <= write.position)
      pacer_.record_completion(write.channel_index, channel.get_write(write.position));
  }
  visit_logged_pages(shared_, batch, [this](const StagedPage& page, Lsn lsn) {
    const auto version = unpublished_versions_.find(page.key);
    if (version != unpublished_versions_.end() && version->second.lsn == lsn) {
      unpublished_versions_.erase(version);
    }
  });
}

std::uint64_t BatchBuilder::count_blocks(std::uint32_t page_count) const {
  return geometry_.count_blocks(page_count);
}

// The inverse of count_blocks(), for a header of one block.
std::uint32_t BatchBuilder::count_pages(Lsn block_count) const {
  return (std::max(block_count, count_blocks(0)) - count_blocks(0)) /
         shared_.get_config().get_blocks_per_page();
}

std::uint64_t BatchBuilder::poll_next_write() {
  if (reservation_ && reservation_->has_expired()) end_reservation();
  const TimePoint previous_poll_time = std::exchange(poll_time_, get_time());
  const std::span<const ChannelIndex> channel_indexes = ready_channels_.take_channels();
  for (const ChannelIndex channel_index : channel_indexes) {
    if (!std::exchange(get_cursor(channel_index).is_queued, true)) {
      __builtin_prefetch(&shared_.channels[channel_index]);
      channel_queue_.push_back(channel_index);
      cursors_[channel_index].absence_time = previous_poll_time;
    }
    if (pacer_.is_pacing() && !is_stream_channel(channel_index)) {
      pacer_.reserve_writes(channel_index,
                            std::max(cursors_[channel_index].batched_count,
                                     shared_.channels[channel_index].completed_count.load()));
    }
  }
  admission_queue_.add_waiters(channel_indexes);
  pacer_.resume_channels(poll_time_, channel_queue_);
  for (const ChannelIndex channel_index : std::exchange(leaf_waiters_, {}))
    channel_queue_.push_back(channel_index);
  const WriteRequest* request = find_next_write();
  return request == nullptr ? 0 : count_blocks(request->page_count);
}

// Requests the unloaded leaves that the write's conditions need.
bool BatchBuilder::awaits_versions(Channel& channel, const WriteRequest& request) const {
  if (!shared_.header->store.may_have_unloaded_leaves.load()) return false;
  const LoadedLeaves leaves(shared_);
  bool is_waiting = false;
  for (const PageCondition& condition :
       std::span(channel.conditions).first(request.condition_count))
    is_waiting |= condition.key.volume_id != 0 && leaves.awaits_version(condition.key);
  for (std::uint32_t index = 0; index < request.page_count; ++index) {
    const StagedPage& page = channel.get_page(request, index);
    is_waiting |= page.expected_version != kAnyVersion && leaves.awaits_version(page.key);
  }
  return is_waiting;
}

// The write is that of the first channel in the queue, at its batched_count.
const WriteRequest* BatchBuilder::find_next_write() {
  for (; !channel_queue_.empty(); channel_queue_.pop_front()) {
    Channel& channel = shared_.channels[channel_queue_.front()];
    ChannelCursor& cursor = cursors_[channel_queue_.front()];
    cursor.batched_count = std::max(cursor.batched_count, channel.completed_count.load());
    if (!is_stream_channel(channel_queue_.front()) &&
        cursor.batched_count < channel.submitted_count.load()) {
      const WriteRequest& request = channel.get_write(cursor.batched_count);
      if (awaits_versions(channel, request)) {
        leaf_waiters_.push_back(channel_queue_.front());
        continue;
      }
      // Other writes wait for the holder, whose reservation would expire meanwhile.
      if (!(reservation_ && reservation_->is_held_by(channel)) &&
          pacer_.try_delay_write(channel_queue_.front(), cursor.batched_count, poll_time_)) {
        continue;
      }
      if (!reservation_ || !reservation_->blocks_write(channel, request)) return &request;
      blocked_channels_.push_back(channel_queue_.front());
    } else {
      cursor.is_queued = false;
    }
  }
  return nullptr;
}

const VolumeRecord* BatchBuilder::poll_volume_record() const {
  const VolumeOperationState& operation = shared_.header->volume_operation;
  const bool is_submitted = operation.submitted_number.load() > operation.completed_number.load();
  return is_submitted && !unpublished_volume_record_ ? &operation.record : nullptr;
}

void BatchBuilder::fill_volume_batch(BatchRecord& batch) {
  batch.volume_record_number = shared_.header->volume_operation.submitted_number.load();
  batch.next_lsn = batch.lsn + count_blocks(0);
  adopt_batch(batch);
}

// A page must exist both before and after a volume record that is not published yet.
ErrorCode BatchBuilder::check_key(PageKey key) const {
  const std::optional<VolumeRecord>& record = unpublished_volume_record_;
  if (record && record->id == key.volume_id && key.page_number >= record->page_count) {
    return record->is_live() ? ErrorCode::kOutOfRange : ErrorCode::kNotFound;
  }
  return check_page_key(shared_, key);
}

Lsn BatchBuilder::get_newest_version(PageKey key) const {
  const auto unpublished = unpublished_versions_.find(key);
  return unpublished == unpublished_versions_.end() ? page_table_.load_lsn(key)
                                                    : unpublished->second.lsn;
}

bool BatchBuilder::is_overtaken(ChannelIndex channel_index, const WriteRequest& request) const {
  for (std::uint32_t page_index = 0; page_index < request.page_count; ++page_index) {
    const StagedPage& page = shared_.channels[channel_index].get_page(request, page_index);
    const Lsn version = get_newest_version(page.key);
    if (page.expected_version != kAnyVersion || version < request.deferral.late_guard.checked_lsn)
      continue;
    if (const auto unpublished = unpublished_versions_.find(page.key);
        unpublished != unpublished_versions_.end()) {
      if (unpublished->second.channel_index != channel_index) return true;
    } else if (const auto write = RecentWrites(shared_).find_write(version);
               !write || write->channel_index != channel_index) {
      return true;
    }
  }
  return false;
}

// Whether the write could replace one that its client sent after it had given up on this one.
bool BatchBuilder::may_be_late(ChannelIndex channel_index, const WriteRequest& request) const {
  const LateWriteGuard& guard = request.deferral.late_guard;
  return guard.checked_lsn != kAnyVersion &&
         (shared_.channels[channel_index].may_be_abandoned.load() ||
          cursors_[channel_index].absence_time > guard.deadline) &&
         is_overtaken(channel_index, request);
}

WriteResult BatchBuilder::validate_write(ChannelIndex channel_index, const WriteRequest& request) {
  Channel& channel = shared_.channels[channel_index];
  if (!shared_.header->stream.has_lock_epoch(request.deferral.lock_epoch))
    return {ErrorCode::kReadOnly};
  if (request.deferral.dependency_lsn < shared_.header->deferred.discarded_lsn.load())
    return {ErrorCode::kUnavailable};
  if (channel.follows_lost_write(request) ||
      request.deferral.consumed_count < cursors_[channel_index].lost_end_position) {
    return {ErrorCode::kBusy};
  }
  for (std::uint32_t index = 0; index < request.condition_count; ++index) {
    const PageCondition& condition = channel.conditions[index];
    if (condition.key.volume_id == 0) continue;
    if (check_key(condition.key) != ErrorCode::kOk ||
        get_newest_version(condition.key) != condition.version ||
        may_version_have_recurred(shared_, condition)) {
      return {ErrorCode::kConflict, static_cast<std::uint16_t>(request.page_count + index)};
    }
  }
  for (std::uint32_t page_index = 0; page_index < request.page_count; ++page_index) {
    const auto failed_page_index = static_cast<std::uint16_t>(page_index);
    const StagedPage& page = channel.get_page(request, page_index);
    const PageKey key = page.key;
    if (const ErrorCode code = check_key(key); code != ErrorCode::kOk) {
      return {code, failed_page_index};
    }
    // Allocated now, because publishing a durable write must not fail.
    if (page_table_.create_record(key).entry == nullptr) return {ErrorCode::kResourceExhausted};
    if (page.expected_version == kAnyVersion) continue;
    const Lsn current_version = get_newest_version(key);
    if (current_version == kUnloadedLsn) return {ErrorCode::kIo, failed_page_index, kUnloadedLsn};
    if (current_version != page.expected_version) {
      return {ErrorCode::kConflict, failed_page_index, current_version};
    }
  }
  if (request.deferral.late_guard.is_dry_run || may_be_late(channel_index, request))
    return {ErrorCode::kBusy};
  return {ErrorCode::kOk};
}

bool BatchBuilder::fill_batch(BatchRecord& batch, Lsn limit_lsn, const WriteResult& rejection) {
  std::uint32_t page_count = count_pages(batch.next_lsn - batch.lsn);
  while (const WriteRequest* request = find_next_write()) {
    const ChannelIndex channel_index = channel_queue_.front();
    const std::uint32_t new_page_count = page_count + request->page_count;
    const Lsn new_next_lsn = batch.lsn + count_blocks(new_page_count);
    if (batch.write_count == kMaxBatchWriteCount ||
        (page_count != 0 && new_page_count > geometry_.get_max_grouped_page_count()) ||
        (rejection.code == ErrorCode::kOk && new_next_lsn > limit_lsn)) {
      return true;
    }
    BatchedWrite& write = batch.writes[batch.write_count++];
    write = {.channel_index = channel_index,
             .position = cursors_[channel_index].batched_count++,
             .result = rejection.code == ErrorCode::kOk ? validate_write(channel_index, *request)
                                                        : rejection};
    pacer_.forget_write(channel_index, write.position);
    if (write.result.code == ErrorCode::kOk) {
      write.result.lsn =
          new_next_lsn - Lsn{request->page_count} * shared_.get_config().get_blocks_per_page();
      add_unpublished_versions(write);
      page_count = new_page_count;
      batch.next_lsn = new_next_lsn;
    } else if (is_write_loss(write.result.code)) {
      cursors_[channel_index].lost_end_position = write.position + 1;
    }
    // One write per turn, so that a deep pipeline does not delay the other channels.
    channel_queue_.pop_front();
    channel_queue_.push_back(channel_index);
    if (request->condition_count != 0) update_reservation(write);
  }
  return page_count >= geometry_.get_max_grouped_page_count();
}

void BatchBuilder::add_listed_writes(BatchRecord& batch, std::span<const ListedWrite> writes) {
  for (const auto& [channel_index, lsn] : writes) {
    if (lsn < batch.next_lsn) continue;  // A predecessor added it.
    const std::uint32_t page_count = count_pages(batch.next_lsn - batch.lsn);
    PAGEPOOL_CHECK(lsn == batch.lsn + count_blocks(page_count), "lsn={} batch.next_lsn={}", lsn,
                   batch.next_lsn);
    Channel& channel = shared_.channels[channel_index];
    ChannelCursor& cursor = get_cursor(channel_index);
    const std::uint64_t position = std::max(cursor.batched_count, channel.completed_count.load());
    cursor.batched_count = position + 1;
    pacer_.charge_listed_write(channel_index, position);
    BatchedWrite& write = batch.writes[batch.write_count++];
    write = {channel_index, position, {.code = ErrorCode::kOk, .lsn = lsn}};
    add_unpublished_versions(write);
    batch.next_lsn = batch.lsn + count_blocks(page_count + channel.get_write(position).page_count);
  }
}

std::uint32_t BatchBuilder::count_listable_pages(const BatchRecord& batch, Lsn limit_lsn) const {
  if (!channel_queue_.empty() || reservation_ || unpublished_volume_record_ ||
      poll_volume_record() != nullptr || limit_lsn <= batch.next_lsn ||
      !pacer_.allows_listed_writes(poll_time_)) {
    return 0;
  }
  const std::uint32_t max_count =
      std::min(count_pages(limit_lsn - batch.lsn), geometry_.get_max_grouped_page_count());
  return std::min(max_count - count_pages(batch.next_lsn - batch.lsn),
                  kMaxBatchWriteCount - batch.write_count);
}

void BatchBuilder::update_reservation(const BatchedWrite& write) {
  Channel& channel = shared_.channels[write.channel_index];
  if (reservation_) {
    if (reservation_->is_held_by(channel)) end_reservation();
  } else if (channel.requests_reservation &&
             write.result.failed_page_index >=
                 channel.get_write(write.position).page_count + channel.watched_condition_count) {
    reservation_.emplace(channel, write.position);
  }
}

void BatchBuilder::end_reservation() {
  reservation_.reset();
  // Writes without conditions go first, because any other one can start the next reservation.
  std::stable_partition(
      blocked_channels_.begin(), blocked_channels_.end(), [this](ChannelIndex index) {
        return shared_.channels[index].get_write(cursors_[index].batched_count).condition_count ==
               0;
      });
  channel_queue_.insert(channel_queue_.begin(), blocked_channels_.begin(), blocked_channels_.end());
  blocked_channels_.clear();
}

}  // namespace pagepool
