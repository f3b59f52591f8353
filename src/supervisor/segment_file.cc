#include "supervisor/segment_file.h"

#include <algorithm>

#include "base/text.h"
#include "platform/file.h"
#include "storage/reserve_file.h"

namespace pagepool {
namespace {

constexpr std::size_t kSegmentIdDigitCount = 10;
constexpr std::uint64_t kMaxSegmentFileBytes = 4 * kKiB;

}  // namespace

Result<std::vector<int>> read_segment_file(const DataPaths& paths) {
  PAGEPOOL_ASSIGN(const File file, File::open_path(paths.get_segment_path(), O_RDONLY));
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, file.get_size());
  std::string text(std::min(size_bytes, kMaxSegmentFileBytes), ' ');
  PAGEPOOL_TRY(file.read_at(0, std::as_writable_bytes(std::span(text))));
  std::vector<int> segment_ids;
  for (std::size_t offset = 0; offset < text.size(); offset += kSegmentIdDigitCount + 1) {
    PAGEPOOL_ASSIGN(const std::uint64_t id,
                    parse_unsigned(text.substr(offset, kSegmentIdDigitCount)));
    if (std::ranges::count(segment_ids, static_cast<int>(id)) == 0)
      segment_ids.push_back(static_cast<int>(id));
  }
  return segment_ids;
}

Status write_segment_file(const DataPaths& paths, std::span<const int> segment_ids) {
  std::string text;
  for (const int id : segment_ids) text += fmt::format("{:0{}}\n", id, kSegmentIdDigitCount);
  return run_with_reserve(paths, [&]() -> Status {
    // Overwriting one block needs no new disk space, except on btrfs.
    PAGEPOOL_ASSIGN(const File file, File::open_path(paths.get_segment_path(), O_WRONLY | O_CREAT));
    PAGEPOOL_TRY(file.write_at(0, std::as_bytes(std::span(text))));
    return file.set_size(text.size());
  });
}

}  // namespace pagepool
