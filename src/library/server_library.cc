#include "library/server_library.h"

#include <dlfcn.h>
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <mutex>

#include "base/units.h"

namespace pagepool::library {
namespace {

constexpr const char* kEntryPointName = "pagepool_get_implementation";

// A fork() holds `load_mutex` while its other handlers wait, possibly for a mutex of the loading
// thread.
constexpr Duration kForkTimeout = std::chrono::seconds(1);

constinit std::timed_mutex load_mutex;

// Such a server could control this process with ptrace(2) too.
bool is_server_trusted(int socket) {
  ucred peer{};
  socklen_t size_bytes = sizeof(peer);
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size_bytes) == 0 &&
         (peer.uid == 0 ||
          (peer.uid == ::geteuid() && peer.uid == ::getuid() && ::getauxval(AT_SECURE) == 0));
}

// A user's own FUSE mount, which can show any owner, is nosuid. The dynamic symbols are at the
// start of the file; without that check, any library of root's would run its constructors.
bool is_installed_by_root(int descriptor, const struct stat& status) {
  struct statvfs mount {};
  if (!S_ISREG(status.st_mode) || status.st_uid != 0 ||
      (status.st_mode & (S_IWGRP | S_IWOTH)) != 0 || ::fstatvfs(descriptor, &mount) != 0 ||
      (mount.f_flag & ST_NOSUID) != 0) {
    return false;
  }
  std::string prefix(64 * kKiB, '\0');
  return ::pread(descriptor, prefix.data(), prefix.size(), 0) > 0 &&
         prefix.find(kEntryPointName) != std::string::npos;
}

// dlopen() returns a loaded library that has the same name, and descriptor numbers recur. So
// redundant separators spell the file's identity. A debugger could not resolve the link.
Result<std::string> make_unique_path(int descriptor, const struct stat& status) {
  std::error_code error;
  std::string path = std::filesystem::canonical("/proc/thread-self/fd", error);
  if (error) return make_system_error(error.value(), "cannot resolve /proc/thread-self/fd");
  for (const char bit : fmt::format("{:064b}{:b}", status.st_dev, status.st_ino))
    path += bit == '1' ? "/." : "//";
  return fmt::format("{}/{}", path, descriptor);
}

}  // namespace

int register_fork_handlers() {
  const auto unlock_mutex = [] { load_mutex.unlock(); };
  return ::pthread_atfork([] { load_mutex.lock(); }, unlock_mutex, unlock_mutex);
}

Result<const Implementation*> load_server_library(int socket, int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) return make_system_error(errno, "fstat");
  if (!is_server_trusted(socket) && !is_installed_by_root(descriptor, status)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the server runs as another user, so it must be a libpagepool that only root "
                      "can write, on a file system without nosuid");
  }
  PAGEPOOL_ASSIGN(const std::string path, make_unique_path(descriptor, status));
  const std::unique_lock lock(load_mutex, kForkTimeout);
  void* library = ::dlopen(path.c_str(), RTLD_NOW | RTLD_LOCAL);
  void* entry_point = library != nullptr ? ::dlsym(library, kEntryPointName) : nullptr;
  if (entry_point == nullptr) {
    std::string_view reason = ::dlerror();
    if (reason.starts_with(path + ": ")) reason.remove_prefix(path.size() + 2);
    return make_error(ErrorCode::kUnsupportedVersion, "{}", reason);
  }
  const Implementation* implementation =
      reinterpret_cast<decltype(&pagepool_get_implementation)>(entry_point)();
  if (implementation == &kBuiltInImplementation)
    return make_error(ErrorCode::kUnsupportedVersion, "it was not built with the server");
  return implementation;
}

}  // namespace pagepool::library
