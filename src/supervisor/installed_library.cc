#include "supervisor/installed_library.h"

#include <fcntl.h>

#include <filesystem>

namespace pagepool {

FileDescriptor open_installed_library() {
  std::error_code error;
  const std::filesystem::path directory =
      std::filesystem::read_symlink("/proc/self/exe", error).parent_path();
  for (const char* relative_directory : {".", PAGEPOOL_RELATIVE_LIBRARY_DIRECTORY}) {
    const std::filesystem::path path = directory / relative_directory / PAGEPOOL_LIBRARY_NAME;
    FileDescriptor file(error ? -1 : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (file.is_valid()) return file;
  }
  return {};
}

}  // namespace pagepool
