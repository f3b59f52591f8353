# A grow fails the calls of a process that cannot map it

**Found by** a comparison of P4 with the manual of the library.

**Symptom.** After a grow, an attached process whose limits or credentials forbid the new mapping gets errors. They have no effect.

**Cause.** The library accesses frames directly, and any page can be in the new memory.

**Fix.** Open, and not attempted in code. Such a process would have to send its requests through a worker, which the library cannot do, and which gives no pin.
Refusing the grow is no fix either: an idle process maps nothing until its next call, and can lower its limits after the commit.

**Test.** `test_grow_fails_no_write_of_a_process_that_cannot_map_it`, an expected failure.
