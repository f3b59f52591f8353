#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "base/logged_page.h"
#include "base/store_geometry.h"
#include "base/units.h"
#include "platform/aligned_buffer.h"

// How all readers of stored pages get from a key and a version to the page's bytes: locate the
// image, read it into the start of a page's buffer, and decode it there.
namespace pagepool {

enum class ImageSource : std::uint8_t { kVolume, kSpare, kLog, kStore };
inline constexpr std::size_t kImageSourceCount = 4;

[[nodiscard]] const char* describe_image_source(ImageSource source);

// Where the stored form of one page version is.
struct ImageLocation {
  static ImageLocation make_in_store(const StoreGeometry& geometry, StoreAddress address,
                                     std::uint32_t size_bytes) {
    return {ImageSource::kStore, geometry.get_file_offset_bytes(address), size_bytes,
            geometry.get_file_index(address), geometry.get_segment(address)};
  }
  // The result has no bytes unless `record` is a possible location in the store.
  static ImageLocation make_in_store(const StoreGeometry& geometry, RecordLocation record) {
    if (!record.is_in_store() || record.get_size_bytes() > geometry.page_size_bytes)
      return {ImageSource::kStore};
    return make_in_store(geometry, record.get_address(), record.get_size_bytes());
  }
  // `extent` is in the slot that has `segment`.
  static ImageLocation make_in_slot(const StoreGeometry& geometry, SegmentNumber segment,
                                    bool is_in_log_file, LogExtent extent) {
    const StoreAddress address = geometry.get_address(
        segment, extent.position_bytes % (geometry.slot_block_count * kBlockSizeBytes));
    if (is_in_log_file) return {ImageSource::kLog, address, extent.size_bytes, 0, segment};
    return make_in_store(geometry, address, extent.size_bytes);
  }

  bool operator==(const ImageLocation&) const = default;
  // Whether the file is that of the page's volume. All volumes share the other sources.
  [[nodiscard]] bool is_in_volume_file() const { return source == ImageSource::kVolume; }
  // Returns the whole blocks that a direct read of the image transfers.
  [[nodiscard]] ImageLocation get_blocks() const {
    ImageLocation blocks = *this;
    blocks.offset_bytes = round_down(offset_bytes, kBlockSizeBytes);
    blocks.size_bytes = round_up(offset_bytes + size_bytes, kBlockSizeBytes) - blocks.offset_bytes;
    return blocks;
  }

  ImageSource source = ImageSource::kVolume;
  std::uint64_t offset_bytes = 0;
  std::uint32_t size_bytes = 0;  // Below the page size if the image is compressed.
  // The rest is only for an instance with segments.
  std::uint32_t file_index = 0;  // N of `store.N`.
  SegmentNumber segment = 0;
  std::uint32_t generation = 0;  // Of that segment, when the image was located.
};

// Copies the image from `blocks`, which were read from location.get_blocks(), to `page`.
inline void copy_image(const ImageLocation& location, std::span<const std::byte> blocks,
                       std::byte* page) {
  std::memcpy(page, blocks.data() + location.offset_bytes % kBlockSizeBytes, location.size_bytes);
}

// Verifies the image that was read from `location` into the start of `page`, and replaces it with
// the page's bytes. Returns false, with unspecified contents, unless those are `version`.
[[nodiscard]] bool decode_image(const ImageLocation& location, PageVersion version,
                                std::span<std::byte> page);

// The subclasses supply the store's state: LivePageLocator from shared memory, and
// StoredPageLocator from the files.
class PageLocator {
 public:
  // The result is valid if `lsn` is still the page's version afterwards.
  [[nodiscard]] ImageLocation locate_image(PageKey key, Lsn lsn) const;

  // Call it after a read from `location`. If it returns true, the space may have been reused: the
  // read must be repeated, and its bytes are no sign of damage.
  [[nodiscard]] bool has_image_moved(PageKey key, Lsn lsn, const ImageLocation& location) const;

 protected:
  PageLocator(std::uint32_t page_size_bytes, std::uint64_t log_block_count)
      : page_size_bytes_(page_size_bytes), log_block_count_(log_block_count) {}
  ~PageLocator() = default;

  std::uint32_t page_size_bytes_;

 private:
  [[nodiscard]] virtual Lsn get_tail_lsn() const = 0;
  // For a version from the tail on.
  [[nodiscard]] virtual LogExtent get_log_extent(Lsn lsn) const = 0;
  // Returns the offset in the spare file of an image that the sweep has not passed.
  [[nodiscard]] virtual std::optional<std::uint64_t> find_run_image(PageKey key, Lsn lsn) const = 0;

  std::uint64_t log_block_count_;
};

}  // namespace pagepool
