# A previous library closes the descriptors of the current one

**Found by** an independent reading of the library, and then reproduced.

**Symptom.** A process holds a pin across an upgrade to another layout, then closes all of the library's descriptors, and attaches again. The last unpin closes
seven of the new descriptors. Later reads and writes were correct.

**Cause.** Each loaded library has its own records of descriptor numbers. The new descriptors have the numbers, inodes and mark that the previous library recorded.

**Not fixed.** `F_SETSIG` has no distinct mark for each library, and the other marks belong to descriptions that all processes share. Shared records would need an addition
to the interface between releases, which would not reach a library of 0.4.0.

**Test.** `test_previous_library_does_not_close_the_descriptors_of_the_current_one`, as an expected failure.
