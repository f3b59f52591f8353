# A child that was forked during an upgrade crashed

**Found by** an independent test of the library.

**Symptom.** The child's first call ended with SIGSEGV or an assertion of the dynamic loader.

**Cause.** `fork` copied the state of another thread's unfinished `dlopen`.

**Fix.** A `pthread_atfork` handler waits for the load. The library that a process already runs does the loading, so an upgrade from 0.4.0 still has the race:
no code of the new library runs before the end of that `dlopen`, and the other fixes need the new layout.

**Test.** `test_fork_waits_until_the_library_of_the_server_is_loaded`.
