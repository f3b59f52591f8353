# A shared cache deferred the commits of a durable SQLite connection

**Found by** an independent test of the SQLite extension.

**Symptom.** A process opened a database with `cache=shared&commit=deferred`, and again with only `cache=shared`. A crash of the
instance lost commits of the second connection.

**Cause.** SQLite gives connections with the same full path one open file. The commit mode belongs to that file, and was not in the path.

**Fix.** The full path of a deferred connection has `/.` before the socket path, so the two modes never share a cache. A journal that
stores this path still leads release 0.4.0 to the right socket. Refusing the combination of parameters was rejected, because
`sqlite3_enable_shared_cache` needs none. A process that uses both modes has two caches.

**Test.** `test_shared_cache_keeps_the_commit_mode_of_each_connection`.
