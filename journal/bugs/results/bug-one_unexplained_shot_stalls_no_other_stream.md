# One unexplained toric shot took minutes, and stopped other streams

**Found by:** a model that wrote none of the code, testing decoding.

**How it showed, and why:** An odd cluster had to swallow its whole component before the half-pass failed, and again in the last
resort, in time that grows with the square of the rounds. Retries and hedges then took every unit.

**Fix:** A half-pass that has grown for 1,024 ticks, and the last resort, look for an odd set of defects with no way to the
boundary. That takes linear time, and changes no result.

**Test:** `Parity.AnUnexplainedToricShotFailsInLinearTime`, and `Parity.FindsJustTheWindowsThatTheLastResortFailsOn` on 4,000
random windows.

**Cost:** One comparison in each stride. Its speed wasn't measured.

A shot that only a very long string explains was [a bug of its own](../log/bug-a_long_string_stalls_no_other_stream.md).
