# A shrink killed an idle process and exceeded its timeout

**Found by** a comparison of the manual's statements with each other.

**Symptom.** An attached process that was idle with many pins was killed at a shrink's timeout, and the shrink then ran for at least 5 s more. The
library's page promised that such a process is not killed, and the guarantees that the timeout bounds the time until the commit.

**Cause.** `--pin-timeout-action` defaulted to `kill`. A first correction only weakened those two sentences.

**Fix.** The default is `refuse`, which keeps both statements: the shrink ends at its timeout, and nobody is killed. `kill` remains for operators who
choose it, with the extension that its description has always stated. The cost is that an autoscaler's shrink now fails while the pins stay.
The pins of a process that dumps core were released only by the kill request, so the supervisor now releases them within 0.5 s.

| Alternative | Why not |
|---|---|
| Commit without waiting | The pins can keep all of the removed memory, so the shrink would be partly applied |
| Refuse at once | Most pins end within milliseconds. The wait delays only this shrink's reply, up to the timeout that its caller chose |
| Kill before the timeout | An idle process is still killed, and earlier than `kill` promises |

**Tests.** `test_default_shrink_neither_kills_an_idle_process_nor_extends_its_timeout` and `test_shrink_passes_an_attached_process_that_dumps_core`.
