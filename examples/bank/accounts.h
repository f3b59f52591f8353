/* The bank's storage engine: one account per page, protected by robust mutexes. A function that
 * returns int returns 0 or a negative pagepool_error. */
#ifndef BANK_ACCOUNTS_H
#define BANK_ACCOUNTS_H

#include <stdbool.h>
#include <stdint.h>

/* Call it once, in the parent. The backends inherit the handle and the locks through fork(). */
int open_accounts(const char* pool_socket_path);

/* `source` and `target` are different account numbers. Sets `*has_funds` unless it fails. */
int transfer_amount(uint32_t source, uint32_t target, int64_t amount, bool* has_funds);

/* Sums a consistent snapshot of all accounts. */
int compute_totals(int64_t* total_balance, uint64_t* transfer_count);

#endif
