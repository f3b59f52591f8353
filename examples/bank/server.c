/* A forking database server. Each backend serves one connection at a time, and the parent replaces
 * every backend that ends. */
#include <inttypes.h>
#include <pagepool/pagepool.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include "accounts.h"
#include "protocol.h"

#define MAX_BACKEND_COUNT 4096

static void answer_request(const char* request, int connection) {
  uint32_t source, target;
  int64_t amount;
  int end_offset = 0;
  int result = 0;
  if (strcmp(request, "TOTAL") == 0) {
    uint64_t transfer_count;
    result = compute_totals(&amount, &transfer_count);
    if (result == 0) dprintf(connection, "%" PRId64 " %" PRIu64 "\n", amount, transfer_count);
  } else if (sscanf(request, "TRANSFER %9" SCNu32 " %9" SCNu32 " %9" SCNd64 "%n", &source, &target,
                    &amount, &end_offset) == 3 &&
             request[end_offset] == '\0' && source < ACCOUNT_COUNT && target < ACCOUNT_COUNT &&
             source != target && amount > 0) {
    bool has_funds;
    result = transfer_amount(source, target, amount, &has_funds);
    /* A closed connection tells the client that the outcome is unknown. */
    if (result == PAGEPOOL_OUTCOME_UNKNOWN) errx(1, "%s", pagepool_get_last_error());
    if (result == 0) dprintf(connection, "%s\n", has_funds ? "OK" : "INSUFFICIENT_FUNDS");
  } else {
    dprintf(connection,
            "ERROR expected TOTAL, or TRANSFER with two different accounts below %d and a positive "
            "amount\n",
            ACCOUNT_COUNT);
  }
  if (result != 0) dprintf(connection, "ERROR %s\n", pagepool_get_last_error());
}

static _Noreturn void run_backend(int listener) {
  while (true) {
    const int connection = accept(listener, NULL, NULL);
    FILE* input = connection < 0 ? NULL : fdopen(connection, "r");
    if (input == NULL) err(1, "cannot accept a connection");
    for (char request[128]; fgets(request, sizeof(request), input) != NULL;) {
      request[strcspn(request, "\r\n")] = '\0';
      answer_request(request, connection);
    }
    fclose(input);
  }
}

static void start_backend(int listener, const sigset_t* parent_signals) {
  const pid_t parent_pid = getpid();
  const pid_t pid = fork();
  if (pid < 0) err(1, "cannot fork a backend");
  if (pid > 0) return;
  sigprocmask(SIG_UNBLOCK, parent_signals, NULL);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent_pid) _exit(0);
  run_backend(listener); /* Its first pagepool call registers this process. */
}

int main(int argc, char** argv) {
  const long backend_count = argc == 4 ? strtol(argv[3], NULL, 10) : 0;
  if (backend_count < 1 || backend_count > MAX_BACKEND_COUNT) {
    errx(2, "usage: bank_server POOL_SOCKET_PATH BANK_SOCKET_PATH BACKEND_COUNT (1 to %d)",
         MAX_BACKEND_COUNT);
  }
  if (open_accounts(argv[1]) != 0) errx(1, "%s", pagepool_get_last_error());

  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  signal(SIGPIPE, SIG_IGN);

  const struct sockaddr_un address = make_socket_address(argv[2]);
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  if (listener < 0 || bind(listener, (const struct sockaddr*)&address, sizeof(address)) != 0 ||
      listen(listener, SOMAXCONN) != 0) {
    err(1, "cannot listen on %s", argv[2]);
  }
  for (long index = 0; index < backend_count; ++index) start_backend(listener, &signals);
  for (int signal_number; sigwait(&signals, &signal_number) == 0 && signal_number == SIGCHLD;) {
    while (waitpid(-1, NULL, WNOHANG) > 0) start_backend(listener, &signals);
  }
  unlink(argv[2]);
  return 0;
}
