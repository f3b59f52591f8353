/* Increments a durable counter. Any number of copies can run at once. */
#include <inttypes.h>
#include <pagepool/pagepool.h>
#include <stdio.h>
#include <stdlib.h>

static void exit_on_error(int result) {
  if (result >= 0) return;
  fprintf(stderr, "%s: %s\n", pagepool_strerror(result), pagepool_get_last_error());
  exit(1);
}

int main(int argc, char** argv) {
  if (argc != 2) {
    fprintf(stderr, "usage: counter SOCKET_PATH\n");
    return 2;
  }
  pagepool_handle* handle;
  exit_on_error(pagepool_attach(argv[1], &handle));
  pagepool_info info;
  exit_on_error(pagepool_get_info(handle, &info));

  uint32_t volume_id;
  int result = pagepool_create_volume(handle, "counter", /*page_count=*/1, &volume_id);
  if (result == PAGEPOOL_ALREADY_EXISTS) {
    result = pagepool_open_volume(handle, "counter", &volume_id);
  }
  exit_on_error(result);

  uint64_t* words = malloc(info.page_size_bytes);
  pagepool_page page = {.volume_id = volume_id, .page_number = 0, .buffer = words};
  do {
    exit_on_error(pagepool_read_pages(handle, &page, 1)); /* Sets page.version. */
    words[0] += 1;
    result = pagepool_write_pages_if_unchanged(handle, &page, 1);
  } while (result == PAGEPOOL_CONFLICT);
  exit_on_error(result);

  printf("%" PRIu64 "\n", words[0]);
  free(words);
  pagepool_detach(handle);
  return 0;
}
