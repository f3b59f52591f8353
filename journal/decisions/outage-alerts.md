# An alert for every outage

## Problem

An operator's trial found two outages that no shipped rule could detect: a stopped supervisor, for which `/healthz` said 200, and a removed
socket. Going through the table of P4's exceptions in the manual found four more: a device that stalls reads, one that stalls writes, clients refused at
the descriptor limit, and a full disk. The latency histograms cannot show a stall, because a request enters them only when it ends.

## Choices

| Outage | Signal | Rejected |
|---|---|---|
| Stopped supervisor | It stores the time of each watchdog check | Its state in `/proc` misses an endless loop; a `PING` would make the endpoint depend on workers |
| Stalled writes or reads | Requests are pending at every scrape, and the completion counter is constant | The age of the oldest request needs a store on the request path |
| Refused clients | A counter | Comparing descriptors with the limit misses the limit on channels |
| Full disk | `statvfs` at each scrape; under 5%, because spare space may use the disk up to 90% | Relying on node_exporter, whose labels do not say which mount is ours |

A stalled disk does not fail `/healthz`: a probe that restarts the server would lose the cache, which still serves hits.

## The autoscaler

| Question | Choice | Why not the other |
|---|---|---|
| When to reread the hosts file | Every 500 ms, applied after two equal reads | SIGHUP is documented as harmless, and a forgotten signal is silent. A half-written file would free the budget of the missing hosts |
| How to leave a host alone | `hold` in that file | Removing the line takes its memory out of the budget. A flag on the server needs durable state, and cannot be set while the host is unreachable |
