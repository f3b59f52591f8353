# A stopped `tls_proxy` from before a restart was not resumed

**Found by** an independent test of the resumption of a stopped proxy.

**Symptom.** After `pagepool restart`, SIGSTOP to the previous proxy blocked the TLS connections from before the restart until SIGCONT.

**Cause.** The new supervisor is its parent, but has no record of it, so `reap_children` drops its stop.

**Fix.** The supervisor sends SIGCONT at once to a stopped child that it has no record of, if its process name is `pp:tls_proxy`. That needs no hand-over record, so it also covers the proxy of an earlier release.
A stop is reported only once, so one that the previous supervisor saw in its last 0.2 s, and had not yet ended, still lasts until SIGCONT.

**Test.** `test_connection_outlives_a_stop_of_the_proxy_from_before_a_restart`.
