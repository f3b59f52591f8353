#include "library/write_outcome.h"

namespace pagepool::library {
namespace {

// Returns the first unpublished batch for which `is_match` is true, or null.
template <typename Predicate>
const BatchRecord* find_unpublished_batch(const LogState& log, Predicate is_match) {
  for (std::uint64_t number = log.published_batch_count.load();
       number < log.recorded_batch_count.load(); ++number) {
    const BatchRecord& batch = log.batches->at(number % kMaxUnpublishedBatchCount);
    if (is_match(batch)) return &batch;
  }
  return nullptr;
}

}  // namespace

// A batch is recorded before it is written. So the recovered log ends with a recorded batch, or
// else something other than recovery has changed it.
std::optional<Lsn> find_recovered_lsn(const SharedState& shared) {
  // First: the wal_writer can outlive its supervisor, but not this store.
  const Lsn recovered_lsn = shared.header->stable.recovered_lsn.load();
  // In a group, the log of the next primary decides.
  if (recovered_lsn == 0 || shared.get_config().is_group_member) return std::nullopt;
  const LogState& log = shared.header->log;
  if (recovered_lsn == log.published_lsn.load()) return recovered_lsn;
  const std::uint32_t checksum = shared.header->stable.recovered_checksum.load();
  const auto is_last = [&](const BatchRecord& batch) {
    return batch.next_lsn == recovered_lsn && batch.header_checksum == checksum;
  };
  if (find_unpublished_batch(log, is_last) == nullptr) return std::nullopt;
  return recovered_lsn;
}

std::optional<WriteResult> find_write_outcome(const SharedState& shared, ChannelIndex channel_index,
                                              std::uint64_t position) {
  constexpr WriteResult kUnknownResult{ErrorCode::kOutcomeUnknown};
  // Before the channel, which can change until either of them has a value.
  const bool is_drained = has_drained_requests(shared);
  const std::optional<Lsn> recovered_lsn = find_recovered_lsn(shared);
  Channel& channel = shared.channels[channel_index];
  if (channel.completed_count.load() > position) {
    const WriteResult result = channel.get_write(position).result;
    // A rejection is a read, which a member of a group may answer only with its lease.
    const bool is_valid = result.code == ErrorCode::kOk || !shared.get_config().is_group_member;
    return is_valid ? result : kUnknownResult;
  }
  if (is_drained) return std::nullopt;
  if (!recovered_lsn) return kUnknownResult;
  std::optional<WriteResult> result;
  const BatchRecord* batch = find_unpublished_batch(shared.header->log, [&](const auto& record) {
    for (const BatchedWrite& write : std::span(record.writes).first(record.write_count)) {
      if (write.channel_index == channel_index && write.position == position) result = write.result;
    }
    return result.has_value();
  });
  return batch != nullptr && batch->next_lsn <= *recovered_lsn ? result : std::nullopt;
}

}  // namespace pagepool::library
