#include "storage/changed_pages.h"

#include <fcntl.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/units.h"
#include "platform/aligned_buffer.h"
#include "platform/file.h"
#include "storage/durable_file.h"
#include "storage/encoding.h"

namespace pagepool {
namespace {

// Each checkpoint round writes the bitmap, which is at most 1/64 of what a full round covers.
constexpr std::uint64_t kBitmapBytesPerLogBlock = 8;
constexpr std::uint64_t kMaxBitmapBytes = 4 * kMiB;

std::uint32_t compute_copy_checksum(std::span<const std::byte> copy) {
  return compute_crc32c(copy.subspan(sizeof(std::uint32_t)));
}

}  // namespace

ChangedPages::ChangedPages(const InstanceId& instance_id, std::uint64_t log_block_count)
    : header_{.format_version = kFormatVersion, .instance_id = instance_id},
      bitmap_(std::min(round_up(log_block_count * kBitmapBytesPerLogBlock, kBlockSizeBytes),
                       kMaxBitmapBytes)) {
  static_assert(sizeof(Header) == kBlockSizeBytes);
}

void ChangedPages::load_file(const std::string& data_directory) {
  const Result<File> file =
      File::open_path(get_changed_pages_path(data_directory), O_RDONLY | O_DIRECT);
  if (!file) return;
  const AlignedBuffer buffer(sizeof(Header) + bitmap_.size());
  const std::span<std::byte> copy = buffer.get_bytes();
  for (const std::uint64_t copy_index : {0, 1}) {
    if (!file->read_at(copy_index * copy.size(), copy)) continue;
    const auto header = load_record<Header>(copy);
    if (header.checksum != compute_copy_checksum(copy) || header.format_version != kFormatVersion ||
        header.instance_id != header_.instance_id || header.sequence <= header_.sequence) {
      continue;
    }
    header_ = header;
    std::ranges::copy(copy.subspan(sizeof(Header)), bitmap_.begin());
  }
}

Status ChangedPages::persist_file(const std::string& data_directory) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(get_changed_pages_path(data_directory),
                                                   O_RDWR | O_DIRECT | O_CREAT));
  PAGEPOOL_TRY(wait_for_lock(file));
  Header header = header_;
  ++header.sequence;
  const AlignedBuffer buffer(sizeof(Header) + bitmap_.size());
  const std::span<std::byte> copy = buffer.get_bytes();
  store_record(header, copy);
  std::ranges::copy(bitmap_, copy.begin() + sizeof(Header));
  store_record(compute_copy_checksum(copy), copy);
  PAGEPOOL_TRY(write_durably(file, header_.sequence % 2 * copy.size(), copy));
  if (header_.sequence == 0) PAGEPOOL_TRY(sync_directory(data_directory));
  header_.sequence = header.sequence;
  return {};
}

void ChangedPages::reset_range(Lsn lsn) {
  header_.first_lsn = header_.end_lsn = lsn;
  header_.retained_page_counts.fill(UINT32_MAX);
  std::ranges::fill(bitmap_, std::byte{0});
}

void ChangedPages::extend_range(Lsn end_lsn, std::span<const PageKey> written_keys,
                                std::span<const Truncation> truncations) {
  header_.end_lsn = std::max(header_.end_lsn, end_lsn);
  for (const PageKey key : written_keys) {
    const std::uint64_t index = get_bit_index(key);
    bitmap_[index / 8] |= std::byte{1} << index % 8;
  }
  auto& counts = header_.retained_page_counts;
  for (const Truncation& truncation : truncations) {
    std::uint32_t& count = counts[truncation.volume_index % counts.size()];
    count = std::min(count, truncation.page_count);
  }
}

bool ChangedPages::may_contain_page(PageKey key) const {
  const auto& counts = header_.retained_page_counts;
  const std::uint64_t index = get_bit_index(key);
  return key.page_number >= counts[get_volume_index(key.volume_id) % counts.size()] ||
         (bitmap_[index / 8] & std::byte{1} << index % 8) != std::byte{0};
}

// No two pages of a volume share a bit unless it has more pages than there are bits.
std::uint64_t ChangedPages::get_bit_index(PageKey key) const {
  constexpr std::uint32_t kVolumeMultiplier = 0x9e3779b1;
  const std::uint32_t offset = get_volume_index(key.volume_id) * kVolumeMultiplier;
  return (std::uint64_t{offset} + key.page_number) % (bitmap_.size() * 8);
}

}  // namespace pagepool
