# A generator that lacked memory for an offer took its stream back at once

**Found by:** a model that read the fixes to jobs. It was reproduced in a unit test only.

**How it showed, and why:** The feeder kept only the text of any exception, and the stream took that for the cluster's word. So after `std::bad_alloc` the generator let go
as if it had been outbid. It neither left the stream to the others for a while, nor told the lead that it kept failing.

**Fix:** The feeder tells its machine's own trouble from the cluster's errors, as [the reader](../jobs/bug-one_machine_short_of_memory_fails_no_job.md) does.

**Test:** `NextGenerator.RestsAfterAnOfferLacksMemoryButNotAfterOneIsFenced`, seen failing without the fix.

**Cost:** None.
