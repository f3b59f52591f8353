/* libpagepool: direct access to the pool of a pagepool server on the same host.
 *
 * A function that returns int returns 0 or a negative pagepool_error, unless it says otherwise.
 * Every page buffer has the size that pagepool_get_info() reports, and any alignment.
 * docs/library.md is the reference. */
#ifndef PAGEPOOL_PAGEPOOL_H
#define PAGEPOOL_PAGEPOOL_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define PAGEPOOL_DEFAULT_RESTART_TIMEOUT_MS 30000
#define PAGEPOOL_MAX_BATCH_PAGE_COUNT 1024
#define PAGEPOOL_MAX_PIN_COUNT 256              /* Per handle. */
#define PAGEPOOL_MAX_PENDING_REQUEST_COUNT 4096 /* Per handle. */
#define PAGEPOOL_MAX_VOLUME_NAME_LENGTH 127
#define PAGEPOOL_LOCK_COUNT 24 /* Per volume. */
#define PAGEPOOL_ANY_LOCK_EPOCH 0
#define PAGEPOOL_STANDALONE_LOCK_EPOCH 1 /* Of a server that has never followed another. */

enum pagepool_error {
  PAGEPOOL_OK = 0,
  PAGEPOOL_INVALID_ARGUMENT = -1,
  PAGEPOOL_NOT_FOUND = -2, /* The volume does not exist. */
  PAGEPOOL_ALREADY_EXISTS = -3,
  PAGEPOOL_OUT_OF_RANGE = -4, /* The page is past the end of its volume. */
  PAGEPOOL_CONFLICT = -5,     /* A conditional write found another version and wrote nothing. */
  PAGEPOOL_CORRUPTION = -6,
  PAGEPOOL_IO_ERROR = -7,
  PAGEPOOL_OUTCOME_UNKNOWN = -8, /* The write took effect either completely or not at all. */
  PAGEPOOL_RESOURCE_EXHAUSTED = -9,
  PAGEPOOL_BUSY = -10,
  PAGEPOOL_TIMEOUT = -11,
  PAGEPOOL_PERMISSION_DENIED = -12,
  PAGEPOOL_UNAVAILABLE = -13, /* The server is not running. The call had no effect. */
  PAGEPOOL_UNSUPPORTED_VERSION = -14,
  PAGEPOOL_PROTOCOL_ERROR = -15,
  PAGEPOOL_INTERRUPTED = -16
};

enum pagepool_commit_mode { PAGEPOOL_COMMIT_DURABLE = 0, PAGEPOOL_COMMIT_DEFERRED = 1 };

enum pagepool_priority { PAGEPOOL_PRIORITY_NORMAL = 0, PAGEPOOL_PRIORITY_BACKGROUND = 1 };

enum pagepool_lock_mode { PAGEPOOL_LOCK_SHARED = 0, PAGEPOOL_LOCK_EXCLUSIVE = 1 };

/* One thread at a time uses a handle. After fork(), the child's first call on an inherited handle
 * registers the child; it inherits neither pins nor pending requests. */
typedef struct pagepool_handle pagepool_handle;

/* Holds locks of one volume for its process, whichever handle or thread has taken them. One thread
 * at a time uses it. A child of fork() inherits it without the locks, and the child's first call
 * that also has a handle registers it. */
typedef struct pagepool_lock_owner pagepool_lock_owner;

typedef struct pagepool_info {
  uint32_t page_size_bytes;
  uint64_t generation; /* The committed generation and its size. */
  uint64_t pool_bytes;
  uint64_t start_epoch; /* Increases at each start of the server. */
} pagepool_info;

/* A point in the history of a data directory. All zeros precede every other point. */
typedef struct pagepool_progress {
  uint64_t opaque[6];
} pagepool_progress;

/* One page of a batch. */
typedef struct pagepool_page {
  uint32_t volume_id;
  uint64_t page_number;
  void* buffer; /* Filled by a read. A write does not change it. */
  /* Set by each successful read and write; 0 for a page that was never written. A conditional
   * write takes the expected version from here. */
  uint64_t version;
} pagepool_page;

typedef enum pagepool_operation {
  PAGEPOOL_READ = 0,               /* As pagepool_read_pages(). */
  PAGEPOOL_WRITE = 1,              /* As pagepool_write_pages(). */
  PAGEPOOL_WRITE_IF_UNCHANGED = 2, /* As pagepool_write_pages_if_unchanged(). */
  PAGEPOOL_SCAN = 3                /* A read that does not displace the working set. */
} pagepool_operation;

typedef struct pagepool_completion {
  uint64_t tag; /* As passed to pagepool_submit_request(). */
  int error_code;
} pagepool_completion;

#pragma GCC visibility push(default)

/* Handles */

/* Fails at once with PAGEPOOL_UNAVAILABLE if no server listens on `socket_path`. */
int pagepool_attach(const char* socket_path, pagepool_handle** handle);

/* Waits up to `timeout_ms` for the server to start, and makes that the handle's restart timeout. */
int pagepool_attach_with_timeout(const char* socket_path, uint32_t timeout_ms,
                                 pagepool_handle** handle);

/* Releases the handle and its pins. Submitted writes still take effect. Accepts NULL. */
void pagepool_detach(pagepool_handle* handle);

/* Sets how long a call waits for a stopped server to start again. */
int pagepool_set_restart_timeout(pagepool_handle* handle, uint32_t timeout_ms);

/* Limits how long each later call waits; 0, the default, sets no limit. The call then fails with
 * PAGEPOOL_TIMEOUT and has no effect, or with PAGEPOOL_OUTCOME_UNKNOWN if it has submitted a write
 * or a volume operation. Asynchronous requests continue. */
int pagepool_set_call_timeout(pagepool_handle* handle, uint32_t timeout_ms);

/* Ends the wait of the handle's current call in the same way, with PAGEPOOL_INTERRUPTED. It does
 * not affect later calls. It is async-signal-safe, and any thread may call it. */
int pagepool_interrupt_call(pagepool_handle* handle);

int pagepool_get_info(pagepool_handle* handle, pagepool_info* info);

/* For state that moves between handles, such as volume ids. The first returns how far the handle
 * has seen the server get, and never waits. The second fails with PAGEPOOL_PROTOCOL_ERROR if the
 * data directory has been rolled back to before `progress`; the handle stays usable. */
int pagepool_get_progress(pagepool_handle* handle, pagepool_progress* progress);
int pagepool_check_progress(pagepool_handle* handle, const pagepool_progress* progress);

/* Errors */

/* Returns a static description of `error_code`. */
const char* pagepool_strerror(int error_code);

/* Describes the calling thread's last failure, with its values. Valid until its next failure. */
const char* pagepool_get_last_error(void);

/* Pages */

int pagepool_read_page(pagepool_handle* handle, uint32_t volume_id, uint64_t page_number,
                       void* buffer);

/* Returns once the page is durable, unless the commit mode is PAGEPOOL_COMMIT_DEFERRED. */
int pagepool_write_page(pagepool_handle* handle, uint32_t volume_id, uint64_t page_number,
                        const void* buffer);

/* Sets `*page` to the page's bytes in the pool, which do not change until they are unpinned.
 * That holds through resizes: a shrink leaves the 2 MiB around a pinned page allocated. */
int pagepool_pin_page(pagepool_handle* handle, uint32_t volume_id, uint64_t page_number,
                      const void** page);
int pagepool_pin_page_with_version(pagepool_handle* handle, uint32_t volume_id,
                                   uint64_t page_number, const void** page, uint64_t* version);
int pagepool_unpin_page(pagepool_handle* handle, const void* page);

/* Reads the misses in parallel. Each page is linearizable; the batch is not a snapshot. */
int pagepool_read_pages(pagepool_handle* handle, pagepool_page* pages, size_t page_count);

/* Writes all of the pages or none, also across a crash. */
int pagepool_write_pages(pagepool_handle* handle, pagepool_page* pages, size_t page_count);

/* As pagepool_write_pages(), but only if each page still has its `version`. */
int pagepool_write_pages_if_unchanged(pagepool_handle* handle, pagepool_page* pages,
                                      size_t page_count);

/* Copies any number of consecutive pages to `buffer` without displacing the working set. */
int pagepool_scan_pages(pagepool_handle* handle, uint32_t volume_id, uint64_t first_page_number,
                        size_t page_count, void* buffer);

/* Starts reading the pages that are not cached, as far as the handle has free read buffers. */
int pagepool_prefetch_pages(pagepool_handle* handle, uint32_t volume_id, uint64_t first_page_number,
                            size_t page_count);

/* With PAGEPOOL_PRIORITY_BACKGROUND, the handle's misses and writes give way to all others while
 * the disk is saturated. */
int pagepool_set_priority(pagepool_handle* handle, int priority);

/* Deferred commit */

/* With PAGEPOOL_COMMIT_DEFERRED, a write returns once it is ordered and visible, and a read can
 * return a page that is not yet durable. A crash keeps a prefix of the order. A change of the mode
 * first calls pagepool_flush_writes(). */
int pagepool_set_commit_mode(pagepool_handle* handle, int mode);

/* Returns 0 once everything that the handle has written or read is durable. If some of that may be
 * lost, it returns PAGEPOOL_OUTCOME_UNKNOWN, once. Until then writes fail and have no effect. */
int pagepool_flush_writes(pagepool_handle* handle);

/* Locks. Each volume has PAGEPOOL_LOCK_COUNT advisory ones; bit i of a `lock_mask` is lock i. They
 * last through restarts and crashes of the server, until they are released, their owner is closed,
 * or its process ends or calls exec. */

/* The owner belongs to the current lock epoch, and may outlive `handle`. */
int pagepool_open_lock_owner(pagepool_handle* handle, uint32_t volume_id,
                             pagepool_lock_owner** owner);

/* Releases the owner, its locks and its memory. It never waits, and accepts NULL. */
void pagepool_close_lock_owner(pagepool_lock_owner* owner);

/* Takes all of the locks in a pagepool_lock_mode, or changes nothing. A lock that the owner has in
 * the other mode changes its mode. Fails with PAGEPOOL_BUSY if another owner's lock prevents that
 * for `timeout_ms`.
 *
 * It returns only after the writes and volume operations of earlier holders are decided, or fails
 * as pagepool_wait_for_writes() does. It also calls pagepool_bind_lock_owner(). With a NULL
 * `handle` it does neither, and needs no server. */
int pagepool_acquire_locks(pagepool_handle* handle, pagepool_lock_owner* owner, uint32_t lock_mask,
                           int mode, uint32_t timeout_ms);

/* Releases those of the locks that the owner has, and never waits. The next holder waits for the
 * unfinished writes of `handle`, which may be NULL if there are none. */
int pagepool_release_locks(pagepool_handle* handle, pagepool_lock_owner* owner, uint32_t lock_mask);

/* Returns 1 if another owner's lock would prevent that acquisition, 0, or a negative error code. */
int pagepool_test_locks(pagepool_lock_owner* owner, uint32_t lock_mask, int mode);

/* Makes the handle's calls about pages or volumes fail with PAGEPOOL_PROTOCOL_ERROR, and have no
 * effect, once the owner's locks are void, as after a failover. It lowers the handle's lock epoch
 * to the owner's. Call it for a handle that writes under locks which it has not acquired. */
int pagepool_bind_lock_owner(pagepool_handle* handle, pagepool_lock_owner* owner);

/* Maps memory that all owners of the volume share, with the same size. It starts as zeros, lasts
 * through restarts like a lock, and ends once no live owner has it mapped. A child of fork()
 * inherits the mapping, which does not count. Fails with PAGEPOOL_BUSY while another owner maps it;
 * try again. */
int pagepool_map_owner_memory(pagepool_lock_owner* owner, uint64_t size_bytes, void** address);
void pagepool_unmap_owner_memory(pagepool_lock_owner* owner);

/* Write fences, for other kinds of locks */

/* Waits for every write and volume operation that any process, dead or alive, submitted before this
 * call. Both take effect even if their process is killed, so call this after taking over the lock
 * of a dead process, as on EOWNERDEAD. Both fences fail with PAGEPOOL_IO_ERROR while a failing log
 * leaves the outcome of any request undecided. */
int pagepool_wait_for_writes(pagepool_handle* handle);

/* For file locks, which do not report a holder's death: call this after each acquisition. It waits
 * for the writes and volume operations of every process, thread and handle that has ended. If none
 * has ended recently, it makes no system call. */
int pagepool_wait_for_orphaned_writes(pagepool_handle* handle);

/* Returns a new read-only, close-on-exec descriptor for F_OFD_SETLK, which the caller closes. It
 * refers to the same inode in every process of the instance, also across server restarts. Only
 * applications lock it. */
int pagepool_open_lock_descriptor(pagepool_handle* handle, int* descriptor);

/* Locks and caches are local to a host, so they are void once another member of a group has been
 * the primary. The lock epoch rises then. A restart of the primary keeps it, also one that founds
 * or leaves a group. This is a call about pages: it waits until the member serves. */
int pagepool_get_lock_epoch(pagepool_handle* handle, uint64_t* lock_epoch);

/* Makes later calls about pages or volumes fail with PAGEPOOL_PROTOCOL_ERROR, and have no effect,
 * once the server's exceeds `lock_epoch`. The default is PAGEPOOL_ANY_LOCK_EPOCH. */
int pagepool_set_lock_epoch(pagepool_handle* handle, uint64_t lock_epoch);

/* Asynchronous requests */

/* Starts a pagepool_operation without waiting for its result. `pages` and its buffers must stay
 * valid until the completion has been returned. After an error there is no completion.
 *
 * A write is passed to the server before this returns, so it waits while the handle has 128 writes
 * or 1,024 pages in progress. The writes of one handle take effect in submission order; a read is
 * ordered only after the writes that have completed. A write fails with PAGEPOOL_BUSY after the
 * completion of a lost write has been returned, until those of all lost writes have been. */
int pagepool_submit_request(pagepool_handle* handle, int operation, pagepool_page* pages,
                            size_t page_count, uint64_t tag);

/* Advances the pending requests, and returns the number of completions stored (at most
 * `capacity`) or a negative error code. Waits up to `timeout_us` for the first one, without limit
 * if that is negative. Returns 0 at once if no request is pending. */
int pagepool_poll_completions(pagepool_handle* handle, pagepool_completion* completions,
                              size_t capacity, int64_t timeout_us);

/* Returns a descriptor for poll() or epoll that is readable whenever pagepool_poll_completions()
 * has work to do. The handle owns it. It survives a server restart, but not fork(). */
int pagepool_get_poll_descriptor(pagepool_handle* handle, int* descriptor);

/* Volumes. An id stays valid across restarts and renames, and is never reused. After a restore,
 * a salvage or a forced promotion, the handles that can know a lost volume fail with
 * PAGEPOOL_PROTOCOL_ERROR, and new volumes skip the lost ids; docs/library.md has the limit. */

int pagepool_open_volume(pagepool_handle* handle, const char* name, uint32_t* volume_id);
int pagepool_create_volume(pagepool_handle* handle, const char* name, uint64_t page_count,
                           uint32_t* volume_id);
int pagepool_get_volume_size(pagepool_handle* handle, uint32_t volume_id, uint64_t* page_count);
int pagepool_resize_volume(pagepool_handle* handle, uint32_t volume_id, uint64_t page_count);
/* As pagepool_resize_volume(), but a volume that has more pages keeps them. */
int pagepool_extend_volume(pagepool_handle* handle, uint32_t volume_id, uint64_t page_count);
int pagepool_rename_volume(pagepool_handle* handle, uint32_t volume_id, const char* new_name);
int pagepool_delete_volume(pagepool_handle* handle, uint32_t volume_id);
/* Deletes the volume that has `name` after all earlier volume operations, which may rename it. */
int pagepool_delete_volume_by_name(pagepool_handle* handle, const char* name);

#pragma GCC visibility pop

#ifdef __cplusplus
}
#endif

#endif /* PAGEPOOL_PAGEPOOL_H */
