#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/page_key.h"

// How all readers of stored pages get from a key and a version to the page's bytes: locate the
// image, read it into the start of a page's buffer, and decode it there.
namespace pagepool {

enum class ImageSource : std::uint8_t { kVolume, kSpare, kLog };
inline constexpr std::size_t kImageSourceCount = 3;

[[nodiscard]] const char* describe_image_source(ImageSource source);

// Where the stored form of one page version is.
struct ImageLocation {
  bool operator==(const ImageLocation&) const = default;
  // Whether the file is that of the page's volume. All volumes share the other sources.
  [[nodiscard]] bool is_in_volume_file() const { return source == ImageSource::kVolume; }

  ImageSource source = ImageSource::kVolume;
  std::uint64_t offset_bytes = 0;
  std::uint32_t size_bytes = 0;  // At most the page size.
};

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

 private:
  [[nodiscard]] virtual Lsn get_tail_lsn() const = 0;
  // Returns the offset in the spare file of an image that the sweep has not passed.
  [[nodiscard]] virtual std::optional<std::uint64_t> find_run_image(PageKey key, Lsn lsn) const = 0;

  std::uint32_t page_size_bytes_;
  std::uint64_t log_block_count_;
};

}  // namespace pagepool
