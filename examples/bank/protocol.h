/* The bank's protocol: one line per request and per reply, on a Unix socket.
 *
 *   TRANSFER source target amount    OK, or INSUFFICIENT_FUNDS
 *   TOTAL                            the sum of all balances, and the number of transfers
 *
 * Any request can get the reply "ERROR text". */
#ifndef BANK_PROTOCOL_H
#define BANK_PROTOCOL_H

#include <err.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>

#define ACCOUNT_COUNT 1024
#define INITIAL_BALANCE 1000

static inline struct sockaddr_un make_socket_address(const char* path) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  if (strlen(path) >= sizeof(address.sun_path)) errx(2, "the socket path is too long: %s", path);
  memcpy(address.sun_path, path, strlen(path));
  return address;
}

#endif
