# The first copy of a retried write replaced a newer write

**Found by** an independent test of the known limits.

**Symptom.** redis-py repeated a `SET` on a new connection after a timeout, and then wrote the page again. The first copy, delayed by
packet loss or by a stopped worker, ran last.

**Cause.** The server runs the requests of a connection that has sent FIN, because a half-closed client must get its replies and TCP
shows a close the same way.

**Fix.** Each connection records the log position at which it last had no unanswered request, also across a restart. A ring has the channel and a hash of
the last 262,144 page writes, or as many as the log has blocks. If a request could undo a change since that position:

- After a FIN, the server confirms that the peer is open. It looks a local socket up with `sock_diag`. To any other it sends one byte (`probe-loses-error-reply.md`),
  which a closed socket answers with a reset, and waits for the acknowledgement. The `tls_proxy` relays that acknowledgement.
- A write whose bytes another connection has since written, and which were replaced again, is what a retry leaves. It needs that confirmation without a FIN too, so
  a lost FIN does no harm. After a FIN it is refused, because a proxy can forward a close as a half-close.
- After packet loss the FIN follows the request by a round trip, so on a TCP connection without a reply for 200 ms the request first waits for it.

It costs 2 MiB, a store and a lookup per written page, one more system call per TLS reply, and those waits.

| Alternative | Why not |
|---|---|
| Refuse every such write after a FIN | The first fix. It broke half-closing clients: `half-close-fails-plain-write.md` |
| Probe with an urgent byte | A second one, or a firewall that clears the flag, turns it into a byte of the replies |
| Probe before every contended write | Delayed acknowledgements would add 40 ms to ordinary writes, and their errors would close the connection |

**Open.** Take two runs in which a connection is idle, another one writes a page, and the first then delivers a `SET` of that page. In one, a proxy has delayed that `SET` and
withholds the client's close. In the other, a second client has just sent it. The server receives the same segments at the same times, and the proxy acknowledges every probe, so any server
does the same in both. The second run must write, because RESP has no request id or time that could mark it as current. So no server prevents the first.
The same holds for a write that was never retried, if the proxy forwards its close as a half-close: that is the run of `half-close-fails-plain-write.md`.
If a close is lost without a proxy, only a probe before every contended write would find it. The check probes for a duplicate, and misses one whose retry has left the ring or preceded a restart.
`CLIENT KILL` covers all of these, and each example that sets a timeout uses it. `begun-write-replaces-newer.md` is about a write that has passed the check.

**Tests.** `tests/fault/test_late_requests.py`, in which the proxy's cases are expected failures.
