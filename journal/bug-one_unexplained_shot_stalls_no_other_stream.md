# One unexplained toric shot took minutes, and stopped other streams

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** An odd cluster had to swallow its whole component before the half-pass failed, and again in the last
resort, in time that grows with the square of the rounds. Retries and hedges then took every unit.

**Fix:** A half-pass that has grown for 1,024 ticks, and the last resort, look for an odd set of defects with no way to the
boundary. That takes linear time, and changes no result.

**Test:** `Parity.AnUnexplainedToricShotFailsInLinearTime`, and `Parity.FindsJustTheWindowsThatTheLastResortFailsOn` on 4,000
random windows.

**Cost:** One comparison in each stride. Its speed wasn't measured.

**Left open:** A shot that is explained only by a very long string, such as two wrong bits thousands of rounds apart, still takes
quadratic time (1.5 s for 3,000 rounds at d=5, against 4 ms for one wrong bit), and a unit can't be interrupted in it.
