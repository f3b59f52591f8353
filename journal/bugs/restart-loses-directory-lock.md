# A restart lost the data directory to another process

**Found by.** An independent test of RESP clients.

**How it showed.** A second `serve` got the directory during `execve`, and the running server exited.

**Cause.** `execve` closes the lock files.

**Fix.** The hand-over includes a shared lock on another byte of `lock`, for which every process but the successor refuses the directory.
Passing the existing locks would make a downgrade to 0.4.0 conflict with itself. A contender of release 0.4.0 does not know the new lock.

**Test.** `test_directory_stays_locked_during_the_restart`.
