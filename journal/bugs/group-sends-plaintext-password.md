# Members sent the password and all pages in plain text

**Found by.** An independent review of the stated limits.

**How it showed.** A proxy between two members with the manual's configuration recorded both.

**Cause.** The members' connections were exempt from the check that commands make.

**Fix.** Without `--peer-ca-file` or `--allow-plaintext-peers`, the start refuses a `--listen` or `--advertise` beyond loopback, and no
connection is made to such a peer. Both options are checked, because a host's name often resolves to loopback on that host alone, and an
upgraded member would then start but reach nobody. Existing groups without TLS need the option before the upgrade; the restart's check says
so.

**Test.** `test_member_beyond_loopback_needs_tls_or_an_explicit_option` asserts the refusal, which also ends the set-up of the original
reproduction.
