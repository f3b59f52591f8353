# A stopped `tls_proxy` from before a restart is not resumed

**Found by** an independent test of the resumption of a stopped proxy.

**Symptom.** After `pagepool restart`, SIGSTOP to the previous proxy blocked the TLS connections from before the restart until SIGCONT.

**Cause.** The new supervisor is its parent, but has no record of it, so `reap_children` drops its stop.

**Fix.** Open, and not attempted. The hand-over could name that process, so that the watchdog observes it. Nothing is lost.

**Test.** `test_connection_outlives_a_stop_of_the_proxy_from_before_a_restart`, an expected failure.
