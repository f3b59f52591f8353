# Where the host witness lives

## Problem

Release 0.5.0 synced the copy of the host witness in `/var/tmp`. Cleaners, `PrivateTmp` and new containers remove it there. With both files removed under a running
server, nothing was logged, and an older copy of the data then served its old page. A sync of 10 or 40 ms there made each write take 11 or 41 ms instead of 0.5, also unlogged.

## Options for the default

| Option | Result |
|---|---|
| Stay in `/var/tmp`, and create a removed file again | Not enough: `PrivateTmp` removes it at each stop, when no server runs |
| In or beside the data directory | A rollback takes it along, which is the event that it must detect |
| `/var/lib/pagepool` | That is the package's home and often a data directory, and only root can create it |
| Require the option | Every command line of 0.5.0 would fail |
| The first usable of `$STATE_DIRECTORY`, `/var/lib/pagepool-state`, `$XDG_STATE_HOME`, `$HOME` and `/var/tmp` | Chosen |

Such a default depends on the user and the environment, so the data directory records the last one. That serves offline commands, root acting for another user, and a change
of the option. A backup copies the record, because a restore after a lost disk compares the surviving log with the witness.

On the log's file system the copy shares the log's flush, and a snapshot of that file system includes it. No location has both advantages, so `check-host` states the
trade-off, and accepts a `--witness-file` elsewhere as the answer.

## Trial restores

Containers give two directories the same path and instance id. Each file therefore has checksums of its data and state directories' inodes, and a lock. A locked file of
another directory stays, and a mapped file of another state directory yields to an own copy. A restore that shares the state directory of a *stopped* original cannot be told from the
replacement of a lost volume, after which the old volume must be refused. So it is refused, and the manual asks for a separate directory.

## Wrong guesses

Tests of the first version found these.

| Guess | What happened | Now |
|---|---|---|
| A start may fail if it cannot create the directory | A container with a read-only root, which 0.5.0 served in, did not start | Only an explicit value is checked, and a read-only or full file system passes |
| A default needs the same check as an explicit value | A unit whose `StateDirectory` is its data directory did not start | Such a default is skipped |
| `StateDirectory=a b` puts `a` first in `$STATE_DIRECTORY` | systemd sorts the list, so the packaged unit would have used `/var/lib/pagepool` | The system directory wins if it is listed |
| Root can use its own default if the recorded directory is not the owner's | An adoption moved the witness out of a shared directory, and the next start accepted older files | Root also uses a directory that has a copy |
| Root can create a missing directory | The owner could not write it | It gets the owner of its parent |
| A restart may store the final record, and a member's start may sync its configuration witness | With a directory stalled for 14 s, clients paused for 14 s | A restart writes the copy only if that would refuse it, the preflight reads it, and the member does not sync |

A member's start still creates that file itself, and so waits if writes stall there.

## Temporary instances

`bench` keeps the default, because the location decides the commit cycle that it measures, and removes its files. `./run` and `fleet up` put the state directory into their own.
