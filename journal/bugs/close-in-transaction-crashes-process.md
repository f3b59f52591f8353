# Closing a SQLite connection in a transaction crashed its process

**Found by** an independent test of the fixes for SQLite. Release 0.4.0 does not have this fault.

**Symptom.** With a SQLite built with `SQLITE_ENABLE_API_ARMOR`, closing a connection whose transaction had written two databases gave SIGSEGV.

**Cause.** The rollback's sync asked for the main database's file name, which that build withholds during a close.

**Fix.** A connection without that name makes no joint commit.

**Test.** `RollbackOfTwoDatabasesNeedsNoFileName` replaces that function, since Debian's SQLite lacks the option.
