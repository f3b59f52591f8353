#include "checkpoint/page_copier.h"

#include <cstring>

#include "base/checksum.h"
#include "base/log.h"
#include "pool/live_page_locator.h"
#include "pool/volume_table.h"
#include "storage/page_record.h"
#include "storage/repeated_reads.h"

namespace pagepool {
namespace {

// A disk that fails half of its reads at random gives this sequence once in 10^19 images.
constexpr std::uint32_t kMaxFailedReadCount = 32;

}  // namespace

bool PageCopier::copy_image(PageKey key, Lsn lsn, std::span<const std::byte> image,
                            std::span<std::byte> destination) {
  const PageVersion version = page_table_.load_version(key);
  if (version.lsn != lsn) return false;
  const std::span<const std::byte> page = decode_record(image, version.checksum, destination);
  if (page.empty()) return false;
  if (page.data() != destination.data()) std::memcpy(destination.data(), page.data(), page.size());
  lost_images_.erase(lsn);
  return true;
}

Result<PageCopier::Outcome> PageCopier::copy_page(PageKey key, Lsn lsn,
                                                  std::span<std::byte> destination,
                                                  bool is_in_log_order) {
  if (page_table_.load_lsn(key) != lsn) return Outcome::kSuperseded;
  if (is_in_log_order && !page_table_.load_entry(key).is_resident()) {
    const std::optional<std::span<const std::byte>> image = log_reader_.read_image(lsn);
    if (!image) return Outcome::kPending;
    if (copy_image(key, lsn, *image, destination)) return Outcome::kCopied;
  }
  if (const std::optional<Status> probe = probe_task_.take_result(); probe && !*probe) {
    failed_read_counts_.clear();
    return Failure(probe->error());
  }
  // The checksum of a version that is being published may still be the previous one.
  if (probe_task_.is_pending() || lsn >= shared_.header->log.published_lsn.load()) {
    return Outcome::kPending;
  }
  const ReadResult result = reader_.read_page(key, destination.data(), ReadMode::kMaintenance);
  if (result.is_pending()) return Outcome::kPending;
  const PageVersion version = page_table_.load_version(key);
  if (version.lsn != lsn || check_page_key(shared_, key) != ErrorCode::kOk) {
    return Outcome::kSuperseded;
  }
  if (result.code == ErrorCode::kCorruption) {
    return count_failed_read(mismatched_read_counts_, lsn) < kReadAttemptCount
               ? copy_page(key, lsn, destination)
               : Outcome::kLost;
  }
  if (result.code != ErrorCode::kOk) return handle_read_error(key, lsn, result.system_errno);
  lost_images_.erase(lsn);
  if (matches_page_checksum(destination, version.checksum)) return Outcome::kCopied;

  // A stray store has damaged the frame. Once it is evicted, the next attempt reads the disk.
  if (const PageEntry entry = page_table_.load_entry(key); entry.is_resident()) {
    FrameHolder holder(participant_);
    if (holder.claim_frame(entry.get_frame().index)) holder.free_held_frames();
  }
  return make_system_error(EBADMSG, "the cached copy of volume_id={} page_number={} is damaged",
                           key.volume_id, key.page_number);
}

std::uint32_t PageCopier::count_failed_read(std::map<Lsn, std::uint32_t>& counts, Lsn lsn) const {
  counts.erase(counts.begin(),
               counts.lower_bound(std::min(lsn, RunTable(shared_).get_merged_lsn())));
  return ++counts[lsn];
}

void PageCopier::report_lost_images() {
  std::erase_if(lost_images_, [this](const std::pair<const Lsn, PageKey>& image) {
    const auto& [lsn, key] = image;
    if (page_table_.load_lsn(key) != lsn) return true;
    if (!LivePageLocator(shared_).locate_image(key, lsn).is_in_volume_file()) return false;
    log_error(
        "volume_id={} page_number={} is damaged: its image at lsn={} was unreadable, and the log "
        "needed the space; write the page again or restore a backup",
        key.volume_id, key.page_number, lsn);
    return true;
  });
}

// An unreadable image may become readable again, so it fails checkpoints while the log has room.
// Then it counts as lost, but only if each failure was followed by a successful read elsewhere.
Result<PageCopier::Outcome> PageCopier::handle_read_error(PageKey key, Lsn lsn, int system_errno) {
  const LogState& log = shared_.header->log;
  const std::uint64_t block_count = shared_.get_config().log_block_count;
  const Lsn tail_lsn = log.tail_lsn.load();
  const bool needs_space = log.published_lsn.load() - tail_lsn > block_count * 2 / 3 ||
                           log.requested_tail_lsn.load() > tail_lsn;
  if (!needs_space || !is_media_errno(system_errno)) {
    return make_system_error(system_errno,
                             "cannot read the image of volume_id={} page_number={} at lsn={}",
                             key.volume_id, key.page_number, lsn);
  }
  if (count_failed_read(failed_read_counts_, lsn) > kMaxFailedReadCount) {
    lost_images_[lsn] = key;
    return Outcome::kLost;
  }
  const ImageLocation location = LivePageLocator(shared_).locate_image(key, lsn);
  const File& file = files_.get_shared_file(location.source);
  probe_task_.start(
      [&file, location, index_path = paths_.get_spare_index_path()]() -> Status {
        PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
        const AlignedBuffer block(kBlockSizeBytes);
        if (location.source != ImageSource::kLog) {
          // An unwritten block of the spare file is read without the disk. This one was written.
          PAGEPOOL_ASSIGN(const File indexes, File::open_path(index_path, O_RDONLY | O_DIRECT));
          PAGEPOOL_TRY(indexes.read_at(0, block.get_bytes()));
        }
        return file.read_at(
            location.offset_bytes < size_bytes / 2 ? size_bytes - kBlockSizeBytes : 0,
            block.get_bytes());
      },
      wake_);
  return Outcome::kPending;
}

}  // namespace pagepool
