#include "offline/log_follower.h"

#include <algorithm>

#include "offline/backup_source.h"
#include "storage/page_record.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

// The first read of a call is small, because the follower is normally near the end of the log.
constexpr std::uint64_t kMinWindowBlockCount = 32;
constexpr std::uint64_t kMaxWindowBlockCount = 2048;

}  // namespace

Result<LogFollower> LogFollower::create(const DataPaths& paths, const Manifest& manifest) {
  LogFollower follower;
  follower.paths_ = paths;
  follower.manifest_ = manifest;
  PAGEPOOL_ASSIGN(follower.ring_, LogRing::open_file(paths.get_log_path(), manifest.instance));
  const std::uint64_t max_batch_block_count =
      follower.ring_.get_geometry().count_blocks(kMaxBatchPageCount);
  follower.buffer_ =
      AlignedBuffer(std::max(kMaxWindowBlockCount, max_batch_block_count) * kBlockSizeBytes);
  follower.page_ = AlignedBuffer(manifest.instance.page_size_bytes);
  follower.next_lsn_ = manifest.tail_lsn;
  follower.durable_lsn_ = manifest.get_durable_lsn();
  return follower;
}

Result<LogFollower::Outcome> LogFollower::read_batches(const Visitor& visitor) {
  for (std::uint64_t block_count = kMinWindowBlockCount;;
       block_count = std::min(2 * block_count, kMaxWindowBlockCount)) {
    PAGEPOOL_ASSIGN(auto window, read_window(block_count));
    PAGEPOOL_ASSIGN(const bool is_exhausted, visit_window(window, /*durable_lsn=*/0, visitor));
    if (is_exhausted) continue;

    // The batch was written before the read if the tail had passed it by then, and it cannot have
    // been overwritten if the tail has not passed it by now.
    const bool was_below_tail = next_lsn_ < manifest_.tail_lsn;
    PAGEPOOL_TRY(reload_manifest());
    if (was_below_tail) {
      next_lsn_ = manifest_.tail_lsn;
      previous_checksum_.reset();
      last_batches_.clear();
      return Outcome::kOverrun;
    }
    if (next_lsn_ < manifest_.tail_lsn) continue;
    // An unreadable block is not the end of the log, but may be the damaged image of a durable
    // batch.
    const bool has_read_error = unreadable_lsn_ >= next_lsn_;
    if (has_read_error && next_lsn_ >= durable_lsn_) {
      PAGEPOOL_TRY(find_durable_lsn());
      if (next_lsn_ >= durable_lsn_) return Failure(read_status_.error());
      continue;  // `window` is older than that proof.
    }
    if (next_lsn_ >= durable_lsn_) return Outcome::kReachedEnd;
    const Lsn corrupt_lsn = next_lsn_;
    PAGEPOOL_TRY(visit_window(window, durable_lsn_, visitor));
    if (next_lsn_ == corrupt_lsn) {
      if (has_read_error) return Failure(read_status_.error());
      return make_error(
          ErrorCode::kCorruption,
          "the batch header at lsn={} in '{}' is corrupt or missing, although the log was durable "
          "up to lsn={}; if the server runs, run 'pagepool checkpoint' "
          "before it stops, and then repeat the backup; otherwise see \"Lost log\" in "
          "docs/backup.md",
          next_lsn_, paths_.get_log_path(), durable_lsn_);
    }
  }
}

Status LogFollower::find_durable_lsn() {
  const auto scan_from = [this](Lsn lsn) -> Result<LogScan> {
    PAGEPOOL_ASSIGN(IoPipeline pipeline, IoPipeline::create());
    return scan_log(ring_, lsn, pipeline);
  };
  Result<LogScan> scan = scan_from(next_lsn_);
  // The search can wrap around to an unreadable image that has been visited.
  if (!scan) scan = scan_from(manifest_.tail_lsn);
  PAGEPOOL_ASSIGN(const LogScan log, std::move(scan));
  durable_lsn_ = std::max(durable_lsn_, log.durable_lsn);
  has_searched_log_ = true;
  return {};
}

bool LogFollower::has_undecided_batches() const {
  return !last_batches_.empty() &&
         last_batches_.back().lsn >= std::max(durable_lsn_, manifest_.tail_lsn);
}

// A durable LSN alone proves nothing, because batches without pages replace the abandoned ones.
Result<bool> LogFollower::verify_last_batches() {
  for (const auto& [lsn, checksum] : last_batches_) {
    const auto blocks =
        buffer_.get_bytes().first(ring_.get_max_header_block_count(lsn) * kBlockSizeBytes);
    PAGEPOOL_TRY(ring_.file->read_at(ring_.get_offset_bytes(lsn), blocks));
    const std::optional<DecodedBatch> batch = ring_.decode_header(lsn, blocks);
    if (!batch || batch->checksum != checksum) return false;
  }
  return true;
}

// A file system that cannot be written may not support the call.
Status LogFollower::sync_log() const {
  const Status status = ring_.file->sync_data();
  const int system_errno = status ? 0 : status.error().system_errno;
  return system_errno == EROFS || system_errno == EINVAL ? Status() : status;
}

std::uint32_t LogFollower::find_last_header_checksum() const {
  if (previous_checksum_) return *previous_checksum_;
  // Everything is checkpointed. An idle log ends with a batch of one block.
  const auto block = buffer_.get_bytes().first(kBlockSizeBytes);
  if (!ring_.file->read_at(ring_.get_offset_bytes(next_lsn_ - 1), block)) return 0;
  const std::optional<DecodedBatch> batch = ring_.decode_header(next_lsn_ - 1, block);
  return batch && batch->header.next_lsn == next_lsn_ ? batch->checksum : 0;
}

// Reads more than `block_count` blocks if the next batch is larger.
Result<std::span<const std::byte>> LogFollower::read_window(std::uint64_t block_count) {
  block_count = std::min(block_count, ring_.count_blocks_until_wrap(next_lsn_));
  const std::span<std::byte> window = buffer_.get_bytes().first(block_count * kBlockSizeBytes);
  read_status_ = ring_.file->read_at(ring_.get_offset_bytes(next_lsn_), window);
  unreadable_lsn_ = 0;
  for (Lsn lsn = next_lsn_; !read_status_ && lsn < next_lsn_ + block_count; ++lsn) {
    const auto block = window.subspan((lsn - next_lsn_) * kBlockSizeBytes, kBlockSizeBytes);
    const Status status = read_with_retries(*ring_.file, ring_.get_offset_bytes(lsn), block);
    if (status) continue;
    if (lsn == next_lsn_ || !is_media_errno(status.error().system_errno))
      return Failure(status.error());
    std::ranges::fill(block, std::byte{0});
    unreadable_lsn_ = lsn;
  }
  const std::optional<DecodedBatch> batch = decode_next_header(window);
  if (batch && count_blocks(batch->header) > block_count) {
    return read_window(count_blocks(batch->header));
  }
  return window;
}

Result<bool> LogFollower::visit_window(std::span<const std::byte>& window, Lsn durable_lsn,
                                       const Visitor& visitor) {
  while (const std::optional<DecodedBatch> batch = decode_next_header(window)) {
    const BatchHeader& header = batch->header;
    if (count_blocks(header) * kBlockSizeBytes > window.size()) return true;
    const bool is_intact =
        ring_.has_intact_images(header, window) || try_repair_images(header, window);
    if (!is_intact && header.lsn >= durable_lsn) return false;
    if (header.volume_record)
      PAGEPOOL_TRY(visitor.visit_volume_record(*header.volume_record, header.lsn));
    for (const auto& [key, version, extent] :
         list_logged_pages(header, ring_.instance.page_size_bytes)) {
      const auto record =
          window.subspan(extent.position_bytes - header.lsn * kBlockSizeBytes, extent.size_bytes);
      const bool is_plain = record.size() == ring_.instance.page_size_bytes;
      const bool is_valid = (is_intact && is_plain) ||
                            !decode_record(record, version.checksum, page_.get_bytes()).empty();
      if (!is_valid) std::ranges::fill(page_.get_bytes(), std::byte{0});
      PAGEPOOL_TRY(
          visitor.visit_image(key, version, is_plain ? record : page_.get_bytes(), is_valid));
    }
    window =
        window.subspan(std::min((header.next_lsn - header.lsn) * kBlockSizeBytes, window.size()));
    next_lsn_ = header.next_lsn;
    previous_checksum_ = batch->checksum;
    while (!last_batches_.empty() && last_batches_.front().lsn < header.durable_lsn)
      last_batches_.pop_front();
    if (!header.is_filler()) last_batches_.push_back({header.lsn, batch->checksum});
  }
  return window.size() < ring_.get_max_header_block_count(next_lsn_) * kBlockSizeBytes;
}

// Repairs a batch that would otherwise count as torn, as recovery does, but only in `buffer_`.
bool LogFollower::try_repair_images(const BatchHeader& header, std::span<const std::byte> window) {
  const std::span<std::byte> bytes = buffer_.get_bytes();
  return has_searched_log_ && header.lsn >= durable_lsn_ &&
         ring_.header_tag.get_value(header.lsn) != 0 &&
         repair_images(header, ring_.instance.page_size_bytes,
                       bytes.subspan(window.data() - bytes.data()));
}

std::optional<DecodedBatch> LogFollower::decode_next_header(
    std::span<const std::byte> window) const {
  std::optional<DecodedBatch> batch = ring_.decode_header(next_lsn_, window);
  if (batch && !ring_.is_successor(batch->header, next_lsn_, previous_checksum_)) batch.reset();
  return batch;
}

std::uint64_t LogFollower::count_blocks(const BatchHeader& header) const {
  return get_stored_batch_size(header, ring_.instance.page_size_bytes) / kBlockSizeBytes;
}

Status LogFollower::reload_manifest() {
  PAGEPOOL_ASSIGN(manifest_, read_manifest(paths_));
  if (manifest_.instance.start_epoch != ring_.instance.start_epoch) {
    return make_restarted_source_error(paths_);
  }
  return {};
}

}  // namespace pagepool
