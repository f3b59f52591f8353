# A second checksum over the images of a batch

Every page that ends in its own CRC32C has the same CRC32C. If a batch header reached the disk and an
image did not, an older page of that kind at the same log position passed as the new image.

- A seed for CRC32C does not help: the CRC is linear, so equal checksums stay equal under any seed.
- A field after the page records changes the header's block count at 506 and 1,018 pages, so the
  position of an image would depend on the format version.
- Chosen: a CRC-32 with the gzip polynomial over all images, at offset 68, which was always 0 in a batch
  with pages. No size changes. A page that ends in its own CRC-32 is still covered by its CRC32C.

The `wal_writer` computes it from its private copy. Its effect on write throughput is not measured.
