#include "checkpoint/run_writer.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/failpoint.h"

namespace pagepool {

RunWriter::RunWriter(const CheckpointContext& context, const std::vector<DirtyPage>& pages,
                     RunIndex& index)
    : context_(context), index_(index), log_order_(pages.size()) {
  const PageTable page_table(context.shared);
  const std::uint64_t evicted_count = std::ranges::count_if(pages, [&](const DirtyPage& page) {
    return page_table.load_entry(page.key).is_stored_at(page.lsn);
  });
  const bool is_dense = context.is_dense_in_log(evicted_count, index.end_lsn - index.first_lsn);
  for (const DirtyPage& page : pages)
    images_.push_back({{page.key, page.lsn, is_dense, page.needs_successor}});
  const InstanceConfig& config = context.shared.get_config();
  while (segments_.size() * config.get_segment_page_count() < pages.size()) {
    segments_.push_back(context.buffers.allocate_buffer(config.spare_segment_bytes));
  }
  std::iota(log_order_.begin(), log_order_.end(), 0);
  std::ranges::sort(log_order_, {},
                    [&](std::uint32_t page_index) { return pages[page_index].lsn; });
}

std::span<std::byte> RunWriter::get_bytes(std::size_t index, std::size_t page_count) const {
  const InstanceConfig& config = context_.shared.get_config();
  const std::size_t segment_page_count = config.get_segment_page_count();
  return segments_[index / segment_page_count].bytes.subspan(
      index % segment_page_count * config.page_size_bytes, page_count * config.page_size_bytes);
}

double RunWriter::get_completed_share() const {
  return static_cast<double>(copied_count_ + written_count_) /
         static_cast<double>(2 * images_.size());
}

std::optional<Status> RunWriter::get_outcome() const {
  if (in_flight_count_ != 0) return std::nullopt;
  if (error_) return Status(Failure(*error_));
  return written_count_ == images_.size() ? std::optional(Status()) : std::nullopt;
}

bool RunWriter::advance(const CheckpointPace& pace) {
  const std::size_t max_count = copied_count_ + written_count_ + kMaxPagesPerStep;
  is_waiting_for_space_ = false;
  while (!error_ && written_count_ < images_.size() && get_completed_share() < pace.target_share) {
    if (copied_count_ + written_count_ >= max_count) return true;
    const bool has_advanced =
        copied_count_ < images_.size()
            ? copy_next_image()
            : in_flight_count_ < pace.get_segment_depth() && write_next_segment();
    if (!has_advanced) break;
  }
  if (!error_) prefetch_images();
  return false;
}

bool RunWriter::copy_next_image() {
  const std::uint32_t image_index = log_order_[copied_count_];
  Image& image = images_[image_index];
  const Result<PageCopier::Outcome> outcome = context_.copier.copy_page(
      image.page.key, image.page.lsn, get_bytes(image_index), image.page.is_in_log_order);
  if (!outcome) error_ = outcome.error();
  if (!outcome || *outcome == PageCopier::Outcome::kPending) return false;
  image.is_copied = *outcome == PageCopier::Outcome::kCopied;
  ++copied_count_;
  return true;
}

void RunWriter::prefetch_images() {
  const std::size_t end_count = std::min(copied_count_ + kPrefetchDistance, images_.size());
  for (prefetched_count_ = std::max(prefetched_count_, copied_count_);
       prefetched_count_ < end_count; ++prefetched_count_) {
    const DirtyPage& page = images_[log_order_[prefetched_count_]].page;
    if (page.is_in_log_order || !context_.copier.prefetch_page(page.key, page.lsn)) return;
  }
}

bool RunWriter::write_next_segment() {
  const InstanceConfig& config = context_.shared.get_config();
  const bool has_segment = context_.spare.count_free_segments() != 0;
  is_waiting_for_space_ =
      !has_segment && context_.spare.has_space() &&
      (context_.spare.is_growing() || RunTable(context_.shared).count_runs() != 0);
  if (is_waiting_for_space_) return false;

  const std::size_t first_index = index_.images.size();
  for (; written_count_ < images_.size() &&
         index_.images.size() - first_index < config.get_segment_page_count();
       ++written_count_) {
    const auto& [page, is_copied] = images_[written_count_];
    const PageVersion version = PageTable(context_.shared).load_version(page.key);
    if (!has_segment || !is_copied || version.lsn != page.lsn) {
      if (context_.find_due_lsn(page, index_.first_lsn)) remaining_pages_.push_back(page);
      continue;
    }
    std::memmove(get_bytes(index_.images.size()).data(), get_bytes(written_count_).data(),
                 config.page_size_bytes);
    index_.images.push_back(index_.make_page(page.key, version));
  }
  const std::size_t page_count = index_.images.size() - first_index;
  if (page_count == 0) return true;

  index_.segments.push_back(*context_.spare.reserve_segment());
  const File& file = context_.spare.get_files()->images;
  ++in_flight_count_;
  context_.queue.enqueue_transfer(
      IoOperation::kWrite, file, index_.segments.back() * config.spare_segment_bytes,
      get_bytes(first_index, page_count), [this, &file](int system_errno) {
        --in_flight_count_;
        if (system_errno == 0 || error_) return;
        error_ = make_system_error(system_errno, "cannot write '{}'", file.get_path()).value();
      });
  context_.shared.header->spare.spilled_page_count.add_as_owner(page_count);
  context_.count_written_bytes(page_count * config.page_size_bytes);
  context_.queue.submit_transfers();
  PAGEPOOL_FAILPOINT("spare.after_write");
  return true;
}

}  // namespace pagepool
