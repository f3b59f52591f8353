# A grow fails the calls of a process that cannot map it

**Found by** a comparison of P4 with the manual of the library.

**Symptom.** After a grow, an attached process whose limits or credentials forbid the new mapping got errors. They had no effect.

**Cause.** The library accesses frames directly, and any page can be in the new memory.

**Fix.** Such a process takes its frames from the first extent, which it mapped at its attach. To read a page in a frame that it cannot map, it evicts the page and reads it from the disk. It
first waits for a deferred write in such a frame. Refusing the grow would be no fix: an idle process maps nothing until its next call, and can lower its limits after the commit.

**Cost.** Its hits in the new memory become misses, and move the page to the first extent. A page that others rewrite during each disk read is read again.

**Not fixed.** An eviction needs the frame's descriptor, which takes one `mprotect`. If a seccomp filter refuses even that, reads of those pages still fail. After `setuid`, the miss fails like any other
if the volume's file is not open. There was no time to try a fix for either.

**Tests.** `tests/e2e/test_library_mapping_errors.py`, which has an expected failure for the first case.
