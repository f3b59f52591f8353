// Linked into a copy of the SQLite extension. While PAGEPOOL_TEST_NO_LOCK_EPOCHS is set, its
// library behaves as with a server of release 0.4.0: it lacks both functions, and handles forget
// their epoch.

#include <pagepool/pagepool.h>

#include <cstdlib>

// The linker's --wrap defines these symbol names.
int get_real_lock_epoch(pagepool_handle*, uint64_t*) asm("__real_pagepool_get_lock_epoch");
int set_real_lock_epoch(pagepool_handle*, uint64_t) asm("__real_pagepool_set_lock_epoch");
int get_optional_lock_epoch(pagepool_handle*, uint64_t*) asm("__wrap_pagepool_get_lock_epoch");
int set_optional_lock_epoch(pagepool_handle*, uint64_t) asm("__wrap_pagepool_set_lock_epoch");
int get_real_info(pagepool_handle*, pagepool_info*) asm("__real_pagepool_get_info");
int get_info_and_forget_epoch(pagepool_handle*, pagepool_info*) asm("__wrap_pagepool_get_info");

namespace {

bool has_lock_epochs() { return std::getenv("PAGEPOOL_TEST_NO_LOCK_EPOCHS") == nullptr; }

}  // namespace

int get_optional_lock_epoch(pagepool_handle* handle, uint64_t* lock_epoch) {
  return has_lock_epochs() ? get_real_lock_epoch(handle, lock_epoch) : PAGEPOOL_UNSUPPORTED_VERSION;
}

int set_optional_lock_epoch(pagepool_handle* handle, uint64_t lock_epoch) {
  return has_lock_epochs() ? set_real_lock_epoch(handle, lock_epoch) : PAGEPOOL_UNSUPPORTED_VERSION;
}

// Each lock of the extension makes this call.
int get_info_and_forget_epoch(pagepool_handle* handle, pagepool_info* info) {
  if (!has_lock_epochs()) set_real_lock_epoch(handle, PAGEPOOL_ANY_LOCK_EPOCH);
  return get_real_info(handle, info);
}
