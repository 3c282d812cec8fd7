# `read` timed out with no cause while units lacked memory

**Found by:** a model that wrote none of the code, testing the clients.

**How it showed, and why:** A window whose units are killed is retried for ever, since memory may come free. [`status` said so](../membership/bug-status_says_when_units_lack_memory.md), but nothing told the consumer.

**Fix:** A node adds its units' trouble to its answers to the consumers that it decodes for. While a window is due, Python's `TimeoutError` quotes it.
The read isn't failed, because that would end a job for a shortage that passes.

**Test:** `CoreTest.AConsumerKnowsWhyAWindowIsLateUntilItComes`.

**Cost:** A byte for each stream in `Saved`. The C++ `read` still gives nothing on a timeout, so its caller needs `status`.

**A lead that came to nothing:** `Subscription::pump` ends a consumer on any `Error`. Only the check of the batches can throw there, and on committed batches every
replica finds the same. A fault in uncommitted ones rewinds, and errors of the disk and of the units only send the consumer to another replica.
