# Safe defaults for local users, passwords and the service

## Problem

The default listener served every local user, although the files and the Unix socket were private.
Requiring a password or removing the listener would break `redis-cli` for the server's own user.

## Identifying a TCP client

| Option | Result |
|---|---|
| `SO_PEERCRED` | Only for Unix sockets |
| `/proc/net/tcp` | Not built: it lists every socket for each connection |
| The groups of the client's process | Not built: finding the process means reading other users' `/proc/PID/fd`, which needs privileges |
| One exact `sock_diag` lookup | Chosen |

The lookup succeeds in three cases with a user who is not the client's. A closed socket is reported as
root's, so a client could send a command and close. Without a matching connection, the kernel returns a
listener on that port. And in a user namespace, all unmapped users have uid 65534. The first two
connections are dropped, and the server does not start if its own uid is the ambiguous one.

A socket has no groups, so membership comes from the name service, which can block. A thread could not be
cancelled, and could hold a library's lock while the supervisor forks. A permanent process would need
supervision, and would make one user's lookup wait for another's. So a child is forked per user, and its
result is cached for 2 s.

One Python process opened 1,500 connections and sent `PING` on each. Four alternating runs on 8 vCPUs at a
load average of 16:

| Version | Elapsed, ms | CPU time of the supervisor, ms |
|---|---|---|
| No check | 351, 266, 193, 247 | 50, 37, 29, 34 |
| The server's user | 226, 327, 291, 312 | 65, 56, 55, 73 |
| A group member | 187, 214, 232, 257 | 57, 59, 60, 56 |

The check costs about 15 us per connection, and nothing per request.

## Plaintext passwords

The client checks the name before it connects, so that a fleet command fails before it has changed any
host. It checks the connected address again, because a name can resolve differently the second time.

## SIGHUP

A closed terminal and a log rotation script send the same signal. `serve` and `fleet autoscale` are daemons,
and systemd does not restart one that SIGHUP has ended, so they ignore it. `bench`, `fleet soak` and `fleet up`
stop in order, because they would otherwise load a server or run hundreds of instances unseen.

## The OOM score

The kernel adds the pool to the score of each process that maps it, so it would choose a server process,
whose death frees almost nothing, before the process that used up the memory. An adjustment of -900 offsets
a pool of up to 90% of the memory. The supervisor has -999, because only its death loses the cache. An
unprivileged process can only raise its value, so the unit sets the supervisor's and the children raise
theirs. With -1000, a cgroup limit below the pool's size would kill children forever and never end the
instance. These values follow from the kernel's formula and were not compared in an experiment.
