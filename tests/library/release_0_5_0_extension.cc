// Passes a handle to the library as the SQLite extension of release 0.5.0 does at an upgrade.

#include <cstddef>

#include "library/implementation.h"

// Returns the result of the handle's first call. The handle lacks the last `omitted_bytes` of what
// release 0.5.0 sends, or has more if that is negative.
extern "C" [[gnu::visibility("default")]] int sqlite3_extension_init(
    const pagepool::library::Implementation* implementation, const char* socket_path,
    int omitted_bytes) {
  using pagepool::library::TransferredHandle;
  TransferredHandle state{.socket_path = socket_path, .poll_descriptor = -1};
  state.size_bytes = offsetof(TransferredHandle, lock_table_id) - omitted_bytes;
  state.call_deadline_ns = INT64_MAX;
  pagepool_handle* handle = nullptr;
  int result = implementation->import_handle(&state, &handle);
  pagepool_info info{};
  if (result == PAGEPOOL_OK) result = implementation->get_info(handle, &info);
  implementation->detach(handle);
  return result;
}
