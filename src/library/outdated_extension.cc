#include "library/outdated_extension.h"

#include <dlfcn.h>
#include <execinfo.h>

#include <array>
#include <span>

namespace pagepool::library {
namespace {

// Pagepool's extension contains its library and hides those functions. Anybody else's links them.
bool is_outdated_extension(const Dl_info& module) {
  void* const handle = ::dlopen(module.dli_fname, RTLD_LAZY | RTLD_NOLOAD);
  if (handle == nullptr) return false;
  const bool is_outdated = ::dlsym(handle, "sqlite3_extension_init") != nullptr &&
                           ::dlsym(handle, "pagepool_attach") == nullptr &&
                           ::dlsym(handle, "pagepool_sqlite_uses_lock_owners") == nullptr;
  ::dlclose(handle);
  return is_outdated;
}

}  // namespace

bool is_called_by_outdated_extension() {
  // This library, the implementation that exports a handle, and the loader that has called it.
  constexpr int kModuleCount = 3;
  std::array<void*, 32> addresses{};
  const int frame_count = ::backtrace(addresses.data(), addresses.size());
  const void* previous_base = nullptr;
  int module_count = 0;
  for (const void* address : std::span(addresses).first(frame_count)) {
    Dl_info module{};
    if (::dladdr(address, &module) == 0 || module.dli_fbase == previous_base) continue;
    previous_base = module.dli_fbase;
    if (is_outdated_extension(module)) return true;
    if (++module_count == kModuleCount) break;
  }
  return false;
}

}  // namespace pagepool::library
