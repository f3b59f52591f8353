# A limit on incomplete requests

Each connection could buffer an incomplete request of 40 MiB for ever, so 50 idle clients held 1.6 GiB
beside a pool of 64 MiB. Only the chosen option was built.

| Option | Result |
|---|---|
| A timeout alone | Bounds nothing within the timeout, and closes a paused client that harms nobody |
| Stop reading at a total | Deadlocks once the total consists of partial requests |
| Reserve 40 MiB for each large request | RESP does not announce a request's size, so 25 small idle requests would block all others |
| Fail requests at the total | Fails correct clients during a burst |
| Stop at the total, but let four connections finish | Chosen. Each frees its memory before it passes its permit on. The timeout applies only at the total |

The total is a sum over the connection records and not a counter, which a kill could leave wrong. A
worker computes it only when a buffer has to grow, and at most every 5 ms.

250 clients each sent a request of 7 MiB, 1.7 GiB in all, and its last two bytes 5 s after the start.
`connection_buffer_bytes` peaked at 1,069 MiB, and all had their reply after 5.7 s.

The input of a client that reads no replies first kept its own limit, which left 8 MiB per connection
outside the total. Stopping it at 64 KiB would deadlock clients that send a whole pipeline before they
read, so it now takes a permit. It can take only two of the four, because a slow reader may never return one.
