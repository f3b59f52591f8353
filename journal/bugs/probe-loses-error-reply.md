# A half-closed client lost its error reply

**Found by** a comparison of the second fix for retried writes with the promise that a half-closed client gets its replies.

**Symptom.** Over TLS or from another host, a contended request that failed closed its connection without a reply.

**Cause.** The server had probed the client with the first byte of a successful reply.

**Fix.** If an earlier reply is unsent, as in a pipeline or most transactions, its last byte is the probe, and any reply can follow. Otherwise a write first passes a dry run in the wal_writer, and
a volume command the checks that need no disk. A transaction whose condition could fail after the probe gets `CONFLICT` instead. This costs a second acknowledgement or the dry run.

**Open.** The disk or the primary fails between that check and the commit of a request that had no unsent reply before it. A closed TCP socket and a half-closed one answer every segment alike, except new data, which the closed one resets. In RESP
the first byte of a reply decides whether it is an error. So a server must write without knowing, which loses a newer write; refuse, which fails valid writes (`half-close-fails-plain-write.md`); or
commit to success before the log is written. The last loses only a reply that would have said `UNKNOWN`, or that nothing was written.

| Alternative | Why not |
|---|---|
| An urgent byte | Firewalls clear its flag, and `splice` stops at it, so successful replies would be lost too |
| A TLS record without data | It leaves plain TCP as it is. The worker would have to request it in the byte stream, which a `tls_proxy` from before an upgrade forwards to its client |

**Tests.** `test_volume_command_before_a_half_close_gets_its_reply` and `test_write_before_a_half_close_gets_its_error`, whose last case is an expected failure.
