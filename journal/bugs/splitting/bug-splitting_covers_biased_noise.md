# Splitting was too low under biased noise, and refused dead qubits

**Fixed.** A model that wrote none of the code found it, testing splitting.

A d=5 memory with 500 Z errors for each X got 1.0e-7 ± 6%, where counts give 4.7e-7. A repetition code with two dead qubits was refused, with the false word that no noise makes it fail.

**Cause.** Warming stopped once all faults together reached four a detector. The harmless ones got there while those that matter were still cold. The part of all faults then had no ladder, and counted for 0.

**Fix.** Heat raises no mechanism above a rate of 2, and warming ends only when all are there. If under 0.8% of shots ever fail, the ladder starts where most did. So only a stratum in which no scout fails, even when every mechanism is as good as random, has no ladder.
The memory now gets 4.5e-7 ± 7%. [The design](../../decisions/splitting-parts.md) has the options and the cost.

**Tests.** `test_many_harmless_faults_hide_no_failure` and `test_dead_qubits_end_no_warming` fail with c689fd7a.

**Wrong guess.** That repetition codes beside harmless errors would show it. The old code got two such cases right, so the test takes the finder's circuit, and 85 s of CPU time.
