# The search for duplicate writes prolonged a backlog

**Found by** a repetition of the production load through RESP, on 32 cores.

**Symptom.** With the check for retried writes the server served 175,000 to 184,000 requests per second and never ended its backlog, where 0.4.0 served 290,000.

**Cause.** A connection with a backlog is never idle, so each of 1,500 searched the whole ring five times a second. That took 20 to 25% of all CPUs.

**Fix.** The search reads the ring in order, and makes one comparison per element, without divisions. Its results are the same. Its cost still grows with the number of such connections.
In a later series the server served 198,000 to 219,000 of the 250,000 reads per second, against 127,000 to 161,000 without the fix and 218,000 to 225,000 with 0.4.0.

**Test.** `tests/fault/test_late_requests.py` checks the results. The cost needs `pagepool bench --preset production --zipf-exponent 1.1 --reserve-cpus --threads 13`.
