# Spare space is borrowed

The spare file only grew, and was freed only after the disk had been quiet. On 900 to 2,000 MiB of ext4:

| Case | Before |
|---|---|
| A volume of 250 MiB beside an empty spare file of 188 MiB | `ENOSPC` |
| 60 s after deleting all but 256 MiB of the data | 897 MiB of spare file |
| Four instances, each taking half of what was free | 21 of 338 MiB left |
| `--spare-size` above the free space | The failed `fallocate` kept the disk full |
| A shrink of the pool from 1 GiB to 64 MiB | 137 MiB in the checkpointer |

## Mechanism

One limit is computed every second from the volumes' size, the free space and what the volumes' holes need. A volume operation
that lacks space subtracts its size from the free space, waits, and tries again. Everything else follows from the limit.

| Option | Result |
|---|---|
| The allocated cells are a prefix of the file | Runs are spread over all cells, so returning any amount takes a whole cycle of the sweep |
| Merge everything on `ENOSPC` | The same cost, and a request that can never fit pays it too |
| A bitmap of allocated cells (chosen) | The free quarter is returned at once, and the sweep works only for the rest. A successor reads the bitmap from `FIEMAP` |

What failed on the way:

- ext4 and btrfs show freed blocks only after a commit, so each release would lower the limit again. The first version credited
  recent releases for 35 s. It could not tell that delay from another program taking the space, and a test that filled the disk
  twice timed out. The sample after a release now waits for a commit.
- btrfs refused one allocation of 99% of what `statvfs` reported. A step now takes at most half of the free space.
- The first tenth was of `f_blocks`. On a file system with 80% reserved for root, that left no spare space. It is now of the
  used and available space, as in `df`.
- With "half of the free space, but leave a tenth", some of four instances never got any. Each now takes half of what exceeds
  the tenth, which converges to equal shares.
- Freeing the sort buffers did not lower the resident size until `malloc_trim` was added.

## The default size

Calculated for 2 TB of data and a 200 GB pool, whose other metadata takes 3.8% of the pool, against a limit of 5%:

| Share of the data | Spare | Sort buffers | Keys | All memory | Volume bytes written per client byte, uniform |
|---|---|---|---|---|---|
| 1/58 (the old cap) | 32 GiB | 0.5 GiB | 0.03 GiB | 4.1% | 29 |
| 1/8 (chosen) | 233 GiB | 1.4 GiB | 0.23 GiB | 4.7% | 4 |
| 1/4 | 466 GiB | 2.0 GiB | 0.45 GiB | 5.2% | 2 |
| 1/2 | 931 GiB | 2.9 GiB | 0.91 GiB | 5.9% | 1 |

The last column is an upper bound, for a full spare file and whole ranges. Smaller instances keep a half, up to 32 GiB.

Measured once on an 8-vCPU VM, with a 2 TB volume on a sparse 4 TiB XFS image, an 8 GiB log, a 10 GiB pool and 307,200 uniform writes:
the limit was 232.8 GiB, and the checkpointer's private memory peaked at 1,000 MiB. A round and the sweep did not overlap at full size,
and the spare file held under 3 GiB, so the table remains a calculation. The ring of cells adds up to 96 MiB (0.05%) to it.
