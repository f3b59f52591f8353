# A downgrade repeated the first byte of a reply

**Found by** an independent test of the second fix for retried writes, which caused it.

**Symptom.** A client got `++OK` across a restart to 0.4.0.

**Cause.** That release ignores the field of the hand-over that records the byte.

**Fix.** Such a connection is also marked as closing, which only 0.4.0 obeys.

**Test.** `test_handover_makes_release_0_4_0_close_a_connection_with_a_probe` reads the record during a restart, since the suite has no binary of 0.4.0.
