# The first copy of a retried write replaced a newer write

**Found by** an independent test of the known limits.

**Symptom.** redis-py repeated a `SET` on a new connection after a timeout, and then wrote the page again. The first copy, delayed by
packet loss or by a stopped worker, ran last.

**Cause.** The server runs the requests of a connection that has sent FIN, because a half-closed client must get its replies and TCP
shows a close the same way.

**Fix.** Partial. Each connection records the log position at which it last had no unanswered request. Once FIN has arrived, an
unconditional write fails with `CONFLICT` if another client has written its page since. A half-closed client that races with another
writer can therefore get that error, and each written page costs one more lookup. Unix sockets, which report a close, are exempt.

After packet loss the FIN follows the request by a round trip, so that check alone missed it. On a TCP connection that has had no reply
for 200 ms, the minimum retransmission timeout, such a write is therefore acknowledged at once and then waits 5 ms and two round trips.

Probing the peer with an urgent byte, which a closed socket answers with a reset, was rejected by reasoning: a proxy acknowledges it
for a closed client, and a firewall that clears the flag turns it into a byte of the replies.

The rest cannot be fixed in the server. If the FIN is later than any such wait, for example because it is lost too, the server has seen exactly the bytes, in the same
order, of a second client that sends a current `SET`, which must succeed. RESP has no request ids that would tell them apart. There is no such wait over TLS. The check also misses a newer write that precedes the last 128 writes of the late pipeline, a write that was already submitted, and volume
commands. `CLIENT KILL` covers all of these.

**Tests.** `test_late_request_replaces_no_newer_write`, whose case without the close is an expected failure, and the three tests after it.
