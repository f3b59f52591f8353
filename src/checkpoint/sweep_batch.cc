#include "checkpoint/sweep_batch.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/failpoint.h"

namespace pagepool {
namespace {

// Reading the images moves about half as many bytes as reading and writing their extents.
constexpr double kImageReadShare = 0.3;

}  // namespace

SweepBatch::SweepBatch(const CheckpointContext& context)
    : context_(context),
      page_table_(context.shared),
      page_size_bytes_(context.shared.get_config().page_size_bytes),
      plan_(plan_sweep(context)),
      is_image_read_(plan_.buffer_page_count) {
  const std::size_t segment_bytes = context.shared.get_config().spare_segment_bytes;
  const std::uint32_t extent_count = CheckpointPace{.lag = 1}.get_segment_depth();
  // The same size for each batch, unless its last key has many images.
  const std::size_t image_bytes = std::max(plan_.buffer_page_count * page_size_bytes_,
                                           (context.spare.get_batch_size() + 1) * segment_bytes);
  image_buffer_ = context.spare.get_batch_buffer(extent_count * segment_bytes + image_bytes);
  while (extent_buffers_.size() < extent_count) {
    extent_buffers_.push_back(image_buffer_.first(segment_bytes));
    image_buffer_ = image_buffer_.subspan(segment_bytes);
  }
}

double SweepBatch::get_completed_share() const {
  const auto divide = [](std::size_t count, std::size_t total_count) {
    return count == total_count ? 1 : static_cast<double>(count) / static_cast<double>(total_count);
  };
  return kImageReadShare * divide(read_page_count_, plan_.buffer_page_count) +
         (1 - kImageReadShare) * divide(next_page_index_, plan_.pages.size());
}

std::optional<Status> SweepBatch::get_outcome() const {
  if (reading_bytes_ != 0 || !context_.writer.is_idle()) return std::nullopt;
  if (error_) return Status(Failure(*error_));
  return next_page_index_ == plan_.pages.size() ? std::optional(Status()) : std::nullopt;
}

bool SweepBatch::advance(const CheckpointPace& pace) {
  VolumeFileWriter& writer = context_.writer;
  for (; written_extent_count_ != 0 && extents_.front().in_flight_count == 0;
       --written_extent_count_) {
    extent_buffers_.emplace_back(extents_.front().bytes.data(),
                                 context_.shared.get_config().spare_segment_bytes);
    extents_.pop_front();
  }
  step_page_count_ = 0;
  while (!error_ && step_page_count_ < kMaxPagesPerStep && advance_once(pace)) ++step_page_count_;
  if (std::optional<Error> error = writer.take_error(); !error_) error_ = std::move(error);
  if (error_ && reading_bytes_ == 0 && writer.get_current_volume() != 0) writer.close_volume();
  writer.submit_requests();
  return step_page_count_ >= kMaxPagesPerStep;
}

// Returns false if there is nothing to do now.
bool SweepBatch::advance_once(const CheckpointPace& pace) {
  const bool has_open_extent = written_extent_count_ < extents_.size();
  if (has_open_extent && patch_extent(extents_[written_extent_count_])) {
    write_extent(extents_[written_extent_count_++]);
    return true;
  }
  const bool is_due = get_completed_share() < pace.target_share;
  if (next_read_index_ < plan_.reads.size()) {
    const std::size_t segment_bytes = context_.shared.get_config().spare_segment_bytes;
    if (!is_due || reading_bytes_ >= pace.get_segment_depth() * segment_bytes) return false;
    read_next_images();
    return true;
  }
  VolumeFileWriter& writer = context_.writer;
  if ((next_page_index_ == 0 && reading_bytes_ != 0) || error_ ||
      writer.get_in_flight_count() >= kMaxVolumeWriteDepth) {
    return false;
  }
  const VolumeId current_id = writer.get_current_volume();
  const bool has_pages = next_page_index_ < plan_.pages.size();
  const VolumeId next_id = has_pages ? plan_.pages[next_page_index_].image.key.volume_id : 0;
  if (current_id != 0 && (current_id != next_id || current_id == pace.excluded_volume_id)) {
    if (has_open_extent) return false;
    if (checksums_.is_empty()) {
      writer.close_volume();
    } else {
      checksums_.write_adjacent_blocks(context_);
    }
    return true;
  }
  if (!has_pages || !is_due || extents_.size() >= pace.get_segment_depth()) return false;
  if (!context_.find_due_lsn(plan_.pages[next_page_index_].image, plan_.first_lsn)) {
    ++next_page_index_;
    return true;
  }
  if (current_id == 0) return next_id != pace.excluded_volume_id && writer.open_volume(next_id);
  start_extent();
  return true;
}

// After a failed read, each of its images is read by itself.
void SweepBatch::read_next_images() {
  const auto [first_slot, page_count] = plan_.reads[next_read_index_++];
  const std::span<std::byte> bytes = get_pages(image_buffer_, read_page_count_, page_count);
  const auto first_flag = is_image_read_.begin() + read_page_count_;
  read_page_count_ += page_count;
  reading_bytes_ += bytes.size();
  context_.transfers.start_transfer(
      IoOperation::kRead, context_.spare.get_files()->images, first_slot * page_size_bytes_, bytes,
      [this, bytes, first_flag](int system_errno) {
        reading_bytes_ -= bytes.size();
        std::fill_n(first_flag, bytes.size() / page_size_bytes_, system_errno == 0);
      });
}

// An extent starts and ends with a page that is due, and has no gap that costs more than a write.
void SweepBatch::start_extent() {
  const std::uint32_t max_page_count = context_.shared.get_config().get_segment_page_count();
  const PageKey first_key = plan_.pages[next_page_index_].image.key;
  std::uint32_t page_count = 0;
  std::uint32_t due_count = 0;
  for (; next_page_index_ < plan_.pages.size(); ++next_page_index_) {
    const auto& [image, buffer_index] = plan_.pages[next_page_index_];
    const std::uint32_t page_index = image.key.page_number - first_key.page_number;
    if (image.key.volume_id != first_key.volume_id || page_index >= max_page_count ||
        page_index > page_count + max_page_count / 4) {
      break;
    }
    if (page_count != 0 && !context_.find_due_lsn(image, plan_.first_lsn)) continue;
    if (!buffer_index) context_.copier.prefetch_page(image.key, image.lsn);
    page_count = page_index + 1;
    ++due_count;
  }
  Extent& extent =
      extents_.emplace_back(Extent{first_key, get_pages(extent_buffers_.back(), 0, page_count)});
  extent_buffers_.pop_back();
  if (due_count == page_count) return;
  extent.state = Extent::State::kReading;
  reading_bytes_ += extent.bytes.size();
  context_.transfers.start_transfer(
      IoOperation::kRead, context_.writer.get_pages_file(),
      first_key.page_number * page_size_bytes_, extent.bytes, [this, &extent](int system_errno) {
        reading_bytes_ -= extent.bytes.size();
        extent.state = system_errno == 0 ? Extent::State::kRead : Extent::State::kNotRead;
      });
}

// Returns true once the extent can be written.
bool SweepBatch::patch_extent(Extent& extent) {
  if (extent.state == Extent::State::kReading) return false;
  while (extent.writable_pages.size() * page_size_bytes_ < extent.bytes.size()) {
    const auto page_index = static_cast<std::uint32_t>(extent.writable_pages.size());
    const PageKey key{extent.first_key.volume_id, extent.first_key.page_number + page_index};
    const std::span<std::byte> bytes = get_pages(extent.bytes, page_index);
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
  if (!page.buffer_index || !is_image_read_[*page.buffer_index] ||
      !context_.copier.copy_image(key, page.image.lsn, get_pages(image_buffer_, *page.buffer_index),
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
  const ImageSource source = locate_image(context_.shared, key, version.lsn).source;
  return source == ImageSource::kSpare ||
         (source == ImageSource::kLog && !context_.early_checkpoints.contains(version.lsn));
}

void SweepBatch::write_extent(Extent& extent) {
  const std::vector<bool>& pages = extent.writable_pages;
  for (auto first = std::find(pages.begin(), pages.end(), true); first != pages.end();) {
    const auto end = std::find(first, pages.end(), false);
    const std::size_t first_index = first - pages.begin();
    const std::span<std::byte> bytes = get_pages(extent.bytes, first_index, end - first);
    context_.writer.write_pages((extent.first_key.page_number + first_index) * page_size_bytes_,
                                bytes, extent.in_flight_count);
    context_.count_written_bytes(bytes.size());
    first = std::find(end, pages.end(), true);
  }
  context_.writer.submit_requests();
  PAGEPOOL_FAILPOINT("spare.after_extent_write");
}

}  // namespace pagepool
