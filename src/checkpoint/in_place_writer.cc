#include "checkpoint/in_place_writer.h"

#include <algorithm>

#include "base/failpoint.h"

namespace pagepool {
namespace {

// On each side of a write. A neighbor is written in vain if a client replaces it before it is due.
constexpr std::uint32_t kMaxNeighborCount = kPagesPerOperation / 2;

}  // namespace

InPlaceWriter::InPlaceWriter(const CheckpointContext& context, std::vector<DirtyPage> pages,
                             Lsn first_lsn, Lsn end_lsn)
    : context_(context),
      shared_(context.shared),
      page_table_(shared_),
      writer_(context.writer),
      first_lsn_(first_lsn),
      end_lsn_(end_lsn),
      pages_(std::move(pages)) {
  std::erase_if(
      pages_, [&](const DirtyPage& page) { return context.early_checkpoints.contains(page.lsn); });
  total_block_count_ = count_checksum_blocks(pages_, &DirtyPage::key);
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
void InPlaceWriter::choose_page_order(std::span<DirtyPage> volume_pages) const {
  const auto follows_neighbor = [&](std::size_t index) {
    return index != 0 && index != volume_pages.size() &&
           volume_pages[index].key.page_number == volume_pages[index - 1].key.page_number + 1;
  };
  const auto is_dense = [this](std::size_t page_count) {
    return context_.is_dense_in_log(page_count, end_lsn_ - first_lsn_);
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

double InPlaceWriter::get_completed_share() const {
  return static_cast<double>(next_page_index_ +
                             std::min(written_block_count_, total_block_count_)) /
         static_cast<double>(pages_.size() + total_block_count_ + 1);
}

std::optional<Status> InPlaceWriter::get_outcome() const {
  if (!writer_.is_idle()) return std::nullopt;
  if (error_) return Status(Failure(*error_));
  return next_page_index_ == pages_.size() ? std::optional(Status()) : std::nullopt;
}

bool InPlaceWriter::advance(const CheckpointPace& pace) {
  std::uint32_t action_count = 0;
  while (!error_ && action_count < kMaxPagesPerStep && advance_once(pace)) ++action_count;
  if (std::optional<Error> error = writer_.take_error(); !error_) error_ = std::move(error);
  if (error_ && writer_.get_current_volume() != 0) writer_.close_volume();
  if (!error_) prefetch_pages();
  context_.queue.submit_transfers();
  if (action_count != 0) PAGEPOOL_FAILPOINT("checkpointer.after_write");
  return action_count == kMaxPagesPerStep;
}

// Returns false if there is nothing to do now.
bool InPlaceWriter::advance_once(const CheckpointPace& pace) {
  const VolumeId current_id = writer_.get_current_volume();
  const bool has_pages = next_page_index_ < pages_.size();
  const VolumeId next_id = has_pages ? pages_[next_page_index_].key.volume_id : 0;
  const bool is_excluded = current_id != 0 && current_id == pace.excluded_volume_id;
  const bool is_closing = is_excluded || (current_id != 0 && current_id != next_id);
  if (is_closing && checksums_.is_empty()) {
    writer_.close_volume();
    return true;
  }
  if (writer_.get_in_flight_count() >= pace.depth ||
      (!is_excluded && get_completed_share() >= pace.target_share)) {
    return false;
  }
  if (is_closing) {
    written_block_count_ += checksums_.write_adjacent_blocks(context_);
    return true;
  }
  if (!has_pages) return false;
  if (!context_.find_due_lsn(pages_[next_page_index_], first_lsn_)) {
    ++next_page_index_;
    return true;
  }
  if (current_id == 0) return next_id != pace.excluded_volume_id && writer_.open_volume(next_id);
  return write_adjacent_pages();
}

void InPlaceWriter::prefetch_pages() {
  const std::size_t end_index = std::min(next_page_index_ + kPrefetchDistance, pages_.size());
  next_prefetch_index_ = std::max(next_prefetch_index_, next_page_index_);
  for (; next_prefetch_index_ < end_index; ++next_prefetch_index_) {
    const DirtyPage& page = pages_[next_prefetch_index_];
    if (!page.is_in_log_order && !context_.copier.prefetch_page(page.key, page.lsn)) return;
  }
}

// A round writes no page twice, because the older write could reach the disk last.
InPlaceWriter::CopyResult InPlaceWriter::copy_page(const DirtyPage& page,
                                                   std::span<std::byte> destination) {
  const std::optional<Lsn> lsn = context_.find_due_lsn(page, first_lsn_);
  if (!lsn || checksums_.contains(page.key)) return CopyResult::kSkipped;
  using enum PageCopier::Outcome;
  const Result<PageCopier::Outcome> outcome = context_.copier.copy_page(
      page.key, *lsn, destination, page.is_in_log_order && *lsn == page.lsn);
  if (!outcome) error_ = outcome.error();
  if (!outcome || *outcome == kPending) return CopyResult::kPending;
  if (*outcome == kSuperseded)
    return context_.find_due_lsn(page, first_lsn_) ? CopyResult::kPending : CopyResult::kSkipped;
  checksums_.add_page(page.key);
  return *outcome == kCopied ? CopyResult::kCopied : CopyResult::kSkipped;
}

// Returns the page if it is cached, and a later round would have to write it.
std::optional<DirtyPage> InPlaceWriter::find_later_page(PageKey key) const {
  if (!page_table_.load_entry(key).is_resident()) return std::nullopt;
  const Lsn lsn = page_table_.load_lsn(key);
  if (lsn < end_lsn_ || lsn >= shared_.header->log.published_lsn.load() ||
      context_.early_checkpoints.contains(lsn)) {
    return std::nullopt;
  }
  return DirtyPage{key, lsn};
}

std::uint32_t InPlaceWriter::count_preceding_later_pages(PageKey key) const {
  std::uint32_t page_count = 0;
  while (page_count < std::min(kMaxNeighborCount, key.page_number) &&
         find_later_page({key.volume_id, key.page_number - page_count - 1})) {
    ++page_count;
  }
  return page_count;
}

bool InPlaceWriter::copy_later_page(PageKey key, std::span<std::byte> destination) {
  const std::optional<DirtyPage> page = find_later_page(key);
  if (!page || copy_page(*page, destination) != CopyResult::kCopied) return false;
  early_lsns_.push_back(page->lsn);
  return true;
}

// Returns false if the next page is still being read.
bool InPlaceWriter::write_adjacent_pages() {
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
  context_.count_written_bytes(page_count * page_size_bytes);
  shared_.header->log.checkpointed_page_count.add_as_owner(page_count);
  return result != CopyResult::kPending;
}

}  // namespace pagepool
