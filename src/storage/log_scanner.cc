#include "storage/log_scanner.h"

#include <algorithm>
#include <bitset>
#include <deque>
#include <map>

#include "base/checksum.h"
#include "base/log.h"
#include "storage/durable_file.h"
#include "storage/log_file.h"
#include "storage/log_summary.h"
#include "storage/repeated_reads.h"
#include "storage/segment_files.h"

namespace pagepool {
namespace {

// One read covers this many blocks where the next header is unknown or batches are small.
constexpr std::uint64_t kWindowBlockCount = 64;
// After a larger batch, only the block of the next header is read.
constexpr std::uint64_t kMaxSmallBatchBlockCount = 8;

// Each header locates the next one, so one chain allows only one read at a time. The scanner splits
// the ring into segments, searches each for its first header, and follows all chains concurrently.
// What a segment finds is only a hint: it may be a discarded batch or a page image, whose extent
// hides current headers. Only the headers that link to `scan` are added to it.
class LogScanner {
 public:
  LogScanner(const LogRing& ring, Lsn limit_lsn, IoPipeline& pipeline, const File* summary_file,
             LogScan& scan)
      : ring_(ring),
        pipeline_(pipeline),
        summary_file_(summary_file),
        first_lsn_(scan.end_lsn),
        limit_lsn_(limit_lsn),
        lookahead_block_count_(
            std::max(ring.get_geometry().count_lookahead_blocks(), 3 * ring.slot_block_count)),
        highest_next_lsn_(first_lsn_),
        scan_(scan) {}

  // Returns false if the block at the new scan.end_lsn was skipped, so that the log may continue.
  // Without `uses_first_summary`, it either returns true or adds a batch.
  Result<bool> extend_scan(bool uses_first_summary) {
    if (first_lsn_ == limit_lsn_) return true;
    if (!uses_first_summary) enqueue_read(add_segment(first_lsn_), kWindowBlockCount);
    start_segments();
    PAGEPOOL_TRY(pipeline_.wait_until_idle());
    link_batches();
    if (scan_.end_lsn < limit_lsn_ && !is_examined(scan_.end_lsn)) return false;
    for (const HeaderCounters& counters : header_counters_) {
      if (counters.position >= scan_.end_lsn) raise_counters(counters.durable_lsn, counters.epoch);
    }
    // Every header below end_lsn is known. A later unreadable block may be an acknowledged header.
    const auto error = read_errors_.lower_bound(scan_.end_lsn);
    if (error != read_errors_.end()) PAGEPOOL_TRY(std::move(error->second));
    return true;
  }

 private:
  struct Segment {
    Lsn position;
    Lsn end_lsn;
    std::vector<DecodedBatch> batches;
    std::bitset<kScanSegmentBlockCount> is_examined;  // By LSN modulo its size.
  };
  struct HeaderCounters {
    Lsn position;  // The header's own LSN is higher if it belongs to a later pass over the ring.
    Lsn durable_lsn;
    std::uint64_t epoch;
  };

  Segment& add_segment(Lsn lsn) {
    segments_.push_back({lsn, std::min(limit_lsn_, round_up(lsn + 1, kScanSegmentBlockCount))});
    return segments_.back();
  }

  void start_segments() {
    while (pipeline_.has_capacity()) {
      const Lsn lsn = segments_.empty() ? first_lsn_ : segments_.back().end_lsn;
      if (lsn >= std::min(limit_lsn_, highest_next_lsn_ + lookahead_block_count_)) return;
      Segment& segment = add_segment(lsn);
      if (!enqueue_summary_check(segment)) enqueue_read(segment, kWindowBlockCount);
    }
  }

  [[nodiscard]] bool is_examined(Lsn lsn) const {
    const std::size_t index = lsn / kScanSegmentBlockCount - first_lsn_ / kScanSegmentBlockCount;
    return index < segments_.size() && segments_[index].is_examined[lsn % kScanSegmentBlockCount];
  }

  void raise_counters(Lsn durable_lsn, std::uint64_t epoch) {
    scan_.durable_lsn = std::max(scan_.durable_lsn, durable_lsn);
    scan_.epoch = std::max(scan_.epoch, epoch);
  }

  // Compares the last header of the segment's summary with the log, and then scans the rest of the
  // segment, or all of it if they differ. Returns false if the segment has no summary.
  bool enqueue_summary_check(Segment& segment) {
    if (summary_file_ == nullptr) return false;
    std::vector<DecodedBatch> batches =
        read_log_summary(*summary_file_, ring_.instance.log_block_count,
                         round_down(segment.position, kScanSegmentBlockCount));
    if (batches.empty() || batches.back().header.lsn < segment.position ||
        (ring_.has_slots() && batches.back().header.lsn >= limit_lsn_)) {
      return false;
    }
    segment.batches = std::move(batches);
    const Lsn last_lsn = segment.batches.back().header.lsn;
    // The next segments start without waiting for this read. A wrong value only widens the search.
    highest_next_lsn_ = std::max(highest_next_lsn_, last_lsn);
    const auto check_header = [this, &segment, last_lsn](std::span<const std::byte> blocks) {
      const std::optional<DecodedBatch> batch = ring_.decode_header(last_lsn, blocks);
      if (batch && batch->header == segment.batches.back().header) {
        segment.batches.pop_back();
        segment.position = last_lsn;
        continue_segment(segment, parse_window(segment, blocks));
      } else {
        segment.batches.clear();
        continue_segment(segment, kWindowBlockCount);
      }
      return Status();
    };
    enqueue_blocks(last_lsn, ring_.get_max_header_block_count(last_lsn) * kBlockSizeBytes,
                   check_header);
    return true;
  }

  void continue_segment(Segment& segment, std::uint64_t block_count) {
    if (segment.position < segment.end_lsn) enqueue_read(segment, block_count);
    start_segments();
  }

  void enqueue_read(Segment& segment, std::uint64_t block_count) {
    const std::size_t size_bytes =
        std::min(block_count, ring_.count_blocks_until_wrap(segment.position)) * kBlockSizeBytes;
    enqueue_blocks(segment.position, size_bytes,
                   [this, &segment](std::span<const std::byte> window) -> Status {
                     continue_segment(segment, parse_window(segment, window));
                     return {};
                   });
  }

  void enqueue_blocks(Lsn lsn, std::size_t size_bytes, IoPipeline::ReadHandler handler) {
    pipeline_.enqueue_read(
        ring_.get_file(lsn), ring_.get_offset_bytes(lsn), size_bytes, std::move(handler),
        [this, lsn](std::span<std::byte> blocks) { return read_each_block(lsn, blocks); });
  }

  // Zeroes the unreadable blocks and records their errors. Fails if a whole window is unreadable.
  Status read_each_block(Lsn lsn, std::span<std::byte> blocks) {
    std::uint64_t error_count = 0;
    for (; !blocks.empty(); ++lsn, blocks = blocks.subspan(kBlockSizeBytes)) {
      const std::span<std::byte> block = blocks.first(kBlockSizeBytes);
      Status status = ring_.read_blocks(lsn, block);
      if (status) continue;
      if (++error_count == kWindowBlockCount) return status;
      std::ranges::fill(block, std::byte{});
      if (lsn < limit_lsn_) read_errors_.emplace(lsn, std::move(status));
    }
    return {};
  }

  // Advances `segment` through `window` and returns the number of blocks to read next.
  std::uint64_t parse_window(Segment& segment, std::span<const std::byte> window) {
    const Lsn window_lsn = segment.position;
    const Lsn window_end_lsn = window_lsn + window.size() / kBlockSizeBytes;
    std::uint64_t step_block_count = 0;
    for (Lsn& lsn = segment.position; lsn < std::min(window_end_lsn, segment.end_lsn);
         lsn += step_block_count) {
      step_block_count = 1;
      auto batch = ring_.decode_header(lsn, window.subspan((lsn - window_lsn) * kBlockSizeBytes));
      if (!batch && lsn + ring_.get_max_header_block_count(lsn) > window_end_lsn)
        return kWindowBlockCount;
      segment.is_examined.set(lsn % kScanSegmentBlockCount);
      if (!batch || batch->header.lsn < lsn) continue;
      header_counters_.push_back({lsn, batch->header.durable_lsn, batch->header.epoch});
      // The extent of a stale batch may contain current headers, so it is not skipped.
      if (!ring_.is_successor(batch->header, lsn, std::nullopt)) continue;
      step_block_count = batch->header.next_lsn - lsn;
      highest_next_lsn_ = std::max(highest_next_lsn_, batch->header.next_lsn);
      segment.batches.push_back(std::move(*batch));
    }
    return step_block_count > kMaxSmallBatchBlockCount ? 1 : kWindowBlockCount;
  }

  void link_batches() {
    std::optional<std::uint32_t> previous_checksum;
    if (!scan_.batches.empty()) previous_checksum = scan_.batches.back().checksum;
    for (Segment& segment : segments_) {
      for (DecodedBatch& batch : segment.batches) {
        if (ring_.is_successor(batch.header, scan_.end_lsn, previous_checksum) &&
            batch.header.next_lsn <= limit_lsn_) {
          scan_.end_lsn = batch.header.next_lsn;
          previous_checksum = batch.checksum;
          raise_counters(batch.header.durable_lsn, batch.header.epoch);
          scan_.batches.push_back(std::move(batch));
        }
      }
    }
  }

  const LogRing& ring_;
  IoPipeline& pipeline_;
  const File* summary_file_;  // May be null.
  const Lsn first_lsn_;
  const Lsn limit_lsn_;
  const std::uint64_t lookahead_block_count_;
  Lsn highest_next_lsn_;
  std::deque<Segment> segments_;
  std::map<Lsn, Status> read_errors_;
  std::vector<HeaderCounters> header_counters_;
  LogScan& scan_;
};

}  // namespace

Result<LogRing> LogRing::open_file(const std::string& path, const InstanceRecord& instance) {
  PAGEPOOL_ASSIGN(const SharedFile file, open_for_direct_reads(path));
  PAGEPOOL_ASSIGN(const LogIdentity identity, read_log_identity(path));
  return LogRing{file, instance, identity.header_tag};
}

Result<LogRing> LogRing::open_slots(const DataPaths& paths, const Manifest& manifest,
                                    std::span<const SlotEntry> entries) {
  PAGEPOOL_ASSIGN(LogRing ring, open_file(paths.get_log_segments_path(), manifest.instance));
  ring.slot_block_count = manifest.store.slot_block_count;
  SegmentFiles files(paths, manifest.get_geometry());
  for (const SlotEntry& entry : entries) {
    const SegmentId segment{entry.segment, entry.is_in_log_file != 0};
    PAGEPOOL_ASSIGN(SharedFile file, files.open_for_reads(segment));
    ring.slots[entry.slot_number] = {std::move(file), files.get_offset_bytes(segment),
                                     entry.generation};
  }
  return ring;
}

Lsn LogRing::get_limit_lsn(Lsn first_lsn) const {
  if (!has_slots()) return first_lsn + instance.log_block_count;
  Lsn lsn = first_lsn;
  while (slots.contains(lsn / slot_block_count)) lsn += count_blocks_until_wrap(lsn);
  return lsn;
}

Status LogRing::read_blocks(Lsn lsn, std::span<std::byte> blocks) const {
  if (has_slots() && !slots.contains(lsn / slot_block_count))
    return make_error(ErrorCode::kOutOfRange, "the log has no slot for lsn={}", lsn);
  return get_file(lsn)->read_at(get_offset_bytes(lsn), blocks);
}

Result<DecodedBatch> LogRing::read_header(Lsn lsn) const {
  const AlignedBuffer blocks(get_max_header_block_count(lsn) * kBlockSizeBytes);
  PAGEPOOL_TRY(read_blocks(lsn, blocks.get_bytes()));
  std::optional<DecodedBatch> batch = decode_header(lsn, blocks.get_bytes());
  if (batch && batch->header.lsn == lsn) return std::move(*batch);
  return make_error(ErrorCode::kCorruption, "the batch header at lsn={} in '{}' is damaged", lsn,
                    get_file(lsn)->get_path());
}

std::optional<DecodedBatch> LogRing::decode_header(Lsn lsn,
                                                   std::span<const std::byte> blocks) const {
  if (has_slots() && !slots.contains(lsn / slot_block_count)) return std::nullopt;
  auto batch = decode_batch_header(blocks, get_header_tag(lsn));
  if (!batch) return std::nullopt;
  const BatchHeader& header = batch->header;
  const std::uint64_t block_count = header.next_lsn - header.lsn;
  if (header.instance_id != instance.instance_id ||
      (has_slots() ? header.lsn != lsn : get_offset_bytes(header.lsn) != get_offset_bytes(lsn)) ||
      header.durable_lsn > header.lsn || !has_valid_sizes(header, get_geometry()) ||
      block_count > count_blocks_until_wrap(lsn)) {
    return std::nullopt;
  }
  return batch;
}

bool LogRing::is_successor(const BatchHeader& header, Lsn lsn,
                           std::optional<std::uint32_t> previous_checksum) const {
  const bool has_valid_epoch = lsn >= instance.epoch_start_lsn
                                   ? header.epoch == instance.start_epoch
                                   : header.epoch < instance.start_epoch;
  return header.lsn == lsn && has_valid_epoch &&
         (!previous_checksum || header.previous_checksum == *previous_checksum);
}

bool LogRing::has_intact_images(const BatchHeader& header,
                                std::span<const std::byte> blocks) const {
  if (!find_damaged_images(header, instance.page_size_bytes, blocks).empty()) return false;
  return !header.has_images_checksum() ||
         compute_images_checksum(blocks.subspan(count_header_blocks(header) * kBlockSizeBytes,
                                                header.pages.size() * instance.page_size_bytes)) ==
             header.images_checksum;
}

std::optional<EncodedBatch> LogRing::decode_batch(DecodedBatch batch,
                                                  std::span<const std::byte> blocks) const {
  const std::size_t size_bytes = get_stored_batch_size(batch.header, instance.page_size_bytes);
  if (size_bytes > blocks.size() || !has_intact_images(batch.header, blocks)) return std::nullopt;
  std::vector<ImageExtent> extents = locate_stored_images(batch.header, instance.page_size_bytes);
  return EncodedBatch{std::move(batch.header), batch.checksum, blocks.first(size_bytes),
                      std::move(extents)};
}

Result<bool> LogRing::verify_stored_images(const BatchHeader& header) const {
  if (header.pages.empty()) return true;
  const AlignedBuffer blocks(get_stored_batch_size(header, instance.page_size_bytes));
  for (std::uint32_t count = 0; count < kReadAttemptCount; ++count) {
    PAGEPOOL_TRY(read_blocks(header.lsn, blocks.get_bytes()));
    if (has_intact_images(header, blocks.get_bytes())) return true;
  }
  // The releases that wrote no tag wrote no parity either.
  if (header_tag.get_value(header.lsn) == 0) return false;
  const std::vector<std::size_t> page_indexes =
      find_damaged_images(header, instance.page_size_bytes, blocks.get_bytes());
  const std::optional<std::size_t> offset_bytes =
      repair_images(header, instance.page_size_bytes, blocks.get_bytes());
  if (!offset_bytes) return false;
  if (unstored_repair_lsns != nullptr) {
    for (const std::size_t index : page_indexes)
      unstored_repair_lsns->insert(get_image_lsn(header, index, instance.page_size_bytes));
    return true;
  }
  const std::string& path = get_file(header.lsn)->get_path();
  PAGEPOOL_ASSIGN(const File writable, File::open_path(path, O_RDWR | O_DIRECT));
  PAGEPOOL_TRY(write_durably(writable, get_offset_bytes(header.lsn) + *offset_bytes,
                             blocks.get_bytes().subspan(*offset_bytes, kBlockSizeBytes)));
  const Lsn lsn = get_image_lsn(header, page_indexes.front(), instance.page_size_bytes);
  log_warning("repaired the torn or damaged image at lsn={} in '{}'", lsn, path);
  return true;
}

Result<LogScan> scan_log(const LogRing& ring, Lsn first_lsn, IoPipeline& pipeline,
                         const std::string& summary_path) {
  const Result<File> summary_file = File::open_path(summary_path, O_RDONLY);
  LogScan scan{.end_lsn = first_lsn};
  for (bool is_first_pass = true;; is_first_pass = false) {
    LogScanner scanner(ring, ring.get_limit_lsn(first_lsn), pipeline,
                       summary_file ? &*summary_file : nullptr, scan);
    PAGEPOOL_ASSIGN(const bool is_complete, scanner.extend_scan(is_first_pass));
    if (is_complete) return scan;
  }
}

}  // namespace pagepool
