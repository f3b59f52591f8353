# A lost schema change corrupted a SQLite database

**Found by** an independent test of the SQLite extension.

**Symptom.** With `commit=deferred`, a crash of the instance lost a `CREATE TABLE`, and another process then created a different table.
The first connection read and deleted that table's durable rows under the lost name.

**Cause.** Rebuilding the WAL index invalidates page caches, but SQLite validates its parsed schema and its prepared statements only by
the schema cookie. The loss moved the cookie back, and the next schema change gave it the same value again.

**Fix.** A commit whose page 1 has another cookie than the connection last read is durable before it becomes visible, so no cookie can
recur. Each schema change costs a disk write. Failing the connections that had seen the lost cookie was rejected, because idle
connections must continue. Making every commit of page 1 durable was rejected too: each growth of the database writes that page.

**Tests.** `test_no_connection_keeps_a_lost_schema` and `test_only_a_schema_change_makes_a_commit_of_the_first_page_wait`.
