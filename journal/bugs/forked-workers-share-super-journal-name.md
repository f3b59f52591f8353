# Forked processes repeated SQLite's random numbers

**Found by** an independent test of the clients.

**Symptom.** The children of a process that had written a database all got the same values of `random()`, and the same super-journal name. After one was killed past its commit point, a reader took
another's super-journal for the old one, and rolled one database of the committed transaction back.

**Cause.** SQLite leaves it to `xOpen` to reseed its generator in a new process, and only the `unix` VFS did.

**Fix.** `xOpen` reseeds it when the process id has changed. An inherited connection opens its journal before it names a super-journal.

**Test.** `test_children_do_not_repeat_random_numbers`.
