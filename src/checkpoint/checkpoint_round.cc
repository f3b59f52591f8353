#include "checkpoint/checkpoint_round.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "checkpoint/checksum_snapshot.h"
#include "pool/log_index.h"
#include "pool/volume_table.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kMaxActionsPerStep = 1024;
constexpr std::size_t kPrefetchDistance = 128;
// One disk operation costs about as much as transferring this many more pages in another.
constexpr std::uint32_t kPagesPerOperation = 4;
// On each side of a write. A neighbor is written in vain if a client replaces it before it is due.
constexpr std::uint32_t kMaxNeighborCount = kPagesPerOperation / 2;

}  // namespace

CheckpointRound::CheckpointRound(const CheckpointContext& context, Lsn first_lsn, Lsn end_lsn)
    : shared_(context.shared),
      page_table_(shared_),
      reader_(context.reader),
      copier_(context.copier),
      log_reader_(context.log_reader),
      writer_(context.writer),
      early_checkpoints_(context.early_checkpoints),
      goal_(context.goal),
      first_lsn_(first_lsn),
      end_lsn_(end_lsn) {
  const LogIndex log_index(shared_);
  for (Lsn lsn = first_lsn; lsn < end_lsn; ++lsn) {
    const PageKey key = log_index.get_key(lsn);
    if (key.volume_id != 0 && !early_checkpoints_.contains(lsn) &&
        (goal_.includes_lsn(first_lsn) || !log_index.is_superseded(lsn))) {
      pages_.push_back({key, lsn});
    }
  }
  std::ranges::sort(pages_, [](const DirtyPage& left, const DirtyPage& right) {
    return left.key != right.key ? left.key < right.key : left.lsn > right.lsn;
  });
  pages_.erase(std::unique(pages_.begin(), pages_.end(),
                           [](const DirtyPage& left, const DirtyPage& right) {
                             return left.key == right.key;
                           }),
               pages_.end());
  PageKey previous_block{};
  for (const DirtyPage& page : pages_) {
    const PageKey block{page.key.volume_id,
                        static_cast<std::uint32_t>(page.key.page_number / kChecksumsPerBlock)};
    if (std::exchange(previous_block, block) != block) ++total_block_count_;
  }
  for (auto first = pages_.begin(); first != pages_.end();) {
    const auto end = std::find_if(first, pages_.end(), [&](const DirtyPage& page) {
      return page.key.volume_id != first->key.volume_id;
    });
    choose_page_order({first, end});
    first = end;
  }
}

// Page order merges writes, but an evicted page without a neighbor then costs a random read beside
// its write. If the log is dense with such pages, they come last and in LSN order.
void CheckpointRound::choose_page_order(std::span<DirtyPage> volume_pages) const {
  const auto follows_neighbor = [&](std::size_t index) {
    return index != 0 && index != volume_pages.size() &&
           volume_pages[index].key.page_number == volume_pages[index - 1].key.page_number + 1;
  };
  const auto is_dense = [this](std::size_t page_count) {
    return page_count * shared_.get_config().get_blocks_per_page() * kPagesPerOperation >=
           end_lsn_ - first_lsn_;
  };
  if (!is_dense(volume_pages.size())) return;
  std::vector<DirtyPage> sorted_pages;
  std::vector<DirtyPage> isolated_pages;
  for (std::size_t index = 0; index < volume_pages.size(); ++index) {
    DirtyPage page = volume_pages[index];
    page.is_in_log_order = !follows_neighbor(index) && !follows_neighbor(index + 1) &&
                           page_table_.load_entry(page.key).is_stored_at(page.lsn);
    (page.is_in_log_order ? isolated_pages : sorted_pages).push_back(page);
  }
  if (!is_dense(isolated_pages.size())) return;
  std::ranges::sort(isolated_pages, {}, &DirtyPage::lsn);
  std::ranges::copy(isolated_pages, std::ranges::copy(sorted_pages, volume_pages.begin()).out);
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

void CheckpointRound::update_early_checkpoints() {
  early_checkpoints_.remove_range(first_lsn_, end_lsn_);
  for (const Lsn lsn : early_lsns_) early_checkpoints_.add_image(lsn);
}

// Returns the version that the round must write for `page`, if any.
std::optional<Lsn> CheckpointRound::find_due_lsn(const DirtyPage& page) const {
  const Lsn lsn = page_table_.load_lsn(page.key);
  const bool is_due = (lsn == page.lsn || goal_.needs_successor(first_lsn_, lsn)) &&
                      check_page_key(shared_, page.key) == ErrorCode::kOk;
  return is_due ? std::optional(lsn) : std::nullopt;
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
  if (is_closing && copied_pages_.empty()) {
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
  if (!find_due_lsn(pages_[next_page_index_])) {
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
    if (!page.is_in_log_order && page_table_.load_entry(page.key).is_stored_at(page.lsn) &&
        !reader_.prefetch_page(page.key, ReadMode::kMaintenance)) {
      return;
    }
  }
}

void CheckpointRound::mark_copied(PageKey key) {
  copied_pages_[key.page_number / kChecksumsPerBlock].set(key.page_number % kChecksumsPerBlock);
}

bool CheckpointRound::is_copied(PageKey key) const {
  const auto block = copied_pages_.find(key.page_number / kChecksumsPerBlock);
  return block != copied_pages_.end() && block->second.test(key.page_number % kChecksumsPerBlock);
}

bool CheckpointRound::copy_from_log_window(const DirtyPage& page, std::span<const std::byte> image,
                                           std::span<std::byte> destination) const {
  if (image.empty()) return false;
  std::memcpy(destination.data(), image.data(), destination.size());
  return page_table_.load_version(page.key) == PageVersion{page.lsn, compute_crc32c(destination)};
}

// A round writes no page twice, because the older write could reach the disk last.
CheckpointRound::CopyResult CheckpointRound::copy_page(const DirtyPage& page,
                                                       std::span<std::byte> destination) {
  const std::optional<Lsn> lsn = find_due_lsn(page);
  if (!lsn || is_copied(page.key)) return CopyResult::kSkipped;
  if (page.is_in_log_order) {
    const std::optional<std::span<const std::byte>> image = log_reader_.read_image(page.lsn);
    if (!image) return CopyResult::kPending;
    if (copy_from_log_window(page, *image, destination)) {
      mark_copied(page.key);
      return CopyResult::kCopied;
    }
  }
  using enum PageCopier::Outcome;
  const Result<PageCopier::Outcome> outcome = copier_.copy_page(page.key, *lsn, destination);
  if (!outcome) error_ = outcome.error();
  if (!outcome || *outcome == kPending) return CopyResult::kPending;
  if (*outcome == kSuperseded)
    return find_due_lsn(page) ? CopyResult::kPending : CopyResult::kSkipped;
  mark_copied(page.key);
  return *outcome == kCopied ? CopyResult::kCopied : CopyResult::kSkipped;
}

// Returns the page if it is cached, and a later round would have to write it.
std::optional<CheckpointRound::DirtyPage> CheckpointRound::find_later_page(PageKey key) const {
  if (!page_table_.load_entry(key).is_resident()) return std::nullopt;
  const Lsn lsn = page_table_.load_lsn(key);
  if (lsn < end_lsn_ || lsn >= shared_.header->log.published_lsn.load() ||
      early_checkpoints_.contains(lsn)) {
    return std::nullopt;
  }
  return DirtyPage{key, lsn};
}

std::uint32_t CheckpointRound::count_preceding_later_pages(PageKey key) const {
  std::uint32_t page_count = 0;
  while (page_count < std::min(kMaxNeighborCount, key.page_number) &&
         find_later_page({key.volume_id, key.page_number - page_count - 1})) {
    ++page_count;
  }
  return page_count;
}

bool CheckpointRound::copy_later_page(PageKey key, std::span<std::byte> destination) {
  const std::optional<DirtyPage> page = find_later_page(key);
  if (!page || copy_page(*page, destination) != CopyResult::kCopied) return false;
  early_lsns_.push_back(page->lsn);
  return true;
}

// Returns false if the next page is still being read.
bool CheckpointRound::write_adjacent_pages() {
  const std::size_t page_size_bytes = shared_.get_config().page_size_bytes;
  const std::span<std::byte> buffer = writer_.get_buffer();
  const auto capacity = static_cast<std::uint32_t>(buffer.size() / page_size_bytes);
  const PageKey due_key = pages_[next_page_index_].key;
  // The write covers the pages [first_index, end_index) of the buffer.
  const std::uint32_t due_index = count_preceding_later_pages(due_key);
  std::uint32_t first_index = due_index;
  std::uint32_t end_index = due_index;
  const auto get_key = [&](std::uint32_t index) {
    return PageKey{due_key.volume_id, due_key.page_number - due_index + index};
  };
  const auto get_bytes = [&](std::uint32_t index, std::uint32_t page_count = 1) {
    return buffer.subspan(index * page_size_bytes, page_count * page_size_bytes);
  };
  CopyResult result = CopyResult::kCopied;
  while (result == CopyResult::kCopied && end_index < capacity &&
         next_page_index_ < pages_.size() && pages_[next_page_index_].key == get_key(end_index)) {
    result = copy_page(pages_[next_page_index_], get_bytes(end_index));
    if (result != CopyResult::kPending) ++next_page_index_;
    if (result == CopyResult::kCopied) ++end_index;
  }
  if (end_index == first_index) return result != CopyResult::kPending;

  const auto copy_neighbor = [&](std::uint32_t index) {
    return copy_later_page(get_key(index), get_bytes(index));
  };
  while (first_index != 0 && copy_neighbor(first_index - 1)) --first_index;
  const std::uint32_t max_end_index = std::min(end_index + kMaxNeighborCount, capacity);
  while (end_index < max_end_index && copy_neighbor(end_index)) ++end_index;
  const std::uint32_t page_count = end_index - first_index;
  writer_.write_buffer(VolumeFileWriter::FileKind::kPages,
                       get_key(first_index).page_number * page_size_bytes,
                       get_bytes(first_index, page_count));
  written_page_count_ += page_count;
  shared_.header->log.checkpointed_page_count.add_as_owner(page_count);
  return result != CopyResult::kPending;
}

void CheckpointRound::write_adjacent_checksum_blocks() {
  const VolumeId volume_id = writer_.get_current_volume();
  const std::span<std::byte> buffer = writer_.get_buffer();
  const std::uint32_t first_index = copied_pages_.begin()->first;
  std::uint32_t block_count = 0;
  while (block_count * kBlockSizeBytes < buffer.size() &&
         copied_pages_.erase(first_index + block_count) != 0) {
    const std::uint32_t block_index = first_index + block_count;
    encode_checksum_block(volume_id, block_index,
                          load_checksum_block(page_table_, volume_id, block_index),
                          buffer.subspan(block_count++ * kBlockSizeBytes, kBlockSizeBytes));
  }
  writer_.write_buffer(VolumeFileWriter::FileKind::kChecksums, first_index * kBlockSizeBytes,
                       buffer.first(block_count * kBlockSizeBytes));
  written_block_count_ += block_count;
}

}  // namespace pagepool
