# The restores' ledger waived every loss under the log's exception

**Found by:** a model that wrote none of the code, reading the tests' history.

**How it showed:** Once old disks could have resumed unnoticed, no loss in any stream counted, for about a fifth of the harms. An emptied stream would have passed.

**Fix:** The ledger then excuses only what fewer than a majority of the disks surely hold, which is all that the exception can take. Losing anything else from before the harm is
a violation, and so is losing what was acknowledged after it, unless `recover` names the stream.

**Test:** `test_the_exception_excuses_nothing_that_the_old_disk_holds`, `test_the_exception_excuses_no_silent_loss_of_later_shots`.

**What stays:** It can't see inside the nodes, so it credits a disk, or a peer's memory, only with what they surely have. A stuck schedule isn't read back, but fails anyway.
The reader opens a producer first for a stream without rounds, whose model may rightly be gone. A running producer is checked before that.
