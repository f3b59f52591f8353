#include "accounts.h"

#include <err.h>
#include <errno.h>
#include <pagepool/pagepool.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>

#include "protocol.h"

#define LOCK_COUNT 64 /* Account n uses lock n % LOCK_COUNT. */

/* The start of a page. A page that was never written reads as zeros, which is a new account. */
struct account {
  int64_t balance_change;
  uint64_t debit_count;
};

static pagepool_handle* handle;
static uint32_t volume_id;
static pthread_mutex_t* locks;
static struct account* source_page;
static struct account* target_page;

static void create_locks(void) {
  locks = mmap(NULL, LOCK_COUNT * sizeof(*locks), PROT_READ | PROT_WRITE,
               MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (locks == MAP_FAILED) err(1, "cannot map the locks");
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  for (int index = 0; index < LOCK_COUNT; ++index) pthread_mutex_init(&locks[index], &attributes);
  pthread_mutexattr_destroy(&attributes);
}

static void acquire_lock(uint32_t index) {
  if (pthread_mutex_lock(&locks[index]) != EOWNERDEAD) return;
  /* The dead backend may have submitted a transfer that has not taken effect yet. If this backend
   * exits too, the next one gets EOWNERDEAD again. */
  if (pagepool_wait_for_writes(handle) < 0) errx(1, "%s", pagepool_get_last_error());
  pthread_mutex_consistent(&locks[index]);
}

int open_accounts(const char* pool_socket_path) {
  pagepool_info info;
  int result = pagepool_attach(pool_socket_path, &handle);
  if (result == 0) result = pagepool_set_commit_mode(handle, PAGEPOOL_COMMIT_DEFERRED);
  if (result == 0) result = pagepool_get_info(handle, &info);
  if (result != 0) return result;
  source_page = malloc(info.page_size_bytes);
  target_page = malloc(info.page_size_bytes);
  if (source_page == NULL || target_page == NULL) err(1, "cannot allocate the page buffers");
  create_locks();
  result = pagepool_create_volume(handle, "bank", ACCOUNT_COUNT, &volume_id);
  if (result == PAGEPOOL_ALREADY_EXISTS) result = pagepool_open_volume(handle, "bank", &volume_id);
  return result;
}

static int update_accounts(uint32_t source, uint32_t target, int64_t amount, bool* has_funds) {
  pagepool_page pages[] = {{.volume_id = volume_id, .page_number = source, .buffer = source_page},
                           {.volume_id = volume_id, .page_number = target, .buffer = target_page}};
  int result = pagepool_read_pages(handle, pages, 2);
  if (result != 0) return result;
  *has_funds = INITIAL_BALANCE + source_page->balance_change >= amount;
  if (!*has_funds) return 0;
  source_page->balance_change -= amount;
  source_page->debit_count += 1;
  target_page->balance_change += amount;
  return pagepool_write_pages(handle, pages, 2);
}

/* Call it without locks, before any reply that depends on a page. */
static int commit_transaction(int result) {
  const int flush_result = pagepool_flush_writes(handle);
  return flush_result != 0 ? flush_result : result;
}

int transfer_amount(uint32_t source, uint32_t target, int64_t amount, bool* has_funds) {
  const uint32_t source_index = source % LOCK_COUNT;
  const uint32_t target_index = target % LOCK_COUNT;
  const uint32_t low_index = source_index < target_index ? source_index : target_index;
  const uint32_t high_index = source_index + target_index - low_index;
  acquire_lock(low_index);
  if (high_index != low_index) acquire_lock(high_index);
  const int result = update_accounts(source, target, amount, has_funds);
  if (high_index != low_index) pthread_mutex_unlock(&locks[high_index]);
  pthread_mutex_unlock(&locks[low_index]);
  return commit_transaction(result);
}

static int sum_accounts(int64_t* total_balance, uint64_t* transfer_count) {
  *total_balance = 0;
  *transfer_count = 0;
  for (uint32_t number = 0; number < ACCOUNT_COUNT; ++number) {
    const void* page;
    const int result = pagepool_pin_page(handle, volume_id, number, &page);
    if (result != 0) return result;
    const struct account* account = page;
    *total_balance += INITIAL_BALANCE + account->balance_change;
    *transfer_count += account->debit_count;
    pagepool_unpin_page(handle, page);
  }
  return 0;
}

static int try_compute_totals(int64_t* total_balance, uint64_t* transfer_count) {
  for (uint32_t index = 0; index < LOCK_COUNT; ++index) acquire_lock(index);
  const int result = sum_accounts(total_balance, transfer_count);
  for (uint32_t index = 0; index < LOCK_COUNT; ++index) pthread_mutex_unlock(&locks[index]);
  return commit_transaction(result);
}

int compute_totals(int64_t* total_balance, uint64_t* transfer_count) {
  int result;
  do {
    result = try_compute_totals(total_balance, transfer_count);
  } while (result == PAGEPOOL_OUTCOME_UNKNOWN);
  return result;
}
