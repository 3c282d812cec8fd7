# Many rare bursts make splitting slow

**Open.** The author of [the ranking of bursts](bug-splitting_meets_a_burst_that_misleads_by_guidance.md) met it. It costs only time: the estimates that ended were right.

**How it shows.** A repetition code of distance 7 has one harmful burst of two edges, among harmless ones of the same chance. With one seed, the shots that are decoded don't depend on the cores, so the script counts those.

| Harmless bursts | Shots decoded | In 0.3.0 |
|---|---|---|
| 0 | 1.2 million | 2.7 million |
| 1,000 | 49 million | 7.5 million |

At a tenth of the noise and with 1,400, no trial run ended in 25 s on three cores, where 0.3.0 was done in 6 s. Other cases of 2,000 bursts took less work than in 0.3.0.

**Cause,** by reading only. Bursts of two edges aren't ranked, so the harmful one is scarce in its class. Runs are then made [large enough to meet a way of failing with one fault fewer](../../decisions/few-faults.md), which 0.3.0 could miss.

**Why it stays.** Smaller runs would risk wrong rates again. No fix was tried.

**Test:** the script of this name, in `tests/bugs/limits`.
