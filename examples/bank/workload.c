/* Sends random transfers to bank_server and checks that the total never changes. */
#include <inttypes.h>
#include <signal.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "protocol.h"

#define TRANSFERS_PER_CHECK 200

static struct sockaddr_un address;
static FILE* connection;
static char reply[640];

/* Sets `reply`. Returns false if the backend ended first, so that the outcome is unknown. */
static bool send_request(const char* request) {
  if (connection == NULL) {
    const int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
    if (connect(descriptor, (const struct sockaddr*)&address, sizeof(address)) == 0) {
      connection = fdopen(descriptor, "r");
    }
    if (connection == NULL) err(1, "cannot connect to %s", address.sun_path);
  }
  dprintf(fileno(connection), "%s\n", request);
  if (fgets(reply, sizeof(reply), connection) == NULL) {
    fclose(connection);
    connection = NULL;
    return false;
  }
  if (strncmp(reply, "ERROR", strlen("ERROR")) == 0) errx(1, "%s: %s", request, reply);
  return true;
}

static void check_total(void) {
  while (!send_request("TOTAL")) continue;
  const long long total = strtoll(reply, NULL, 10);
  if (total != ACCOUNT_COUNT * INITIAL_BALANCE) {
    errx(1, "total=%lld, expected %d", total, ACCOUNT_COUNT * INITIAL_BALANCE);
  }
}

int main(int argc, char** argv) {
  const long duration_seconds = argc == 3 ? strtol(argv[2], NULL, 10) : 0;
  if (duration_seconds < 1) errx(2, "usage: bank_workload BANK_SOCKET_PATH DURATION_SECONDS");
  address = make_socket_address(argv[1]);
  signal(SIGPIPE, SIG_IGN);
  srandom(getpid());

  uint64_t acknowledged_count = 0;
  uint64_t unknown_count = 0;
  for (const time_t start_time = time(NULL); time(NULL) - start_time <= duration_seconds;) {
    for (int index = 0; index < TRANSFERS_PER_CHECK; ++index) {
      const long source = random() % ACCOUNT_COUNT;
      const long target = (source + 1 + random() % (ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
      char request[64];
      snprintf(request, sizeof(request), "TRANSFER %ld %ld %ld", source, target, 1 + random() % 99);
      if (!send_request(request)) {
        ++unknown_count;
      } else if (strcmp(reply, "OK\n") == 0) {
        ++acknowledged_count;
      }
    }
    check_total();
  }
  printf("{\"acknowledged_count\": %" PRIu64 ", \"unknown_count\": %" PRIu64 "}\n",
         acknowledged_count, unknown_count);
  return 0;
}
