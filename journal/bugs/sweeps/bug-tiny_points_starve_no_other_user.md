# Tiny points took all of a machine's leases

**Found by:** a model that wrote none of the code, testing limits.

**How it showed:** Beside 2,000 points of 100 shots, another user got 1% of their shots.

**Cause:** A machine holds a fixed number of leases, but users were charged by the leases' seconds.

**Fix:** Each lease is charged as a whole one at least.

**Test:** `WrongEstimates.LeaveEachUserMostOfTheirShare`. **Cost:** Tiny points take longer beside other work.
