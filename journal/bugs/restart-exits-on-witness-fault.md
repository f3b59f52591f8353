# A restart ended the server if the witness file could not be written

**Found by.** An independent test of the operator's tools.

**How it showed.** With the witness file's directory missing, the check passed and the new supervisor exited. So it did after a restore
drill had taken the file.

**Cause.** The check only read the file, but a start must write it.

**Fix.** The check also requires that the file is this instance's, has no later epoch, and can be written or created.

**Test.** `test_witness_file_that_cannot_be_written_is_checked`.
