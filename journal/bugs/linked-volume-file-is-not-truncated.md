# No truncation shortened a volume file that had another link

**Found by** a review of the first fix in `replayed-rename-shortens-input.md`, which caused it.

**Symptom.** A truncation freed no space. By reading, neither did a refused extension, and `salvage --keep-unverified-pages` could revive the truncated bytes.

**Cause.** That fix exempted such a file from every truncation.

**Fix.** Only a replay exempts it.

**Test.** `test_truncation_shortens_a_volume_file_with_another_link`.
