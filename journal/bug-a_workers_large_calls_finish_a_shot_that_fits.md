# A worker's large call was told for ever to retry

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** Unfinished shots may take twice a bound, but a call of several batches is granted only 32 MiB past it. In between, such a call got `BacklogFull` with nothing to read. That was read in the code: the tester's script didn't reach it.

**Fix:** If no reading could make its room, it raises the error that says to append less at once. Calls of one batch go on.

**Test:** `AdmissionTest.UsersWhoseUnfinishedWindows*`.
