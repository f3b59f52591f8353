#pragma once

#include <pagepool/pagepool.h>

#include <array>
#include <cstddef>
#include <cstdint>

// The interface between the loader, which has the exported functions, and an implementation, which
// may belong to any other release. Append to the table and the structs; change nothing in them.
// An array element keeps its size.

// These are forwarded like exported functions, but only lock_api.cc calls them. A table id is the
// SegmentIdentity of a LockTable.
extern "C" {
// Makes the server create its table if it has none.
int pagepool_get_lock_table(pagepool_handle* handle, uint64_t* table_id);
// Fails unless that is the server's table. Limits the handle to `lock_epoch`, and makes a
// LockCheck.
int pagepool_bind_lock_table(pagepool_handle* handle, uint64_t table_id, uint64_t lock_epoch,
                             int check);
// Returns 1 if a write or a volume operation of the handle may still be in flight. It never waits.
int pagepool_has_unfinished_writes(pagepool_handle* handle);
// Calls `run_step` while that returns 0, until the call times out or is interrupted.
int pagepool_repeat_step(pagepool_handle* handle, int (*run_step)(void*), void* context);
}

// The functions that the loader forwards: F(name, (parameters), (arguments)).
// clang-format off
#define PAGEPOOL_FORWARDED_FUNCTIONS(F) \
  F(set_restart_timeout, (, uint32_t timeout_ms), (, timeout_ms)) \
  F(set_call_timeout, (, uint32_t timeout_ms), (, timeout_ms)) \
  F(set_commit_mode, (, int mode), (, mode)) \
  F(flush_writes, (), ()) \
  F(get_info, (, pagepool_info* info), (, info)) \
  F(read_page, (, uint32_t volume_id, uint64_t page_number, void* buffer), \
    (, volume_id, page_number, buffer)) \
  F(write_page, (, uint32_t volume_id, uint64_t page_number, const void* buffer), \
    (, volume_id, page_number, buffer)) \
  F(pin_page, (, uint32_t volume_id, uint64_t page_number, const void** page), \
    (, volume_id, page_number, page)) \
  F(pin_page_with_version, \
    (, uint32_t volume_id, uint64_t page_number, const void** page, uint64_t* version), \
    (, volume_id, page_number, page, version)) \
  F(read_pages, (, pagepool_page* pages, size_t page_count), (, pages, page_count)) \
  F(write_pages, (, pagepool_page* pages, size_t page_count), (, pages, page_count)) \
  F(write_pages_if_unchanged, (, pagepool_page* pages, size_t page_count), (, pages, page_count)) \
  F(scan_pages, \
    (, uint32_t volume_id, uint64_t first_page_number, size_t page_count, void* buffer), \
    (, volume_id, first_page_number, page_count, buffer)) \
  F(prefetch_pages, (, uint32_t volume_id, uint64_t first_page_number, size_t page_count), \
    (, volume_id, first_page_number, page_count)) \
  F(wait_for_writes, (), ()) \
  F(wait_for_orphaned_writes, (), ()) \
  F(open_lock_descriptor, (, int* descriptor), (, descriptor)) \
  F(submit_request, (, int operation, pagepool_page* pages, size_t page_count, uint64_t tag), \
    (, operation, pages, page_count, tag)) \
  F(poll_completions, (, pagepool_completion* completions, size_t capacity, int64_t timeout_us), \
    (, completions, capacity, timeout_us)) \
  F(get_poll_descriptor, (, int* descriptor), (, descriptor)) \
  F(open_volume, (, const char* name, uint32_t* volume_id), (, name, volume_id)) \
  F(create_volume, (, const char* name, uint64_t page_count, uint32_t* volume_id), \
    (, name, page_count, volume_id)) \
  F(get_volume_size, (, uint32_t volume_id, uint64_t* page_count), (, volume_id, page_count)) \
  F(resize_volume, (, uint32_t volume_id, uint64_t page_count), (, volume_id, page_count)) \
  F(extend_volume, (, uint32_t volume_id, uint64_t page_count), (, volume_id, page_count)) \
  F(rename_volume, (, uint32_t volume_id, const char* new_name), (, volume_id, new_name)) \
  F(delete_volume, (, uint32_t volume_id), (, volume_id)) \
  F(delete_volume_by_name, (, const char* name), (, name)) \
  F(get_lock_epoch, (, uint64_t* lock_epoch), (, lock_epoch)) \
  F(set_lock_epoch, (, uint64_t lock_epoch), (, lock_epoch)) \
  F(get_progress, (, pagepool_progress* progress), (, progress)) \
  F(check_progress, (, const pagepool_progress* progress), (, progress)) \
  F(get_lock_table, (, uint64_t* table_id), (, table_id)) \
  F(bind_lock_table, (, uint64_t table_id, uint64_t lock_epoch, int check), \
    (, table_id, lock_epoch, check)) \
  F(has_unfinished_writes, (), ()) \
  F(repeat_step, (, int (*run_step)(void*), void* context), (, run_step, context)) \
  F(set_priority, (, int priority), (, priority))
// clang-format on

#define PAGEPOOL_EXPAND_LIST(...) __VA_ARGS__

namespace pagepool::library {

enum class LockCheck : std::uint8_t {
  kLive = 0,     // The server runs.
  kServing = 1,  // It serves in that lock epoch, and no request is undecided.
  kFence = 2     // The same, after pagepool_wait_for_writes().
};

// An unfinished asynchronous read, or a completion that the application has not taken.
struct TransferredRequest {
  std::int32_t operation;
  std::int32_t error_code;
  const char* error_text;  // Null for an unfinished read.
  pagepool_page* pages;
  std::uint64_t page_count;
  std::uint64_t tag;
  std::uint64_t is_lost_write;  // Later writes fail until this completion is taken.
};

// A System V segment that is attached for reading and writing, directly after the previous one.
struct TransferredChunk {
  std::int32_t segment_id;
  std::int32_t creator_pid;
  std::uint64_t size_bytes;
};

// All of a handle that moves to another implementation. Its pins stay behind.
struct TransferredHandle {
  std::uint64_t size_bytes = sizeof(TransferredHandle);  // Tells which fields the sender has.
  const char* socket_path;
  std::array<std::uint64_t, 2> root_directory_id;
  std::int64_t restart_timeout_ns;
  std::int64_t call_timeout_ns;
  const std::array<std::uint8_t, 16>* instance_id;  // Null if the handle has never attached.
  std::int64_t volume_directory_creation_time_ns;
  std::uint64_t start_epoch;
  std::uint64_t durable_lsn;
  std::int32_t commit_mode;
  std::int32_t has_lost_dependencies;
  const TransferredRequest* requests;
  std::uint32_t request_count;
  std::int32_t poll_descriptor;  // An epoll instance without sources, or -1.
  // Unless `chunk_count` is 0, reserved addresses that start with the chunks of the previous start.
  std::byte* pool_address;
  std::uint64_t pool_range_bytes;
  const TransferredChunk* chunks;
  std::uint64_t chunk_count;
  std::uint64_t lock_epoch;
  std::int32_t control_segment_id;  // These two identify the start with `start_epoch`.
  std::int32_t control_segment_creator_pid;
  // Unless 0, `has_lost_dependencies` holds only if that start has lost one of these versions.
  std::uint64_t oldest_dependency_lsn;
  std::uint64_t newest_dependency_lsn;
  std::int64_t call_deadline_ns;  // Of the call that the loader repeats, on the monotonic clock.
  std::uint64_t is_call_interrupted;
  std::uint64_t rollback_epoch;
  std::uint64_t lock_table_id;  // Release 0.5.0 sends neither this field nor a later one.
  std::uint64_t priority;
};

struct Implementation {
  std::uint64_t size_bytes;  // Tells which functions it has.
  decltype(&pagepool_get_last_error) get_last_error;
  // Returns how often the calling thread's last error has been set.
  std::uint64_t (*count_errors)();
  // Creates a handle that has not attached.
  int (*create_handle)(const char* socket_path, pagepool_handle** handle);
  // Attaches it. Unless `timeout_ms` is null, it waits for the server to start.
  int (*open_handle)(pagepool_handle* handle, const std::uint32_t* timeout_ms);
  // Call it after PAGEPOOL_UNSUPPORTED_VERSION. Moves the handle's state to a new handle of the
  // server's implementation. The old one remains for unpin_page and detach.
  int (*export_handle)(pagepool_handle* handle, const Implementation** implementation,
                       pagepool_handle** new_handle);
  // Takes `state->poll_descriptor` and the addresses only if it succeeds.
  int (*import_handle)(const TransferredHandle* state, pagepool_handle** handle);
  decltype(&pagepool_detach) detach;
  decltype(&pagepool_interrupt_call) interrupt_call;
  decltype(&pagepool_unpin_page) unpin_page;
// NOLINTNEXTLINE(bugprone-macro-parentheses): `name` is a declarator.
#define PAGEPOOL_DECLARE_POINTER(name, parameters, arguments) decltype(&pagepool_##name) name;
  PAGEPOOL_FORWARDED_FUNCTIONS(PAGEPOOL_DECLARE_POINTER)
};

// This build's implementation, and its functions.
extern const Implementation kBuiltInImplementation;

namespace api {
decltype(pagepool_get_last_error) get_last_error;
std::uint64_t count_errors();
int create_handle(const char* socket_path, pagepool_handle** handle);
int open_handle(pagepool_handle* handle, const std::uint32_t* timeout_ms);
int export_handle(pagepool_handle* handle, const Implementation** implementation,
                  pagepool_handle** new_handle);
int import_handle(const TransferredHandle* state, pagepool_handle** handle);
decltype(pagepool_detach) detach;
decltype(pagepool_interrupt_call) interrupt_call;
decltype(pagepool_unpin_page) unpin_page;
// NOLINTNEXTLINE(bugprone-macro-parentheses): `name` is a declarator.
#define PAGEPOOL_DECLARE_FUNCTION(name, parameters, arguments) decltype(pagepool_##name) name;
PAGEPOOL_FORWARDED_FUNCTIONS(PAGEPOOL_DECLARE_FUNCTION)
}  // namespace api

}  // namespace pagepool::library

// Exported for the libraries of other releases.
extern "C" [[gnu::visibility("default")]] const pagepool::library::Implementation*
pagepool_get_implementation();
