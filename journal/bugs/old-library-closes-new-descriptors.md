# A previous library closes the descriptors of the current one

**Found by** an independent reading of the library, and then reproduced.

**Symptom.** A process holds a pin across an upgrade to another layout, then closes all of the library's descriptors, and attaches again. The last unpin closes
seven of the new descriptors. Later reads and writes were correct.

**Cause.** Each loaded library has its own records of descriptor numbers. The new descriptors have the numbers, inodes and mark that the previous library recorded.

**Fix.** The records are an exported variable with the binding `STB_GNU_UNIQUE`, of which the dynamic loader keeps one per process, also for the SQLite extension.
Release 0.4.0 keeps its own records, so later ones mark their descriptors with signal 33 instead of 32. The C library reserves both.

**Test.** `test_previous_library_does_not_close_the_descriptors_of_the_current_one`.
