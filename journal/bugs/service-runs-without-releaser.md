# A service ran on without its releaser

**Found by** a review of the stated limits.

**Symptom.** After a kill of its `releaser`, a service had none for the rest of its life. A later uninterruptible sleep would keep its file locks from its successor.

**Cause.** Nothing waited for the releaser.

**Fix.** The releaser's parent thread does, and then kills the service, whose successor has a new one. A second releaser in the same process could inherit a locked `malloc` from the service's other threads.

**Test.** `test_service_is_replaced_after_the_death_of_its_releaser`.
