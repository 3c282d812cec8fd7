# No `recover` could bring back a stream that had moved to a machine that was gone

**Found by:** a model that wrote none of the code, testing restores and upgrades.

**How it showed, and why:** Copies from before `machine replace` resumed by themselves, and outran the revision of the one intact
disk. Once that returned, `recover` kept the copies' machines. It skipped the stream's real placement, which named the new machine,
and kept the older one. Replicas never go back to an older placement, so they waited for good, and the stream couldn't be opened.

**Fix:** If a later placement names a machine that neither the catalog nor the cluster file has, `recover` gives the stream a new one:
the machines of that placement that are left, and then the listed ones. It names the stream among those that may have lost rounds.

**Test:** `Rebuild.OutdatesAPlacementOnAMachineThatIsGone`, seen failing without the fix, and `Recovery.OutdatesAMoveToAMachineThatNeitherTheCatalogNorTheFileHas`.

**Cost:** None on a round's path.
