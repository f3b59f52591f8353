# The first copy of a retried write replaced a newer write

**Found by** an independent test of the known limits.

**Symptom.** redis-py repeated a `SET` on a new connection after a timeout, and then wrote the page again. The first copy, delayed by
packet loss or by a stopped worker, ran last.

**Cause.** The server runs the requests of a connection that has sent FIN, because a half-closed client must get its replies and TCP
shows a close the same way.

**Fix.** Each connection records the log position at which it last had no unanswered request, also across a restart. A ring has the channel and a hash of
the last 262,144 page writes, or as many as the log has blocks. If a request could undo a change since that position:

- After a FIN, the server confirms that the peer is open. It looks a local socket up with `sock_diag`. To any other it sends the first byte of the
  reply, which a closed socket answers with a reset, and waits for the acknowledgement. The `tls_proxy` relays that acknowledgement.
- A write whose bytes another connection has since written, and which were replaced again, is what a retry leaves. It needs that confirmation without a FIN too, so
  a lost FIN does no harm. After a FIN it is refused, because a proxy can forward a close as a half-close.
- After packet loss the FIN follows the request by a round trip, so on a TCP connection without a reply for 200 ms the request first waits for it.

It costs 2 MiB, a store and a lookup per written page, one more system call per TLS reply, and those waits. If a request fails after its first byte was sent, its connection closes.

| Alternative | Why not |
|---|---|
| Refuse every such write after a FIN | The first fix. It broke half-closing clients: `bug-half-close-fails-plain-write.md` |
| Probe with an urgent byte | A second one, or a firewall that clears the flag, turns it into a byte of the replies |
| Probe before every contended write | Delayed acknowledgements would add 40 ms to ordinary writes, and their errors would close the connection |

**Open.** If a proxy forwards the first copy and withholds the close, the server sees exactly the segments of a second client
that sends a current `SET`, which must succeed; RESP has no request ids. Without a FIN, the check also misses a retry that has left the ring or preceded a restart, and a write
that was never retried. That last one also runs if a proxy forwards its close as a half-close, since it is then exactly the case of `bug-half-close-fails-plain-write.md`. No check covers a write that had begun. `CLIENT KILL` covers all of these, and each example that sets a timeout uses it.

**Tests.** `tests/fault/test_late_requests.py`, in which the proxy's case is an expected failure.
