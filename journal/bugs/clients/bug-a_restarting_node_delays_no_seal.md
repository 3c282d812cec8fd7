# A node that kept restarting kept a shot from being sealed

**Found by:** a model that wrote none of the code, testing the log.

**How it showed:** A dead producer's shot stayed open for as long as one node restarted more often than `seal_after_s`.

**Cause:** A node that has just started says that it has just heard the writer, and the latest word of any replica counted.

**Fix:** A seal goes by the time since which a quorum has heard nothing. We didn't make a restarted node say "never heard": that
would seal every shot after a power loss.

**Test:** `SilentWriter.ANodeThatKeepsRestartingDelaysNoSeal`.

**Cost:** A producer that reaches only a minority for `seal_after_s`, and so can save nothing, now has its shot sealed.
