# A returning node sealed a shot that was appended whole

**Found by:** a model that wrote none of the code, following the leads that other testers left.

**How it showed:** A shot that was given whole to `append_shots` came back sealed in its middle.

**Cause:** The node decided to seal by its own stale log. The coordinator then sealed whichever log it recovered, at whatever
batch that ended.

**Fix:** Besides asking a quorum, the coordinator seals only if the recovered log ends at the very mark that was seen idle
(`Writer::seal_if_ends_at`).

**Test:** `SilentWriter.ACoordinatorSealsNoLogThatHasGrownSinceItWasIdle`.

**Cost:** If the log has grown, the seal waits for another silence.
