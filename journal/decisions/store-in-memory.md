# The store in shared memory, and its start

How an instance with the feature `segments` keeps the [stored map](stored-map.md) in memory, and serves before that map is loaded. The format is in [the specification](../../spec/store-format.md).

## Decisions

| Decision | Reason, and the alternative |
|---|---|
| Locations are a tree of their own, which only the checkpointer writes | A hit touches the same cache lines as before. Wider page table entries would slow it |
| An unloaded entry is an empty entry below the volume's `stored_page_count`, in a leaf that is not marked as loaded | A start writes nothing per page or leaf, and only an empty entry needs the check. A marker in each entry would cost a pass over the table |
| One `stored_page_count` per volume stands for the truncations since the tail | Only the lowest of them matters to a leaf that is not loaded. A list would have no bound |
| The log writer and the checkpointer both allocate nodes, with a claim word that either completes | Asking the log writer would make a load wait for a commit. A reserved range would waste memory |
| The loader stores a checksum by a compare-and-swap from 0 | It races with a write of the same page. If that page's checksum is 0 (one in 2^32), the result is a reported checksum error and never a wrong page |
| Cached frames of the previous start wait in a list per leaf, linked through `probation_index` | They are checked when the leaf arrives, without more memory per frame |
| Segments share 4,096 generation counters by a hash | The table does not grow with the store. A collision only repeats a read |
| A request polls for its leaf every millisecond | Waits occur only just after a start, and a killed waiter leaves nothing to clean up. Conditional writes wait in the log writer |
| A lasting failure of the loader is published as `load_errno` | Requests fail with it instead of waiting for ever |
| Volume operations are log batches, in the module `volumes`; `VolumeSpace` accounts for their space | No file or catalog is written. A `--volume` that a later start adds is appended as such a batch |
| `store.N` is in `volumes/`, and `store.0` is passed as a descriptor | An attached process may have dropped its privileges, and can reach no other directory |

## Measurements

On a sparse XFS loop image of an overloaded machine (load average 120 to 170), with three kills each. Only 4,096 scattered pages were written, so these rows show independence of a volume's size, and not of the amount of data.

| Volume | Creation, s | `PING` after a kill, s | First miss after a kill, s | Deletion, s | Space returned after, s |
|---|---|---|---|---|---|
| 0.1 TB | 0.07 | 0.20 to 0.39 | 0.22 to 0.51 | 0.12 | 0.3 |
| 2 TB | 0.03 | 0.26 to 0.36 | 0.45 to 0.80 | 0.09 | 3 |
| 8 TB | 0.08 | 0.27 to 0.55 | 0.71 to 1.27 | 0.30 | 25.5 |

With 12,000 volumes, `PING` is answered 0.39 to 0.53 s after a kill, and a write after 0.74 to 1.03 s.
Small volumes are created at 143 to 203 a second, which misses T30's 2,000: each takes a log commit of its own, so a batch has to carry several volume records. The speed of a hit was not measured; its code is unchanged.

## Simulation

The test `store_simulation` runs 400 seeds with small slots. It omits `check_quiet_instance`, which knows only the files of format 3.
500 seeds find 19 of the store's 22 mutants. The three that survive remove the second lookup of a miss, its version check, and the rule that a location stays until it is sealed. Only the model covers these so far.
