# The checksum of a page

Every page that ends in its own CRC32C has the same CRC32C, and so has every page whose header does and whose rest is equal.
With CRC32C as the page checksum, any older page of that kind passed as the new one: after a power loss in the log, and after a
dropped or misplaced write in a volume file.

| Option | Result |
|---|---|
| Seed CRC32C with the key and version | Useless. A CRC is linear, so equal checksums stay equal under any seed |
| Format 2: a CRC-32 over all images of a log batch | Covers only the log, and costs the single wal_writer 247 ns per page |
| Another function only if the CRC32C is the standard residue | Misses other initial values, and a checksummed header before a constant body |
| XXH3 | A new dependency. Debian's generic build took 2,549 ns per 8 KiB on a busy VM |
| **Format 3: a CRC-64 that no page format known to us embeds, folded to 32 bits** | 239 ns per 8 KiB, the same as CRC32C, from the same library |

The variant is the Jones polynomial without reflection. Folding means that a page may even end in pagepool's own checksum.
The checksum per batch is no longer written, and is still verified in batches of version 2.

## Old pages

The page table has no free bit to name a page's function. A boundary LSN in the manifest fails for adopted pages, which all have
version 1, and for those that `salvage` renumbers. So a reader tries the new function and then CRC32C. Random damage
passes with a probability of 2^-31 instead of 2^-32, and a miss of an old page costs 239 ns more. A stale page that ends in its
own CRC32C passes only if the new page's checksum happens to equal the residue.

Backups used to be in format 1, which made them the way back to an older release. By default they now keep each page's checksum, so
that it protects the page from the client's write to the restored instance. `--for-downgrade` converts the checksums.
