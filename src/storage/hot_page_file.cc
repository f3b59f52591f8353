#include "storage/hot_page_file.h"

#include <numeric>
#include <tuple>

#include "base/checksum.h"
#include "storage/durable_file.h"
#include "storage/encoding.h"

namespace pagepool {
namespace {

struct Header {
  std::uint32_t checksum = 0;  // Of the rest of the file.
  std::uint32_t format_version = kFormatVersion;
  InstanceId instance_id{};
  std::array<std::uint32_t, std::tuple_size_v<HotPageList>> page_counts{};
};

static_assert(sizeof(Header) == 88 && DiskRecord<PageKey>, "increment kFormatVersion");

std::uint32_t compute_checksum(const Header& header, const HotPageList& list) {
  std::uint32_t checksum = compute_crc32c(get_record_bytes(header).subspan(sizeof(checksum)));
  for (const auto& keys : list) checksum = compute_crc32c(std::as_bytes(std::span(keys)), checksum);
  return checksum;
}

Status write_file(const std::string& path, const Header& header, const HotPageList& list) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_WRONLY | O_CREAT));
  PAGEPOOL_TRY(file.write_at(0, get_record_bytes(header)));
  std::uint64_t size_bytes = sizeof(Header);
  for (const auto& keys : list) {
    if (keys.empty()) continue;
    PAGEPOOL_TRY(file.write_at(size_bytes, std::as_bytes(std::span(keys))));
    size_bytes += keys.size() * sizeof(PageKey);
  }
  PAGEPOOL_TRY(file.set_size(size_bytes));
  return file.sync_data();
}

}  // namespace

std::uint64_t count_hot_pages(const HotPageList& list) {
  std::uint64_t page_count = 0;
  for (const auto& keys : list) page_count += keys.size();
  return page_count;
}

Status save_hot_page_file(const std::string& path, const InstanceId& instance_id,
                          const HotPageList& list) {
  Header header{.instance_id = instance_id};
  for (std::size_t index = 0; index < list.size(); ++index) {
    header.page_counts[index] = list[index].size();
  }
  header.checksum = compute_checksum(header, list);
  const std::string staging_path = get_staging_path(path);
  Status status = write_file(staging_path, header, list);
  if (status) return rename_file(staging_path, path);
  std::ignore = remove_file(staging_path);
  return status;
}

Result<HotPageList> load_hot_page_file(const std::string& path, const InstanceId& instance_id) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(path, O_RDONLY));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  Header header;
  PAGEPOOL_TRY(file.read_at(0, std::as_writable_bytes(std::span(&header, 1))));
  if (header.format_version != kFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "'{}' has format version {}, expected {}",
                      path, header.format_version, kFormatVersion);
  }
  const std::uint64_t page_count =
      std::accumulate(header.page_counts.begin(), header.page_counts.end(), std::uint64_t{0});
  if (page_count > kMaxHotPageCount ||
      size_bytes != sizeof(Header) + page_count * sizeof(PageKey)) {
    return make_error(ErrorCode::kCorruption, "'{}' has {} bytes, but its header counts {} pages",
                      path, size_bytes, page_count);
  }
  HotPageList list;
  std::uint64_t offset_bytes = sizeof(Header);
  for (std::size_t index = 0; index < list.size(); ++index) {
    if (header.page_counts[index] == 0) continue;
    list[index].resize(header.page_counts[index]);
    PAGEPOOL_TRY(file.read_at(offset_bytes, std::as_writable_bytes(std::span(list[index]))));
    offset_bytes += list[index].size() * sizeof(PageKey);
  }
  if (header.checksum != compute_checksum(header, list)) {
    return make_error(ErrorCode::kCorruption, "'{}' does not match its checksum", path);
  }
  if (header.instance_id != instance_id) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' belongs to instance {}", path,
                      format_instance_id(header.instance_id));
  }
  return list;
}

}  // namespace pagepool
