#include "replication/batch_sender.h"

#include "pool/live_log.h"

namespace pagepool {
namespace {

constexpr std::size_t kSendWindowBytes = 4 * kMiB;

// The wal_writer may overwrite the range meanwhile, which the checksums then show.
Result<BatchSender::StoredBatches> read_stored_batches(const LogRing& ring, Lsn first_lsn,
                                                       Lsn end_lsn, std::uint64_t max_block_count) {
  const AlignedBuffer window(
      std::min({max_block_count, end_lsn - first_lsn, ring.count_blocks_until_wrap(first_lsn)}) *
      kBlockSizeBytes);
  const Status status = ring.read_blocks(first_lsn, window.get_bytes());
  BatchSender::StoredBatches stored{.end_lsn = first_lsn};
  for (Lsn& lsn = stored.end_lsn;
       status && (lsn - first_lsn) * kBlockSizeBytes < window.get_bytes().size();) {
    const auto blocks = window.get_bytes().subspan((lsn - first_lsn) * kBlockSizeBytes);
    std::optional<DecodedBatch> decoded = ring.decode_header(lsn, blocks);
    if (!decoded || decoded->header.lsn != lsn) break;
    const std::uint64_t block_count =
        get_stored_batch_size(decoded->header, ring.instance.page_size_bytes) / kBlockSizeBytes;
    if (block_count > max_block_count && lsn == first_lsn)
      return read_stored_batches(ring, first_lsn, end_lsn, block_count);
    const std::optional<EncodedBatch> batch = ring.decode_batch(std::move(*decoded), blocks);
    if (!batch) break;
    stored.messages.push_back(encode_batch_message(*batch));
    lsn = batch->header.next_lsn;
  }
  if (!stored.messages.empty()) return stored;
  return make_error(ErrorCode::kOutOfRange,
                    "the batch at lsn={} is overwritten or unreadable in '{}'", first_lsn,
                    ring.file->get_path());
}

}  // namespace

Status BatchSender::queue_batches(PeerConnection& connection, const RecentBatches* recent,
                                  Lsn max_lsn) {
  if (std::optional<Status> result = read_task_.take_result()) {
    PAGEPOOL_TRY(std::move(*result));
    for (EncodedMessage& message : stored_batches_->messages)
      connection.queue_message(std::move(message));
    next_lsn_ = stored_batches_->end_lsn;
  }
  PAGEPOOL_TRY(connection.flush_output());
  if (read_task_.is_pending() || connection.count_unsent_bytes() >= kSendWindowBytes) return {};
  while (const auto* batch = recent != nullptr ? recent->find_batch(next_lsn_) : nullptr) {
    if (next_lsn_ >= max_lsn) return {};
    connection.queue_message(batch->message);
    next_lsn_ = batch->next_lsn;
    if (connection.count_unsent_bytes() < kSendWindowBytes) continue;
    context_.limit_sleep(Duration::zero());
    return {};
  }
  const Lsn end_lsn = std::min(context_.log.get_confirmed_lsn(), max_lsn);
  if (next_lsn_ >= end_lsn) {
    // A predecessor has released the next batch, which is not published yet.
    if (recent != nullptr && next_lsn_ < std::min(recent->get_head_lsn(), max_lsn))
      context_.limit_sleep(kStreamPollInterval);
    return {};
  }
  stored_batches_ = std::make_shared<StoredBatches>();
  read_task_.start(
      [&shared = context_.shared, &paths = context_.paths, lsn = next_lsn_, end_lsn,
       stored = stored_batches_]() -> Status {
        PAGEPOOL_ASSIGN(const LogRing ring, open_live_log(shared, paths, lsn, lsn + 1));
        PAGEPOOL_ASSIGN(
            *stored, read_stored_batches(ring, lsn, end_lsn, kSendWindowBytes / kBlockSizeBytes));
        return {};
      },
      context_.make_wake_function());
  return {};
}

}  // namespace pagepool
