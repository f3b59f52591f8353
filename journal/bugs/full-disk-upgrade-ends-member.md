# A member's upgrade on a full disk ended it

**Found by** an independent test of the group fixes. Release 0.4.0 does not have this fault.

**Symptom.** `pagepool restart` from 0.4.0 exited with "cannot write 'lock_epoch.new'", and so did the next start.

**Cause and fix.** The new file was created without the disk reserve. Each of its writes now draws on that.

**Test.** `test_member_creates_its_lock_epoch_on_a_full_disk`.
