# The upgrade from 0.4.0 keeps the connections of a password that changes with it

**Found by.** An independent test of the fix for changed passwords.

**How it showed.** The password changed before the upgrading restart, and an old connection still wrote pages.

**Cause.** The hand-over record of 0.4.0 does not say with which password a connection authenticated.

**Fix.** None is possible. That record is the same whether or not the password changed, and closing every connection would break the promise
that an upgrade keeps them. The changelog says to change a password in a restart of its own.

**Test.** No test: it needs the binary of 0.4.0.
