# A `fork` during an upgrade deadlocked the process

**Found by** an independent test of the library.

**Symptom.** Every thread of a SQLite application hung.

**Cause.** The library's fork handler took the mutex that excludes `dlopen`. Another fork handler then waited for a mutex whose holder was about to load the server's library.

**Fix.** The load waits for a `fork` only for 1 s. Ordering the handlers would not reach those of an application.

**Test.** `test_fork_handler_may_wait_for_a_thread_that_loads_the_library`.
