#include "checkpoint/sweep_batch.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/failpoint.h"
#include "pool/live_page_locator.h"

namespace pagepool {
namespace {

PageKey get_planned_key(const SweepPlan::Page& page) { return page.image.key; }

std::uint32_t choose_max_gap(const CheckpointContext& context, const SweepPlan& plan) {
  std::vector<SweepKey> keys;
  keys.reserve(plan.pages.size());
  for (const SweepPlan::Page& page : plan.pages) keys.push_back(get_sweep_key(page.image.key));
  return context.costs.choose_max_gap(
      estimate_density(std::move(keys), count_volume_pages(context.shared)));
}

}  // namespace

SweepBatch::SweepBatch(const CheckpointContext& context)
    : context_(context),
      page_table_(context.shared),
      page_size_bytes_(context.shared.get_config().page_size_bytes),
      plan_(plan_sweep(context)),
      max_gap_(choose_max_gap(context, plan_)),
      total_block_count_(count_checksum_blocks(plan_.pages, get_planned_key)) {}

double SweepBatch::get_completed_share() const {
  const std::uint64_t written_count =
      next_page_index_ + std::min(written_block_count_, total_block_count_);
  return (kSequentialPageWork * read_page_count_ + static_cast<double>(written_count)) /
         (kSequentialPageWork * plan_.read_page_count +
          static_cast<double>(plan_.pages.size() + total_block_count_ + 1));
}

std::optional<Status> SweepBatch::get_outcome() const {
  if (reading_count_ != 0 || !context_.writer.is_idle()) return std::nullopt;
  if (error_) return Status(Failure(*error_));
  return next_page_index_ == plan_.pages.size() ? std::optional(Status()) : std::nullopt;
}

bool SweepBatch::advance(const CheckpointPace& pace) {
  VolumeFileWriter& writer = context_.writer;
  step_page_count_ = 0;
  while (!error_ && step_page_count_ < kMaxPagesPerStep && advance_once(pace)) ++step_page_count_;
  if (std::optional<Error> error = writer.take_error(); !error_) error_ = std::move(error);
  if (error_ && writer.get_current_volume() != 0) writer.close_volume();
  return step_page_count_ >= kMaxPagesPerStep;
}

// The other arguments describe the transfers in flight.
bool SweepBatch::can_start_transfer(const CheckpointPace& pace, std::size_t transfer_count,
                                    std::size_t size_bytes) const {
  return get_completed_share() < pace.target_share && transfer_count < pace.depth &&
         size_bytes / context_.shared.get_config().spare_segment_bytes < pace.get_segment_depth();
}

// Returns false if there is nothing to do now.
bool SweepBatch::advance_once(const CheckpointPace& pace) {
  if (!extents_.empty() && patch_extent(extents_.front())) {
    write_extent(extents_.front());
    extent_bytes_ -= extents_.front().buffer.bytes.size();
    extents_.pop_front();
    return true;
  }
  if (image_reads_.size() < plan_.reads.size()) {
    if (!can_start_transfer(pace, reading_count_, reading_bytes_)) return false;
    read_next_images();
    return true;
  }
  VolumeFileWriter& writer = context_.writer;
  if ((next_page_index_ == 0 && reading_count_ != 0) || error_) return false;
  const bool can_transfer = can_start_transfer(pace, extents_.size() + writer.get_in_flight_count(),
                                               extent_bytes_ + writer.get_in_flight_bytes());
  const VolumeId current_id = writer.get_current_volume();
  const bool has_pages = next_page_index_ < plan_.pages.size();
  const VolumeId next_id = has_pages ? plan_.pages[next_page_index_].image.key.volume_id : 0;
  if (current_id != 0 && (current_id != next_id || current_id == pace.excluded_volume_id)) {
    if (!extents_.empty()) return false;
    if (checksums_.is_empty()) {
      writer.close_volume();
      volume_file_.reset();
      return true;
    }
    if (writer.get_in_flight_count() >= pace.depth) return false;
    written_block_count_ += checksums_.write_adjacent_blocks(context_);
    return true;
  }
  if (!has_pages || !can_transfer) return false;
  if (!context_.find_due_lsn(plan_.pages[next_page_index_].image, plan_.first_lsn)) {
    ++next_page_index_;
    return true;
  }
  if (current_id == 0) return next_id != pace.excluded_volume_id && open_volume(next_id);
  start_extent();
  return true;
}

bool SweepBatch::open_volume(VolumeId volume_id) {
  if (!context_.writer.open_volume(volume_id)) return false;
  const Result<SharedFile> file =
      open_for_direct_reads(context_.writer.get_pages_file().get_path());
  if (!file) error_ = file.error();
  volume_file_ = file.value_or(nullptr);
  return file.has_value();
}

// An overdue read is issued again, into another buffer. The timeout doubles, for a slow disk.
void SweepBatch::start_read(Read& read, const SharedFile& file, std::uint64_t offset_bytes,
                            Duration timeout) {
  read.state = Read::State::kReading;
  ++reading_count_;
  reading_bytes_ += read.buffer.bytes.size();
  const auto finish_read = [=, this, &read, buffer = read.buffer](int system_errno) {
    --reading_count_;
    reading_bytes_ -= buffer.bytes.size();
    read.state = system_errno == 0 ? Read::State::kRead : Read::State::kNotRead;
    if (system_errno != IoQueue::kOverdue) return;
    read.buffer = context_.buffers.allocate_buffer(buffer.bytes.size());
    start_read(read, file, offset_bytes, 2 * timeout);
  };
  context_.queue.enqueue_transfer(IoOperation::kRead, *file, offset_bytes, read.buffer.bytes,
                                  finish_read, timeout);
  context_.queue.submit_transfers();
}

// After a failed read, each of its images is read by itself.
void SweepBatch::read_next_images() {
  const auto [first_slot, page_count] = plan_.reads[image_reads_.size()];
  read_page_count_ += page_count;
  image_reads_.push_back({context_.buffers.allocate_buffer(page_count * page_size_bytes_)});
  const auto& files = context_.spare.get_files();
  start_read(image_reads_.back(), SharedFile(files, &files->images), first_slot * page_size_bytes_,
             kIoReissueDelay);
}

// An extent starts and ends with a page that is due, and has no gap that costs more than a write.
void SweepBatch::start_extent() {
  const std::uint32_t max_page_count = context_.shared.get_config().get_segment_page_count();
  const PageKey first_key = plan_.pages[next_page_index_].image.key;
  std::uint32_t page_count = 0;
  std::uint32_t due_count = 0;
  for (; next_page_index_ < plan_.pages.size(); ++next_page_index_) {
    const auto& [image, read_index, image_index] = plan_.pages[next_page_index_];
    const std::uint32_t page_index = image.key.page_number - first_key.page_number;
    if (image.key.volume_id != first_key.volume_id || page_index >= max_page_count ||
        page_index > page_count + max_gap_) {
      break;
    }
    if (page_count != 0 && !context_.find_due_lsn(image, plan_.first_lsn)) continue;
    if (!read_index) context_.copier.prefetch_page(image.key, image.lsn);
    page_count = page_index + 1;
    ++due_count;
  }
  extents_.push_back(
      {{context_.buffers.allocate_buffer(page_count * page_size_bytes_)}, first_key});
  extent_bytes_ += page_count * page_size_bytes_;
  if (due_count == page_count) return;
  start_read(extents_.back(), volume_file_, first_key.page_number * page_size_bytes_,
             kIoReissueDelay);
}

// Returns true once the extent can be written.
bool SweepBatch::patch_extent(Extent& extent) {
  if (extent.state == Extent::State::kReading) return false;
  while (extent.writable_pages.size() * page_size_bytes_ < extent.buffer.bytes.size()) {
    const auto page_index = static_cast<std::uint32_t>(extent.writable_pages.size());
    const PageKey key{extent.first_key.volume_id, extent.first_key.page_number + page_index};
    const std::span<std::byte> bytes = get_pages(extent, page_index);
    while (get_sweep_key(plan_.pages[next_patch_index_].image.key) < get_sweep_key(key)) {
      ++next_patch_index_;
    }
    const SweepPlan::Page& page = plan_.pages[next_patch_index_];
    const std::optional<Lsn> lsn =
        page.image.key == key ? context_.find_due_lsn(page.image, plan_.first_lsn) : std::nullopt;
    const std::optional<bool> is_writable =
        lsn ? patch_page(page, *lsn, bytes)
            : extent.state == Extent::State::kRead && can_rewrite_page(key, bytes);
    if (!is_writable) return false;
    extent.writable_pages.push_back(*is_writable);
    ++step_page_count_;
  }
  return true;
}

// Returns whether `bytes` now have the version `lsn`, or nothing if the call must be repeated.
std::optional<bool> SweepBatch::patch_page(const SweepPlan::Page& page, Lsn lsn,
                                           std::span<std::byte> bytes) {
  using enum PageCopier::Outcome;
  const PageKey key = page.image.key;
  Result<PageCopier::Outcome> outcome = kCopied;
  if (!page.read_index || image_reads_[*page.read_index].state != Read::State::kRead ||
      !context_.copier.copy_image(key, page.image.lsn,
                                  get_pages(image_reads_[*page.read_index], page.image_index),
                                  bytes)) {
    outcome = context_.copier.copy_page(key, lsn, bytes);
  }
  if (!outcome) error_ = outcome.error();
  if (!outcome || *outcome == kPending) return std::nullopt;
  if (*outcome == kSuperseded) {
    return context_.find_due_lsn(page.image, plan_.first_lsn) ? std::nullopt : std::optional(false);
  }
  checksums_.add_page(key);
  if (*outcome == kCopied) context_.shared.header->log.checkpointed_page_count.add_as_owner(1);
  return *outcome == kCopied;
}

// A bad read must never be written back over the only copy of a page.
bool SweepBatch::can_rewrite_page(PageKey key, std::span<const std::byte> bytes) const {
  const PageVersion version = page_table_.load_version(key);
  if (version.lsn == kUnwrittenLsn) {
    return bytes[0] == std::byte{0} && std::memcmp(bytes.data(), &bytes[1], bytes.size() - 1) == 0;
  }
  if (matches_page_checksum(bytes, version.checksum)) return true;
  const ImageSource source = LivePageLocator(context_.shared).locate_image(key, version.lsn).source;
  return source == ImageSource::kSpare ||
         (source == ImageSource::kLog && !context_.early_checkpoints.contains(version.lsn));
}

void SweepBatch::write_extent(const Extent& extent) {
  const std::vector<bool>& pages = extent.writable_pages;
  for (auto first = std::find(pages.begin(), pages.end(), true); first != pages.end();) {
    const auto end = std::find(first, pages.end(), false);
    const std::size_t first_index = first - pages.begin();
    const std::span<std::byte> bytes = get_pages(extent, first_index, end - first);
    context_.writer.write_pages((extent.first_key.page_number + first_index) * page_size_bytes_,
                                {bytes, extent.buffer.slab});
    context_.count_written_bytes(bytes.size());
    first = std::find(end, pages.end(), true);
  }
  PAGEPOOL_FAILPOINT("spare.after_extent_write");
}

}  // namespace pagepool
