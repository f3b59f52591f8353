/* Usage: consumer SOCKET_PATH GENERATION
 *
 * Verifies and rewrites pages of the volume "main" until GENERATION is committed. Prints "ready"
 * after the first pass and the pool size after the last one. */
#include <inttypes.h>
#include <pagepool/pagepool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { PAGE_COUNT = 32, PAGE_SIZE_BYTES = 8192 };

static void exit_on_error(int error_code) {
  if (error_code == PAGEPOOL_OK) return;
  fprintf(stderr, "consumer: %s\n", pagepool_strerror(error_code));
  exit(1);
}

static void rewrite_pages(pagepool_handle* handle, uint32_t volume_id, int pass_index) {
  for (int page_number = 0; page_number < PAGE_COUNT; ++page_number) {
    char page[PAGE_SIZE_BYTES];
    char expected_page[PAGE_SIZE_BYTES];
    memset(expected_page, pass_index == 0 ? 0 : page_number + pass_index, sizeof(expected_page));
    exit_on_error(pagepool_read_page(handle, volume_id, page_number, page));
    if (memcmp(page, expected_page, sizeof(page)) != 0) exit_on_error(PAGEPOOL_CORRUPTION);
    memset(page, page_number + pass_index + 1, sizeof(page));
    exit_on_error(pagepool_write_page(handle, volume_id, page_number, page));
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  pagepool_handle* handle = NULL;
  uint32_t volume_id = 0;
  exit_on_error(pagepool_attach(arguments[1], &handle));
  exit_on_error(pagepool_open_volume(handle, "main", &volume_id));
  rewrite_pages(handle, volume_id, 0);
  puts("ready");
  fflush(stdout);

  pagepool_info info = {0};
  for (int pass_index = 1; info.generation < strtoull(arguments[2], NULL, 10); ++pass_index) {
    exit_on_error(pagepool_get_info(handle, &info));
    rewrite_pages(handle, volume_id, pass_index);
  }
  printf("%" PRIu64 "\n", info.pool_bytes);
  pagepool_detach(handle);
  return 0;
}
