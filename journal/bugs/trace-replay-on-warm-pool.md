# `bench --trace` sometimes replayed on a warm pool

**Found.** `test_trace_replay_starts_with_an_empty_pool` failed once on tmpfs. With six runs at a time there, 42 of 250 runs of 0.5.0 reported a hit ratio of 1 instead of 0.2.

**Cause.** `bench` killed the supervisor and started the next one at once. While a killed child still had the memory attached, the new start took over the preloaded cache.

**Fix.** It waits until the control segments of the killed server are gone.

**Test.** The same test, which depends on that race. After the fix, 300 of 300 such runs reported 0.2.
