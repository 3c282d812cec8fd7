# A worker's large call was told for ever to retry

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** Unfinished shots may take twice a bound, but a call of several batches is granted only 32 MiB past it. In between, such a call got `BacklogFull` with nothing to read.

**Fix:** If no reading could make its room, its error says that the shot can't be finished in calls so large. Calls of one batch go on.

**Test:** The script, and `AdmissionTest.UsersWhoseUnfinishedWindows*`.
