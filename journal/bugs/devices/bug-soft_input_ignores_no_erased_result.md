# Soft input ignored the chances of results without an edge

**Found by:** a model that wrote none of the code, judging the manual's caveats.

**How it showed:** A repetition code had no readout noise in its circuit, and 5% of its results were given as erased. It made 1,101 errors, for 6 with a little readout noise in the circuit.

**Cause:** A chance only shifts edges, and such a result has none. The manual said that it "stays certain".

| Option | Verdict |
|---|---|
| Add the missing edges | The model would then no longer be the circuit's, and stored streams would have another. |
| Refuse the circuit | A perfect last round is common, and is decoded rightly if it is given 0. |
| Refuse a chance only if the result's detectors fire | A long run would fail by luck, and an edge can matter in a chain without that. |
| **Refuse a chance above 1e-9 for such a result** | Chosen. A model leaves out rarer errors too. |

`MPAD` can't be misread, and a result in no detector changes no correction. Both still take any chance, so one array of the mean noise still suits such circuits.
A noiseless measurement of a fresh qubit serves as padding in some circuits, but nothing shows that it does. It must now be given 0.

An endless shot's last rounds may be noisy where its loop is perfect, and a device can't tell at once which it has. So it checks a round when it converts it, which can be a call after the chance came. That shot must then be sealed.

**Tests:** `tests/devices/test_soft_refusals.py`, seen failing at c5f07634.

**Cost:** A comparison for each result without an edge. Most circuits have none.
