# Frames for writes in a pinned pool

## Problem

A write needs a new frame for each page, and waits until it has them all. With 7,424 pins, a shrink to 8,192
frames committed, and a write of 1,024 pages then waited without a bound. The first guess was that the shrink
lacked a check. But 32 handles pin a pool of 64 MiB without any resize, and 8 do so with 32 KiB pages.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| Refuse the shrink, or apply `--pin-timeout-action` | Misses the pins that are taken during or after the shrink, and those without one |
| Fail a write after 2 s without frames | One process's pins fail every other process's writes |
| Count pins in shared memory | An atomic increment of one cache line in every pin, and a count that a kill leaves wrong |
| Give each handle a quota | 1,500 handles that pin the same pages would be refused. A shrink would have to revoke quotas |
| Never pin a fixed range of frames, and copy instead | A warm-up loads the hottest pages into the first frames, so the most frequent pins would be copies |
| Pair the frames of the first extent, and copy when the other one may be pinned | Chosen |

The rule uses `may_be_pinned`, which existed, so there is no new shared state and nothing to reclaim after a kill.
The page that is pinned first keeps its zero-copy pins. Outside the first extent the rule costs two comparisons.
A pin that finds no frame for a miss also returns a copy now, instead of failing after 2 s.

The reserve is 32 MiB. With 32 KiB pages the largest write needs all of it, so in a fully pinned pool
that write waits until no other write is in progress.

## Finding the reserve

Each pinned frame that the evictor tries costs a scan of all slots, and one search could try 8,704 frames. Each
allocation now earns one such failure, up to 16, and without one it goes to the first extent, where the flags
alone show which frames cannot be pinned.
