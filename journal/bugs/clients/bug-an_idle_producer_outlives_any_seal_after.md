# A short `seal_after_s` sealed live producers' shots

**Found by:** a model that wrote none of the code, testing the log.

**How it showed:** With `seal_after_s` under a second, an idle producer's shot was sealed.

**Cause:** A live writer speaks once a second, and the nodes took the setting as it was.

**Fix:** The nodes wait at least 2 s.

**Test:** `HastySeals.SpareAnIdleProducer`.

**Cost:** A setting under 2 acts as 2.
