# Going back from an unfinished upgrade left intact nodes catching up

**Found by:** a model that wrote none of the code, testing upgrades and long lives.

**How it showed:** Two of three nodes had run the newer program. The first release then took their disks for old ones, and never
served.

**Cause:** Its stamp is an offset plus the journal's frame count. The newer program told its peers stamps from the calendar, and
left the offset alone.

**Fix:** Until the cluster is upgraded, each stamp also sets the offset, and grows by at least the frames written since the last.
So the first release's count is never below a stamp that was told, and a copy's is always below the next. Setting the offset alone
would have let it miss old copies of a busy disk.

**Test:** `StampTest.UntilTheUpgradeEndsTheFirstReleaseCanTellAnIntactDiskFromAnOldOne`.

**Cost:** None known. A disk that the second release wrote last, in an unfinished upgrade, needs one run of this one before it
goes back.
