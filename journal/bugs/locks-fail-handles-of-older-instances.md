# A process that uses locks cannot use an instance of 0.5.0

**Found by** reading the loader, and confirmed with two servers, one of them the real 0.5.0.

**Symptom.** After `pagepool_open_lock_owner` on one instance, each call of a handle of the other fails with `PAGEPOOL_PROTOCOL_ERROR`.

**Cause.** A holder must not write after a downgrade, and the loader enforces that for the whole process (`has_mapped_any_table`).

**Open.** A flag per handle would miss the handles that SQLite attaches for other threads. There is no test, because the tests build no library that lacks the lock functions.
