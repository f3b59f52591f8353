# Model checking the resize protocol

**Problem.** A join, a proxy arrival and a change of coordinator can race within a few instructions. Tests
on real processes almost never hit such a window, and the simulation only samples interleavings.

## What the model keeps

The model was written from `src/registry` and `src/resize`, one step per shared access.

- **Epochs are one bit.** They never repeat and are only compared with the current one, so a publication
  clears every "is current" bit.
- **One frame** stands for the whole range between two sizes.
- **Program counters are variables.** A crash is then one assignment, possible between any two steps.
- **A timeout is an optional fault.** If it were always enabled, every resize would end by rolling back and
  the liveness check would prove nothing. With the watchdog removed, Spin reports a cycle.
- **A missing fence is a delayed store.** Promela is sequentially consistent, so those mutants move the
  store after the load that it should precede.

The obvious property for the second barrier, no access outside the mapping, cannot fail: a process that
meets a frame beyond its mapping extends it, because rollback needs that. What the second barrier provides
is P2. The model therefore asserts that no process serves a request from a generation older than the
committed one, and separately that no access touches released or uncommitted memory.

## Bounds

| Slots, resizes, faults | Result |
|---|---|
| 2, 3, 3 | The first attempt. Not finished after 150 s on a loaded machine |
| 2, 2, 2 | 20.5 million states, 1.8 GB, 269 s on that machine. No error; run once, in blocking mode |
| 1, 3, 4 | 756,022 states. In CI, for long fault sequences |
| 2, 1, 1 | 1,740,235 states. In CI, for two processes that compete for the frame |
| 1, 2, 3, liveness | 297,986 states. In CI |

Both barrier modes have the same number of states. The pause of `blocking` ends after 500 ms whatever the
others do, so it adds transitions but no reachable state, and safety cannot depend on it.

## Results

The model found no bug in the protocol. Each of the three safety mutants fails within 1,700 states.

## Paced admission

The barriers [no longer map anything](mapping-changes.md), so this has left the model.

The coordinator lets slots act on the switch barrier, and on the barrier after a shrink's commit, one by
one. The model has `admitted_slot_count`, its store before the barrier's, and a separate load of it.

This needed a weaker assertion. The coordinator can arrive for an attached process that it has not
admitted, and during the release of a shrink that process can then run a step with its old, larger
mapping. The model now asserts that only an attached process does so, that no step is deferred once the
resize has completed, and as before that no access touches released memory. Without the wake round in the
release, the second assertion fails after 1,452 states.

The three searches of CI grew to 1,070,638, 3,305,755 and 416,487 states in concurrent mode, and to
901,078, 2,487,588 and 353,527 in blocking mode. They found no error. The 2, 2, 2 search was not repeated.
