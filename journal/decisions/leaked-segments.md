# Segments that a kill leaked

## Problem

A System V segment needs `shmget`, `shmat` and `IPC_RMID`, in that order: a segment without attachments is destroyed by its removal.
A SIGKILL between the first and the last call left it for good. It has no memory, but counts against `kernel.shmmni` (4,096), and
SQLite clients in WAL mode create one per open. Killing such clients, or starting servers, at random times showed it.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Create it in a `vfork` child | A kill of the process group or the cgroup takes the child too, and the library may start no process |
| Scan for unattached segments whose creator is dead | Needs a mark that tells ours from other programs', reads the whole table per open, and a pid means nothing across PID namespaces |
| Record the intent in a file first | `IPC_PRIVATE` gives the id only afterwards, and SQLite clients may write no file |
| One key per user, which `IPC_RMID` releases (chosen) | A user's creations are serialized for three system calls, and one segment per user can remain until the next creation |

Whoever finds the key taken for about 2 ms removes that segment. That is right whether its creator is dead, stopped or slow, so there is no
liveness check: the creator either has attached it already, or gets `EIDRM` and repeats. If another user holds the key, creation uses
`IPC_PRIVATE` as before, so nobody can block a start that way.

`/proc/PID/maps` keeps showing the key after the removal. A test that looked for `SYSV00000000` found that out.
