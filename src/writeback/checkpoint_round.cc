#include "writeback/checkpoint_round.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "base/log.h"
#include "pool/log_index.h"
#include "pool/volume_table.h"
#include "writeback/checksum_snapshot.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxActionsPerStep = 1024;
constexpr std::size_t kPrefetchDistance = 128;

}  // namespace

CheckpointRound::CheckpointRound(Participant& participant, PageReader& reader,
                                 VolumeFileWriter& writer, Lsn first_lsn, Lsn end_lsn)
    : participant_(participant),
      shared_(participant.get_shared_state()),
      page_table_(shared_),
      reader_(reader),
      writer_(writer),
      first_lsn_(first_lsn),
      end_lsn_(end_lsn) {
  const LogIndex log_index(shared_);
  for (Lsn lsn = first_lsn; lsn < end_lsn; ++lsn) {
    if (const PageKey key = log_index.get_key(lsn); key.volume_id != 0)
      pages_.push_back({key, lsn});
  }
  std::sort(pages_.begin(), pages_.end(),
            [](const DirtyPage& left, const DirtyPage& right) { return left.key < right.key; });
  PageKey previous_block{};
  for (const DirtyPage& page : pages_) {
    const PageKey block{page.key.volume_id,
                        static_cast<std::uint32_t>(page.key.page_number / kChecksumsPerBlock)};
    if (std::exchange(previous_block, block) != block) ++total_block_count_;
  }
}

Lsn CheckpointRound::get_progress_lsn() const {
  if (pages_.empty()) return end_lsn_;
  return first_lsn_ + (end_lsn_ - first_lsn_) * (next_page_index_ + written_block_count_) /
                          (pages_.size() + total_block_count_);
}

std::optional<Status> CheckpointRound::get_outcome() const {
  if (!writer_.is_idle()) return std::nullopt;
  if (error_) return Status(Failure(*error_));
  return next_page_index_ == pages_.size() ? std::optional(Status()) : std::nullopt;
}

bool CheckpointRound::is_newest_version(const DirtyPage& page) const {
  return page_table_.load_lsn(page.key) == page.lsn &&
         check_page_key(shared_, page.key) == ErrorCode::kOk;
}

bool CheckpointRound::advance(const CheckpointPace& pace) {
  writer_.process_completions();
  std::uint32_t action_count = 0;
  while (!error_ && action_count < kMaxActionsPerStep && advance_once(pace)) ++action_count;
  if (std::optional<Error> error = writer_.take_error(); !error_) error_ = std::move(error);
  if (error_ && writer_.get_current_volume() != 0) writer_.close_volume();
  if (!error_) prefetch_pages();
  writer_.submit_requests();
  if (action_count != 0) PAGEPOOL_FAILPOINT("checkpointer.after_write");
  return action_count == kMaxActionsPerStep;
}

// Returns false if there is nothing to do now.
bool CheckpointRound::advance_once(const CheckpointPace& pace) {
  const VolumeId current_id = writer_.get_current_volume();
  const bool has_pages = next_page_index_ < pages_.size();
  const VolumeId next_id = has_pages ? pages_[next_page_index_].key.volume_id : 0;
  const bool is_excluded = current_id != 0 && current_id == pace.excluded_volume_id;
  const bool is_closing = is_excluded || (current_id != 0 && current_id != next_id);
  if (is_closing && checksum_block_indexes_.empty()) {
    writer_.close_volume();
    return true;
  }
  if (writer_.get_in_flight_count() >= pace.write_depth ||
      (!is_excluded && get_progress_lsn() >= pace.target_lsn)) {
    return false;
  }
  if (is_closing) {
    write_adjacent_checksum_blocks();
    return true;
  }
  if (!has_pages) return false;
  if (!is_newest_version(pages_[next_page_index_])) {
    ++next_page_index_;
    return true;
  }
  if (current_id == 0) return next_id != pace.excluded_volume_id && writer_.open_volume(next_id);
  return write_adjacent_pages();
}

void CheckpointRound::prefetch_pages() {
  const std::size_t end_index = std::min(next_page_index_ + kPrefetchDistance, pages_.size());
  next_prefetch_index_ = std::max(next_prefetch_index_, next_page_index_);
  for (; next_prefetch_index_ < end_index; ++next_prefetch_index_) {
    const DirtyPage& page = pages_[next_prefetch_index_];
    if (page_table_.load_entry(page.key).is_stored_at(page.lsn) &&
        !reader_.prefetch_page(page.key, ReadMode::kMaintenance)) {
      return;
    }
  }
}

void CheckpointRound::add_checksum_block(PageKey key) {
  const auto block_index = static_cast<std::uint32_t>(key.page_number / kChecksumsPerBlock);
  if (checksum_block_indexes_.empty() || checksum_block_indexes_.back() != block_index) {
    checksum_block_indexes_.push_back(block_index);
  }
}

CheckpointRound::CopyResult CheckpointRound::copy_page(const DirtyPage& page,
                                                       std::span<std::byte> destination) {
  if (!is_newest_version(page)) return CopyResult::kSkipped;
  const ReadResult result = reader_.read_page(page.key, destination.data(), ReadMode::kMaintenance);
  if (result.is_pending()) return CopyResult::kPending;
  const std::uint32_t checksum = page_table_.load_version(page.key).checksum;
  if (!is_newest_version(page)) return CopyResult::kSkipped;
  if (result.code == ErrorCode::kCorruption) {
    // The new checksum, stored without its page, keeps the older version from being served.
    add_checksum_block(page.key);
    return CopyResult::kSkipped;
  }
  if (result.code != ErrorCode::kOk) {
    error_ =
        make_system_error(result.system_errno, "cannot read the log at lsn={}", page.lsn).value();
    return CopyResult::kPending;
  }
  if (compute_crc32c(destination) != checksum) {
    // A stray store has damaged the frame. Once it is evicted, the next round reads the log.
    if (const PageEntry entry = page_table_.load_entry(page.key); entry.is_resident()) {
      FrameHolder holder(participant_);
      if (holder.claim_frame(entry.get_frame().index)) holder.free_held_frames();
    }
    error_ = make_system_error(EBADMSG, "the cached copy of volume_id={} page_number={} is damaged",
                               page.key.volume_id, page.key.page_number)
                 .value();
    return CopyResult::kPending;
  }
  add_checksum_block(page.key);
  return CopyResult::kCopied;
}

// Returns false if the next page is still being read.
bool CheckpointRound::write_adjacent_pages() {
  const std::size_t page_size_bytes = shared_.get_config().page_size_bytes;
  const std::span<std::byte> buffer = writer_.get_buffer();
  const PageKey first_key = pages_[next_page_index_].key;
  std::uint32_t page_count = 0;
  CopyResult result = CopyResult::kCopied;
  while (result == CopyResult::kCopied && page_count * page_size_bytes < buffer.size() &&
         next_page_index_ < pages_.size() &&
         pages_[next_page_index_].key ==
             PageKey{first_key.volume_id, first_key.page_number + page_count}) {
    result = copy_page(pages_[next_page_index_],
                       buffer.subspan(page_count * page_size_bytes, page_size_bytes));
    if (result != CopyResult::kPending) ++next_page_index_;
    if (result == CopyResult::kCopied) ++page_count;
  }
  if (page_count != 0) {
    writer_.write_buffer(VolumeFileWriter::FileKind::kPages,
                         first_key.page_number * page_size_bytes, page_count * page_size_bytes);
    written_page_count_ += page_count;
    shared_.header->log.checkpointed_page_count.add_as_owner(page_count);
  }
  return result != CopyResult::kPending;
}

void CheckpointRound::write_adjacent_checksum_blocks() {
  const VolumeId volume_id = writer_.get_current_volume();
  const std::span<std::byte> buffer = writer_.get_buffer();
  const std::uint32_t first_index = checksum_block_indexes_.front();
  std::uint32_t block_count = 0;
  while (block_count * kBlockSizeBytes < buffer.size() && !checksum_block_indexes_.empty() &&
         checksum_block_indexes_.front() == first_index + block_count) {
    const std::uint32_t block_index = checksum_block_indexes_.front();
    checksum_block_indexes_.pop_front();
    encode_checksum_block(volume_id, block_index,
                          load_checksum_block(page_table_, volume_id, block_index),
                          buffer.subspan(block_count++ * kBlockSizeBytes, kBlockSizeBytes));
  }
  writer_.write_buffer(VolumeFileWriter::FileKind::kChecksums, first_index * kBlockSizeBytes,
                       block_count * kBlockSizeBytes);
  written_block_count_ += block_count;
}

}  // namespace pagepool
