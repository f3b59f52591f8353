#include "sqlite/volume_file.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <pagepool/sqlite_format.hpp>
#include <utility>

#include "sqlite/sqlite_error.h"

namespace pagepool::sqlite {
namespace {

constexpr std::size_t kMaxChangedPageCount = PAGEPOOL_MAX_BATCH_PAGE_COUNT - 1;  // And page 0.

// A volume operation costs several syncs, so a volume grows geometrically.
std::uint64_t choose_capacity(std::uint64_t used_page_count) {
  constexpr std::uint64_t kMinSparePageCount = 63;
  return used_page_count + std::max(used_page_count / 4, kMinSparePageCount);
}

// Repeats an idempotent `operation` that a server restart interrupts. `accepted_error` is the
// result of repeating one that had taken effect.
template <typename Operation>
void repeat_until_known(Operation operation, int accepted_error = PAGEPOOL_OK) {
  int result = PAGEPOOL_OUTCOME_UNKNOWN;
  for (int count = 0; count < kMaxAttemptCount && result == PAGEPOOL_OUTCOME_UNKNOWN; ++count) {
    result = operation();
  }
  if (result != accepted_error) throw_on_error(result);
}

}  // namespace

void write_pages_durably(ThreadHandle& handle, std::span<pagepool_page> pages) {
  repeat_until_known(
      [&] { return pagepool_write_pages(handle->get(), pages.data(), pages.size()); });
}

bool write_pages_if_unchanged(ThreadHandle& handle, std::span<pagepool_page> pages) {
  bool is_changed = false;
  repeat_until_known([&] {
    const int result = pagepool_write_pages_if_unchanged(handle->get(), pages.data(), pages.size());
    is_changed = result == PAGEPOOL_CONFLICT || result == PAGEPOOL_NOT_FOUND ||
                 result == PAGEPOOL_OUT_OF_RANGE;
    return is_changed ? PAGEPOOL_OK : result;
  });
  return !is_changed;
}

std::uint64_t read_page_version(const ThreadHandle::Call& handle, std::uint32_t volume_id,
                                std::uint64_t page_number) {
  const void* page = nullptr;
  std::uint64_t version = 0;
  const int result =
      pagepool_pin_page_with_version(handle->get(), volume_id, page_number, &page, &version);
  if (result == PAGEPOOL_OUT_OF_RANGE) return 0;
  throw_on_error(result);
  pagepool_unpin_page(handle->get(), page);
  return version;
}

std::vector<pagepool_page> list_pages(PageBatch& batch) {
  std::vector<pagepool_page> pages;
  pages.reserve(batch.size());
  for (PageImage& image : batch)
    pages.push_back({image.volume_id, image.page_number, image.bytes.data()});
  return pages;
}

VolumeFile::VolumeFile(ThreadHandle handle, std::string volume_name,
                       std::function<void()> before_spill)
    : handle_(std::move(handle)),
      volume_name_(std::move(volume_name)),
      before_spill_(std::move(before_spill)),
      page_size_bytes_(handle_->get_info().page_size_bytes) {}

VolumeFile::VolumeFile(const VolumeFile& other, std::optional<std::uint32_t> bound_volume_id)
    : VolumeFile(other.handle_, other.volume_name_) {
  bound_volume_id_ = bound_volume_id;
  database_ = other.database_;
}

std::vector<VolumeFile::ByteRange> VolumeFile::list_changed_ranges() const {
  std::vector<ByteRange> ranges;
  ranges.reserve(changed_pages_.size());
  for (const auto& [page_number, page] : changed_pages_) {
    ranges.push_back({(page_number - 1) * page_size_bytes_, page_number * page_size_bytes_});
  }
  return ranges;
}

VolumeFile::Metadata& VolumeFile::get_metadata() {
  if (metadata_) return *metadata_;
  std::optional<std::uint32_t> volume_id =
      bound_volume_id_ ? bound_volume_id_ : handle_->find_volume(volume_name_);
  SqliteFileHeader header{};
  try {
    if (volume_id)
      std::memcpy(&header, (*read_handle_)->pin_page(*volume_id, 0).get(), sizeof(header));
  } catch (const Exception& error) {
    if (bound_volume_id_ || error.get_error_code() != PAGEPOOL_NOT_FOUND) throw;
    volume_id.reset();  // It was deleted after the lookup.
  }
  if (header != SqliteFileHeader{} && header.magic != kSqliteFileMagic) {
    throw SqliteError(SQLITE_NOTADB, "volume '" + volume_name_ + "' was not written by this VFS");
  }
  if (database_ != nullptr && !bound_volume_id_ && header.owner_id != database_->bound_volume_id_) {
    require_database_name();
  }
  return metadata_.emplace(
      Metadata{volume_id, header.size_bytes, header.names_other_instance != 0, header.owner_id});
}

void VolumeFile::require_database_name() {
  if (database_ == nullptr || database_->has_original_name()) return;
  throw SqliteError(SQLITE_IOERR, "volume '" + database_->volume_name_ +
                                      "' was deleted, renamed or replaced; open a new connection");
}

bool VolumeFile::is_database() {
  std::array<char, kSqliteDatabaseHeaderMagic.size()> magic{};
  read_bytes(0, std::as_writable_bytes(std::span(magic)));
  return magic == kSqliteDatabaseHeaderMagic;
}

bool VolumeFile::verify_owner() try {
  if (!has_volume()) return false;
  const auto owner_id = static_cast<std::uint32_t>(get_owner_id());
  if (owner_id == 0 ? !is_database() : owner_id == database_->bound_volume_id_) return true;
  std::uint64_t page_count = 0;
  // A database whose pages were copied to another volume records the old id, as its WAL does.
  VolumeFile database = database_->open_stored_file();
  const bool may_be_copy =
      database.get_size() != 0 && database.get_owner_id() != database_->bound_volume_id_;
  if (owner_id == 0 || may_be_copy ||
      pagepool_get_volume_size(handle_->get(), owner_id, &page_count) != PAGEPOOL_NOT_FOUND) {
    throw SqliteError(SQLITE_IOERR_ACCESS, "volume '" + volume_name_ +
                                               "' was not written for the volume that is now '" +
                                               database_->volume_name_ + "'; rename or delete it");
  }
  repeat_until_known(
      [this] { return pagepool_delete_volume(handle_->get(), metadata_->volume_id.value()); });
  return false;
} catch (const Exception& error) {
  if (error.get_error_code() != PAGEPOOL_NOT_FOUND) throw;
  return false;  // Another connection has deleted it.
}

std::size_t VolumeFile::read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) {
  const std::size_t stored_bytes =
      std::min(destination.size(), get_size() - std::min(offset_bytes, get_size()));
  std::ranges::fill(destination.subspan(stored_bytes), std::byte{0});
  for (destination = destination.first(stored_bytes); !destination.empty();) {
    const std::uint64_t page_number = 1 + offset_bytes / page_size_bytes_;
    const std::size_t page_offset = offset_bytes % page_size_bytes_;
    const std::size_t length = std::min(destination.size(), page_size_bytes_ - page_offset);
    if (const auto changed = changed_pages_.find(page_number); changed != changed_pages_.end()) {
      std::memcpy(destination.data(), &changed->second[page_offset], length);
    } else {
      const PinnedPage page = (*read_handle_)->pin_page(metadata_->volume_id.value(), page_number);
      std::memcpy(destination.data(), &page[page_offset], length);
    }
    destination = destination.subspan(length);
    offset_bytes += length;
  }
  return stored_bytes;
}

void VolumeFile::write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) {
  if (offset_bytes > get_size()) set_size(offset_bytes);
  while (!source.empty()) {
    const std::size_t page_offset = offset_bytes % page_size_bytes_;
    const std::size_t length = std::min(source.size(), page_size_bytes_ - page_offset);
    std::byte* page =
        get_changed_page(1 + offset_bytes / page_size_bytes_, length != page_size_bytes_);
    std::memcpy(page + page_offset, source.data(), length);
    source = source.subspan(length);
    offset_bytes += length;
    if (offset_bytes > metadata_->size_bytes) {
      metadata_->size_bytes = offset_bytes;
      has_new_size_ = true;
    }
  }
}

void VolumeFile::set_size(std::uint64_t size_bytes) {
  // The volume may still hold truncated data beyond the end of the file.
  static constexpr std::array<std::byte, 4096> kZeros{};
  while (get_size() < size_bytes) {
    write_bytes(get_size(), {kZeros.data(), std::min(kZeros.size(), size_bytes - get_size())});
  }
  if (get_size() == size_bytes) return;
  metadata_->size_bytes = size_bytes;
  has_new_size_ = true;
  changed_pages_.erase(changed_pages_.lower_bound(get_used_page_count()), changed_pages_.end());
}

void VolumeFile::spill_unless_pages_fit(std::size_t page_count) {
  if (changed_pages_.size() + page_count <= kMaxChangedPageCount) return;
  before_spill_();
  flush_changes();
}

void VolumeFile::avoid_spill(std::size_t size_bytes) {
  spill_unless_pages_fit(count_units(size_bytes, page_size_bytes_) + 1);
}

std::byte* VolumeFile::get_changed_page(std::uint64_t page_number, bool needs_contents) {
  if (const auto changed = changed_pages_.find(page_number); changed != changed_pages_.end()) {
    return changed->second.data();
  }
  spill_unless_pages_fit(1);
  std::vector<std::byte> page(page_size_bytes_);
  if (needs_contents && page_number < get_used_page_count()) {
    (*read_handle_)->read_page(metadata_->volume_id.value(), page_number, page.data());
  }
  return changed_pages_.emplace(page_number, std::move(page)).first->second.data();
}

std::vector<std::byte> VolumeFile::make_header_page() {
  const std::optional<std::uint64_t> database_id =
      (database_ != nullptr ? database_ : this)->bound_volume_id_;
  const SqliteFileHeader header{kSqliteFileMagic, get_size(), names_other_instance(),
                                database_id.value_or(get_owner_id())};
  std::vector<std::byte> page(page_size_bytes_);
  std::memcpy(page.data(), &header, sizeof(header));
  return page;
}

PageBatch VolumeFile::copy_changes() {
  PageBatch batch;
  if (!has_changes()) return batch;
  reserve_pages(get_used_page_count());
  const std::uint32_t volume_id = metadata_->volume_id.value();
  copied_size_bytes_ = get_size();
  if (has_new_size_) batch.push_back({volume_id, 0, make_header_page()});
  for (const auto& [page_number, page] : changed_pages_)
    batch.push_back({volume_id, page_number, page});
  return batch;
}

void VolumeFile::forget_copied_changes() {
  changed_pages_.clear();
  has_new_size_ = has_new_size_ && get_size() != copied_size_bytes_;
}

void VolumeFile::flush_changes_outside(ByteRange range) {
  decltype(changed_pages_) kept_pages;
  for (std::uint64_t page_number = 1 + range.first_offset / page_size_bytes_;
       page_number < count_pages(range.end_offset); ++page_number) {
    kept_pages.insert(changed_pages_.extract(page_number));
  }
  flush_changes();
  changed_pages_ = std::move(kept_pages);
}

void VolumeFile::flush_changes() {
  flush_changes([this](std::span<pagepool_page> pages) { write_pages_durably(handle_, pages); });
}

void VolumeFile::flush_changes(const PageWriter& write_pages) {
  if (!has_changes()) return;
  reserve_pages(get_used_page_count());
  const std::uint32_t volume_id = metadata_->volume_id.value();
  std::vector<pagepool_page> pages;
  std::vector<std::byte> header_page;
  if (has_new_size_) {
    header_page = make_header_page();
    pages.push_back({volume_id, 0, header_page.data()});
  }
  for (auto& [page_number, page] : changed_pages_) {
    pages.push_back({volume_id, page_number, page.data()});
  }
  write_pages(pages);
  changed_pages_.clear();
  if (!std::exchange(has_new_size_, false)) return;

  // The changes are stored, so a failure to return disk space must not fail the commit.
  const std::uint64_t capacity = choose_capacity(get_used_page_count());
  std::uint64_t old_capacity = 0;
  pagepool_get_volume_size(handle_->get(), volume_id, &old_capacity);
  if (old_capacity > 2 * capacity) pagepool_resize_volume(handle_->get(), volume_id, capacity);
}

void VolumeFile::discard_changes() noexcept {
  changed_pages_.clear();
  has_new_size_ = false;
  metadata_.reset();
}

std::uint64_t VolumeFile::count_pages(std::uint64_t size_bytes) const {
  return 1 + count_units(size_bytes, page_size_bytes_);
}

void VolumeFile::reserve_pages(std::uint64_t page_count) {
  std::optional<std::uint32_t>& volume_id = get_metadata().volume_id;
  const std::uint64_t capacity = choose_capacity(page_count);
  if (!volume_id) {
    require_database_name();
    std::uint32_t new_id = 0;
    repeat_until_known(
        [&] {
          return pagepool_create_volume(handle_->get(), volume_name_.c_str(), capacity, &new_id);
        },
        PAGEPOOL_ALREADY_EXISTS);
    throw_on_error(pagepool_open_volume(handle_->get(), volume_name_.c_str(), &new_id));
    require_database_name();
    volume_id = new_id;
  }
  std::uint64_t old_capacity = 0;
  throw_on_error(pagepool_get_volume_size(handle_->get(), *volume_id, &old_capacity));
  if (old_capacity >= page_count) return;
  repeat_until_known([&] { return pagepool_extend_volume(handle_->get(), *volume_id, capacity); });
}

std::uint32_t VolumeFile::bind_volume() {
  reserve_pages(1);
  bound_volume_id_ = metadata_->volume_id;
  return bound_volume_id_.value();
}

bool VolumeFile::has_lost_name() {
  if (const auto named_id = handle_->find_volume(volume_name_)) return named_id != bound_volume_id_;
  std::uint64_t page_count = 0;
  return bound_volume_id_ &&
         pagepool_get_volume_size(handle_->get(), *bound_volume_id_, &page_count) == PAGEPOOL_OK;
}

void VolumeFile::delete_volume() {
  if (open_stored_file().has_volume()) {
    repeat_until_known(
        [&] { return pagepool_delete_volume_by_name(handle_->get(), volume_name_.c_str()); },
        PAGEPOOL_NOT_FOUND);
  }
  discard_changes();
  metadata_ = Metadata{};
}

}  // namespace pagepool::sqlite
