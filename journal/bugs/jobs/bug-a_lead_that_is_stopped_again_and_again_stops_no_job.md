# A lead that is stopped again and again stops no job

**Found by:** the cluster's simulator, once it ran the real lead beside a machine with a slow CPU. By reading, 843e18f has it too.

**How it showed, and why:** Node 0 was stopped for 3.05 s of every 3.66, and the job never ended. Each time it woke, it had lost the catalog, stopped leading, and led again 50 ms later with nothing
counted. The others' hold had run out for less than their turn. With stops of 2.9 s in 3 it never even lost its hold, and led at a thirtieth of the pace.

**Fix:** Both count as failures. A lead that loses the catalog goes last at once, and waits until its own hold has run out. A step that comes over a second late joins the row of failed changes.

**Test:** `SimulatedLead.ThatIsStoppedAgainAndAgainStopsNoJob`. Three of its 15 rhythms failed without the fix, and one with only the first half.

**Cost:** After an outage of etcd, another generator leads than before.
