# A large call was refused for good beside another's shot

**Found by:** a model that wrote none of the code, testing the fixes to clients.

**How it showed, and why:** A call to an empty stream was told that it can't be finished, and was taken once another device's long shot had ended. [Our fix](../results/bug-a_worker_with_large_calls_hears_that_its_shot_cannot_fit.md) counted every unfinished shot as lasting.

**Fix:** Only a stream whose own unfinished window has outgrown its reserve hears that. Others get `BacklogFull`.

**Test:** The script.
