# A delayed grow exceeded the autoscaler's budget

**Found by.** An independent review of the autoscaler.

**How it showed.** The network delayed a grow beyond the autoscaler's timeout. Another host got that memory, and then the first grow
committed: 256 MiB under a budget of 192 MiB.

**Cause.** The next status ended the reservation, although it cannot show that a request will never arrive.

**Fix.** An unanswered request stays charged until the host's generation changes, after which the host refuses it. The autoscaler repeats
such a grow, so that the reservation ends. That can cost one grow that is no longer needed.

**Test.** `test_delayed_grow_keeps_its_part_of_the_budget`, and `ReleasesTheReservationOfAGrowThatNeverArrives`.
