# `EXEC` committed unguarded after a failed `WATCH`

**Found by** a search for data loss.

**Symptom.** A pipeline of `WATCH` with one invalid key, `MULTI`, `SET` and `EXEC` wrote its page without any guard.

**Cause.** As in Redis, a rejected command failed a transaction only after `MULTI`.

**Fix.** The connection remembers the failure until `EXEC`, `DISCARD`, `UNWATCH` or `RESET`. `EXEC` then replies `EXECABORT`, or null if another `WATCH` has succeeded, so that a retry loop continues.
The server cannot tell a client that ignores the error from a pool that reuses the connection without `UNWATCH`, so that pool's next transaction is refused once.

**Test.** `test_failed_watch_cancels_the_next_transaction`.
