# `recover` kept the smaller of two estimates

**Found by:** a model that wrote none of the code, testing restores.

**How it showed:** A run ended with 4,800 runs of splitting, and again with 96 after a restore. `recover` kept the 96.

**Cause:** It goes by the shots in the run's record, which left out runs of splitting.

**Fix:** They are added. Records that c689fd7a wrote still lack them, which took [a second fix](../upgrades/bug-recover_keeps_an_earlier_releases_fuller_estimate.md).

**Test:** `ShownCounts.AreInTheResultOfARunThatIsCancelledAsItsLeadDies` reads them from the record. **Cost:** None.
