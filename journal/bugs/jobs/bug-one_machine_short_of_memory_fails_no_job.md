# One generator that was short of memory failed the job

**Found by:** a model that wrote none of the code, testing jobs.

**How it showed, and why:** Any exception in the reader was saved in the cursor as the stream's failure.

**Fix:** Only the cluster's own word is. After any other, the generator saves nothing and leaves the stream to others for a while.
The run fails if the generators of all its replicas keep failing.

**Test:** `NextGenerator.SavesNoFailureForWantOfMemory`. No test has all generators failing.

**Cost:** None known.
