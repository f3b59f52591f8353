/* Usage: release_0_1_0_driver SOCKET_PATH
 *
 * Calls every function that the header of release 0.1.0 declares, prints "ready", and repeats that
 * for each line of its standard input. pagepool.h beside this file is that header, unchanged. */

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "pagepool.h"

#define REQUIRE(condition) require_true(condition, #condition)

enum { kPageSizeBytes = 8192 };

static char written_page[kPageSizeBytes];
static char read_page[kPageSizeBytes];

static void require_true(int condition, const char* text) {
  if (condition) return;
  fprintf(stderr, "%s is false: %s\n", text, pagepool_get_last_error());
  exit(1);
}

static void check_read_page(int result) {
  REQUIRE(result == PAGEPOOL_OK && memcmp(read_page, written_page, kPageSizeBytes) == 0);
  read_page[0] = 0;
}

static void call_page_functions(pagepool_handle* handle, uint32_t volume_id) {
  REQUIRE(pagepool_write_page(handle, volume_id, 0, written_page) == 0);
  check_read_page(pagepool_read_page(handle, volume_id, 0, read_page));
  REQUIRE(pagepool_prefetch_pages(handle, volume_id, 0, 2) == 0);
  check_read_page(pagepool_scan_pages(handle, volume_id, 0, 1, read_page));

  pagepool_page pages[] = {{volume_id, 1, written_page, 0}, {volume_id, 2, written_page, 0}};
  REQUIRE(pagepool_write_pages(handle, pages, 2) == 0 && pages[1].version > pages[0].version);
  REQUIRE(pagepool_write_pages_if_unchanged(handle, pages, 2) == 0);
  --pages[0].version;
  REQUIRE(pagepool_write_pages_if_unchanged(handle, pages, 2) == PAGEPOOL_CONFLICT);
  pagepool_page page = {volume_id, 2, read_page, 0};
  check_read_page(pagepool_read_pages(handle, &page, 1));
  REQUIRE(page.version == pages[1].version);

  const void* pin = NULL;
  REQUIRE(pagepool_pin_page(handle, volume_id, 1, &pin) == 0);
  REQUIRE(memcmp(pin, written_page, kPageSizeBytes) == 0 && pagepool_unpin_page(handle, pin) == 0);

  int descriptor = -1;
  pagepool_completion completions[2];
  REQUIRE(pagepool_get_poll_descriptor(handle, &descriptor) == 0 && descriptor >= 0);
  REQUIRE(pagepool_submit_request(handle, PAGEPOOL_READ, &page, 1, 7) == 0);
  REQUIRE(pagepool_poll_completions(handle, completions, 2, -1) == 1 && completions[0].tag == 7);
  check_read_page(completions[0].error_code);
  REQUIRE(pagepool_wait_for_writes(handle) == 0 && pagepool_wait_for_orphaned_writes(handle) == 0);
  REQUIRE(pagepool_open_lock_descriptor(handle, &descriptor) == 0 && close(descriptor) == 0);
}

static void call_functions(pagepool_handle* handle) {
  pagepool_info infos[2] = {{0}}; /* The second shows a write beyond the first. */
  REQUIRE(pagepool_get_info(handle, infos) == 0 && infos[1].page_size_bytes == 0);
  REQUIRE(infos[0].page_size_bytes == kPageSizeBytes && infos[0].pool_bytes == 128 << 20);
  memset(written_page, (int)infos[0].start_epoch, kPageSizeBytes);

  uint32_t volume_id = 0;
  uint32_t opened_id = 0;
  uint64_t page_count = 0;
  REQUIRE(pagepool_create_volume(handle, "first", 2, &volume_id) == 0);
  REQUIRE(pagepool_resize_volume(handle, volume_id, 3) == 0);
  REQUIRE(pagepool_get_volume_size(handle, volume_id, &page_count) == 0 && page_count == 3);
  REQUIRE(pagepool_rename_volume(handle, volume_id, "second") == 0);
  REQUIRE(pagepool_open_volume(handle, "second", &opened_id) == 0 && opened_id == volume_id);
  call_page_functions(handle, volume_id);
  REQUIRE(pagepool_delete_volume(handle, volume_id) == 0);
  REQUIRE(pagepool_open_volume(handle, "second", &opened_id) == PAGEPOOL_NOT_FOUND);
  REQUIRE(strstr(pagepool_get_last_error(), "second") && *pagepool_strerror(PAGEPOOL_NOT_FOUND));
}

int main(int argument_count, char** arguments) {
  pagepool_handle* handles[2];
  REQUIRE(argument_count == 2 && pagepool_attach(arguments[1], &handles[0]) == 0);
  REQUIRE(pagepool_set_restart_timeout(handles[0], 10000) == 0);
  do {
    REQUIRE(pagepool_attach_with_timeout(arguments[1], 10000, &handles[1]) == 0);
    call_functions(handles[0]);
    call_functions(handles[1]);
    pagepool_detach(handles[1]);
    puts("ready");
    fflush(stdout);
  } while (getchar() == '\n');
  pagepool_detach(handles[0]);
  return 0;
}
