# A stored soft stream silently ignored probabilities

**Found by** a model that wrote none of the code, testing upgrades of soft devices.

**How it showed.** 0.3.0 stored a soft stream of a circuit with two flips before a measurement, which is now refused. A new client resumed it without a word, and its new shots got other edges than 0.3.0 gave.

**Cause.** Such a stream must open, so that it can be read. The refusal was skipped altogether, and the results that can't be soft kept the circuit's noise.

**Fix.** It opens, and gives the refusal for any measurement, as a stored stream with a `rec` across its loop does. The stored shots keep their edges.

**What failed.** The first version shared that stream's refusal, which also skips the check of a shot under way. So a refused circuit could shut out another's device, as `a_refused_circuit_takes_no_shot_under_way_from_its_device` shows. The script's first circuit had its larger flip last, which is no flaw, and is still taken.

**Test:** the script of this name. Without the fix it took 35 more shots.

That was checked again for the second circuit, once chances for noiseless results were refused too, and the script's data readout had to be given 0. Without this fix the script fails, since that other refusal comes in its place.
Without both, it takes 35 more shots and says nothing. The control passes without this fix.

The first circuit ignores no probability. Resumed from 0.3.0, its 35 new shots get the same 294 edges as in a fresh stream and as in 0.3.0. Giving the circuit's own 0.2 for the check with two flips gives other edges. So the change of circuit hid no bug.

**Cost.** A shot that was under way must be sealed, and the rest go to a new stream. It isn't on a round's path.
