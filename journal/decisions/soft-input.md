# Soft input

[docs/soft-input.md](../../docs/soft-input.md) has the interface and the figures.

## The problem

In a user's trial, analog readout cut PyMatching's errors from 45 to 6. Here it took a new model for each shot: 47 ms, against 2 µs to decode. The kernel has no weight for an edge that could be overwritten, since rows share stencils.

The aim was three times the hard decoder's time. At d=15, with 0.1% gate noise and 1% readout noise, that decoder takes 2.7 µs, and a shot's probabilities are 29 KB of doubles.
One core reads those from memory in about 3 µs. So the floor is near twice, and all else may take 0.7 ns a measurement.

## What a round says

| Option | Verdict |
|---|---|
| A model without readout noise, which each measurement lowers as a herald would | Not built. It has another scale, so the circuit's own probabilities wouldn't give the hard edges. |
| One new weight for an edge | Not built. An edge's guided weight leaves out the errors that it shares, which matters most just where the readout is sure. |
| The probabilities themselves | Not built. Nodes would need the circuit. |
| **Two shifts for an edge, guided and unguided** | Chosen. Zero changes nothing, and they fit one item after the defects, so the log, the codec and the pool are as they were. |

A probability's exponent and next three bits index a table, which edges with the same chances share. So no logarithm is taken for a shot, and floats and doubles give the same edges.
Offers stay the model's. They would need the backer's probability too. At d=7 the errors are level with correlated PyMatching's all the same.

## Time

The kernel's step `weigh` is replaced for such a batch, as for `ensemble`'s trials. A hard batch pays one untaken branch. The least µs a shot of five runs, on a busy Sapphire Rapids:

| | d=7, 0.1%, 1% | d=15, 0.1%, 1% | d=15, 0.3%, 3% |
|---|---|---|---|
| Hard | 0.42 | 2.7 | 8.8 |
| An item for each edge, spread to both ends' rows | 2.4 | 22 | 28 |
| **Only the rows that are weighed look up their measurements** | 1.0 | 8.3 | 21 |
| **And those look-ups prefetch the next batch** | Not apart from the noise | 7.7 | 21 |

We guessed that items would cost 3 ns a measurement, and so pass. They cost 5.4: spreading 30% of the time, writing them 20%, checking the probabilities 20% and clearing 9%. And the hard decoder was twice as quick as we had assumed.
Few rows are ever weighed at low noise, so `decode_batch` looks up lazily, which also lets small shots stay flat. Streams must save every shift, and keep the items. The two ways share the tables and nothing else, and tests compare their edges.

On a quiet EPYC, at d=15 with 0.1% gates and 1% readout, a shot takes 7.98 µs against 3.41, in five turns that agree within 1%. So the 3.0 to 3.4 times of the busy Xeon are 2.3 there.
A device in Python, on the Xeon, takes 127 µs against 32 at that point, and 41 against 24 at d=7 with 0.3% and 3%. That is 28 ns more for each measurement at d=15, and it hasn't been tuned.
