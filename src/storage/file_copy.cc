#include "storage/file_copy.h"

#include <algorithm>
#include <vector>

#include "platform/file_attributes.h"
#include "platform/file_extents.h"
#include "storage/durable_file.h"

namespace pagepool {
namespace {

Status write_contents(const std::string& path, std::uint64_t size_bytes, unsigned permissions,
                      const ContentReader& read_contents) {
  PAGEPOOL_TRY(remove_file(path));
  PAGEPOOL_ASSIGN(const File target,
                  File::open_path(path, O_WRONLY | O_CREAT | O_EXCL, permissions));
  disable_copy_on_write(target);
  PAGEPOOL_ASSIGN(const FileAttributes directory, get_file_attributes(get_parent_directory(path)));
  PAGEPOOL_TRY(copy_file_owner(directory, target));
  PAGEPOOL_TRY(target.allocate_range(0, size_bytes));
  std::vector<std::byte> buffer(kMiB);
  for (std::uint64_t offset = 0; offset < size_bytes; offset += kMiB) {
    const auto bytes = std::span(buffer).first(std::min(kMiB, size_bytes - offset));
    PAGEPOOL_TRY(read_contents(offset, bytes));
    PAGEPOOL_TRY(target.write_at(offset, bytes));
  }
  return target.sync_data();
}

}  // namespace

Status install_file(const std::string& path, std::uint64_t size_bytes, unsigned permissions,
                    const ContentReader& read_contents) {
  // Not get_staging_path(): a start gives meaning to a staged manifest or log.
  const std::string partial_path = path + ".partial";
  Status status = write_contents(partial_path, size_bytes, permissions, read_contents);
  if (status) status = rename_file(partial_path, path);
  if (status) return sync_directory(get_parent_directory(path));
  std::ignore = remove_file(partial_path);
  return status;
}

Status install_file_copy(const File& source, const std::string& path, unsigned permissions) {
  PAGEPOOL_ASSIGN(const std::uint64_t size_bytes, source.get_size());
  return install_file(path, size_bytes, permissions, std::bind_front(&File::read_at, &source));
}

}  // namespace pagepool
