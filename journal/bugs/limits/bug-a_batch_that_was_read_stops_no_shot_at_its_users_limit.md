# A worker's call that was read could still stop its shot for good

**Found by:** a model that wrote none of the code, testing producers at their limits. 0.3.0 passes its script.

**How it showed:** At a user's limit of 1 MiB, a worker appended 2.3 MB that ended in mid-shot. With all but 400 rounds read, every later call said that the shot can't be finished.

**Cause:** A worker's call travels as one batch of up to 4 MiB, which stays whole until its last window is read. Calls may pass the user's bound by 32 MiB, but the leeway for finishing a window ended at twice the bound.

**Fix:** For a stream whose cursor is inside its oldest batch, that leeway also has those 32 MiB.

**Not chosen:** Sending a call's last windows as a batch of their own. A reader that is quick could still leave the first part holding its last window, and nodes of 0.3.0 could admit one part alone.

**Test:** the script of this name, in `tests/bugs/fixed`, which failed without the fix.

**Cost:** A client that lies about its cursor can keep 32 MiB more. One comparison for each batch that is judged.

**Limit:** Read batches still count, so enough of them reach the new bound too. The error's first remedy, a higher limit, works.
