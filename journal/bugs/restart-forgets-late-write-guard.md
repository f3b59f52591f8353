# A restart disabled the check for late writes

**Found by** an independent test of the first fix for retried writes.

**Symptom.** A retransmitted `SET` of a closed connection replaced a newer write after `pagepool restart`.

**Cause.** The hand-over lacked the log position of the connection's last reply.

**Fix.** It has that position.

**Test.** `test_request_that_arrives_with_its_close_undoes_nothing`.
