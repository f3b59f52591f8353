#include "platform/memory_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>

#include "platform/address_range.h"
#include "platform/memcheck.h"

namespace pagepool {

Result<FileDescriptor> create_memory_file(const char* name) {
  FileDescriptor file(
      ::memfd_create(fmt::format("pagepool-{}", name).c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_valid() || ::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_SEAL) != 0) {
    return make_system_error(errno, "cannot create the memory file '{}'", name);
  }
  return file;
}

Status extend_memory_file(int descriptor, std::uint64_t size_bytes, bool preallocates) {
  const off_t old_end = ::lseek(descriptor, 0, SEEK_END);
  const auto new_end = static_cast<off_t>(size_bytes);
  if (old_end >= new_end) return {};
  if (TEMP_FAILURE_RETRY(preallocates ? ::fallocate(descriptor, 0, old_end, new_end - old_end)
                                      : ::ftruncate(descriptor, new_end)) == 0) {
    return {};
  }
  // The seal refuses the call if another process has extended the file further meanwhile.
  if (errno == EPERM && ::lseek(descriptor, 0, SEEK_END) >= new_end) return {};
  return make_system_error(errno == ENOSPC ? ENOMEM : errno,
                           "cannot extend a memory file to {} (limits: CommitLimit, ulimit -f)",
                           format_size(size_bytes));
}

Status map_memory_file(int descriptor, std::span<std::byte> range) {
  if (::mmap(range.data(), range.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, descriptor,
             0) == MAP_FAILED) {
    return make_system_error(errno, "cannot map {} of a memory file", format_size(range.size()));
  }
  // The leak check would take a SIGBUS for each word beyond the end of the file.
  exclude_from_memcheck(range);
  return exclude_from_copies(range);
}

}  // namespace pagepool
