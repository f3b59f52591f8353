# A begun write of a closed connection replaced a newer one

**Found by** a review of the fix for retried writes.

**Symptom.** A client timed out, closed its connection and wrote the page on another one. The old write was ordered after that.

**Cause.** The connection was checked only before the submission. The wal_writer takes one write per channel in turn, so a new write passes a
pipeline that waits for it. A worker can also stall between its check and its notification.

**Fix.** A write carries the log position of its check. If another channel has written one of its pages since, the wal_writer rejects it in two cases: the worker
has seen the connection's FIN or close, or the notification came over 5 ms after the check, so that the worker may have missed them. The later writes of that connection are rejected with it.
If the connection is still open, the worker checks and submits them again, with twice that time, and the client notices only the delay of one batch.

| Alternative | Why not |
|---|---|
| Reject every overtaken write | Of the clients of one hot page, only one would succeed in each batch |
| Reject by the write's age | A full log would make waiting writes lose their turn |
| Acknowledge the write without effect, as if it came first | An `IFVERSION` write that overtook it would then have had to fail |
| Hold it until the worker confirms | Fences, restarts and stops would depend on a worker that has stalled |

**Open.** The client gives up within those 5 ms, or its worker stalls after the notification while the write waits in the wal_writer's queue. A volume command that has begun is not checked again.

**Tests.** `test_begun_write_of_a_closed_connection_replaces_no_newer_one`, `test_overtaken_pipeline_runs_in_order_after_a_half_close` and `test_write_of_a_stalled_worker_does_not_replace_a_newer_one`.
`test_begun_truncation_of_a_closed_connection_discards_no_newer_write` in `tests/fault/test_open_remainders.py` is an expected failure.
