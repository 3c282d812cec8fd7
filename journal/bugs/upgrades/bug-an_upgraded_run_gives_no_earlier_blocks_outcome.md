# An earlier block's outcome passed for a sealed one's

**Found by:** a model that wrote none of the code, testing the fixes to devices.

**How it showed, and why:** c689fd7a sealed a shot just after a block without a round. Reopened by this release, `outcome` gave an earlier block's bit. Making outcomes outlast a crash caused it: that trusted the readings to name every block,
but only this release's own seal notes the blocks that it holds. A producer's seal, and one that drops unsaved rounds, note none. And c689fd7a's cursors keep no outcomes, so a block that it had read past gave a false "no block includes".

**Fix:** Each batch's note already has the blocks that were held after it. If a seal follows that batch, their observables lose their outcomes, and the cursor keeps that.
Where c689fd7a's seal left no such list, the observables of every block of at most one round become unknown, as do those that an old or lost cursor doesn't name. `outcome` then says that no record tells.
A block that was never saved stays unknown to a later run, as after any crash.
The same trust gave again an outcome in c689fd7a's cursor that lacked a constant flip. That now fails with its shot.

**Test:** `tests/devices/test_sealed_programs.py`, seen failing without the fix. The seal that drops unsaved rounds leaves the same stream as a producer's, and has no test of its own.

**Cost:** A program unpacks its own state once for each batch; not timed. After a seal by c689fd7a, some sound outcomes are refused too. The updates still have them.

**What was weighed:** Letting any seal void all outcomes is simpler, but loses those that were final long before.
