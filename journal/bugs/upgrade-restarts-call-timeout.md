# An upgrade restarted a call's timeout and lost its interrupt

**Found by** a review of the library, and then reproduced.

**Symptom.** A write that timed out or was interrupted while the server's library was loading went on.

**Cause.** The loader repeats the call in the new library, which began a new limit.

**Fix.** The handle moves with its deadline and its interrupt.

**Test.** `test_call_limit_continues_in_the_library_of_the_server`.
