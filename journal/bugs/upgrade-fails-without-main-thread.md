# A process without its main thread could not follow an upgrade

**Found by** an independent test of the library.

**Symptom.** Every call failed with `UNSUPPORTED_VERSION`.

**Cause.** `/proc/self/fd` is empty once the main thread has exited.

**Fix.** The loader, and the connection to a long socket path, use `/proc/thread-self/fd`.

**Test.** `test_process_without_its_main_thread_loads_the_library`.
