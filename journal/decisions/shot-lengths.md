# When a bare `rounds_per_shot` is taken

**Problem.** A device or a producer can stretch a short circuit. The number that it gets counts the model's rounds, which are layers of detectors, and the user counts her circuit's.
If the two differ by one, every shot starts at the wrong measurement, in silence. Three releases listed the shapes that differ, and refused those.
Each list was broken by the next tester, [the last by 836 of 6,000 circuits](../bugs/decoding/bug-heralds_before_the_shift_let_no_bare_length_shift_shots.md).

| Option | Verdict |
|---|---|
| Add the two open shapes to the list | The list reads a model's detector counts, by which a last round at the readout's time is just a large readout. |
| Refuse every bare number beside a loop | Sound, but stops every program that uses Stim's memories rightly. |
| Count the circuit's rounds, and convert | Silently changes the shots of programs that count the model's, as the manual told them to. |
| **List what has one meaning, refuse all else, and offer `passes`** | Chosen. An unforeseen shape is now refused, and not shifted. |

**What has one meaning.** The measurements say what a round is, and the old check never read them. `device/round_count.cc` counts how often each product of Paulis that a detector names is measured.
The number is taken if every such count is the model's rounds, but for a readout of single qubits; a pass is one round; the rounds have noise in as many places; and any coordinates give the model its time.

`passes` needs none of that. It follows from the detectors in a pass and in the model's period. With two outer loops it would be a guess again, so it is refused.

**Check.** `tests/devices/memory_styles.py` draws repetition and surface codes that vary the preparation, heralds, resets, times, rounds in a pass and around the loop, a closing round and the readout.
Each length is compared with the longer circuit: where three of Stim's shots end, their observables, and their predictions. Of 6,000 circuits:

| | 0.4.0 | Now |
|---|---|---|
| 3,733 with one count of rounds: taken and right | 1,654 | 1,434 |
| Taken, and shifted | 442 | 0 |
| Refused | 1,637 | 2,299 |
| 2,267 with a perfect round, and so two counts: taken, and shifted for one of them | 1,138 | 0 |
| `passes` taken, all right | | 5,999 |

So 269 right numbers are now refused, and 49 that were refused are taken. Of the 269, 147 have checks at two times in a round, which looks like a Floquet code, and 122 use other ancillas in the first round.
`SEAMGRID_STYLES=6000 pytest -s tests/devices/test_generated_lengths.py` repeats the right column.

**Wrong guesses.**

- That counting measurements would do. It shifted 84 of 6,000: a perfect round that measures the same products is a round by that count, and none for many users. So the noise between a check's measurements is compared too.
- That each qubit is measured once in a round. The built-in circuit's teleported gates reuse theirs, so only results that a detector names count.
- That an error model's first layer must have more than heralds. At distance 2, Stim's decomposition makes real checks look like heralds.

- That a `Model` has only its own rounds, so any number may be taken. Whoever compiles a circuit first still counts the circuit's. It now gets the check of its circuit, and `ModelRounds` says that the model's are meant.
- That an error model's shape shows how it ends. It often does, but see below.

Producers' sources without a circuit, on 1,500 of those circuits, with each count of their rounds:

| | Taken and right, one count | Taken and right, of several counts | Taken and shifted |
|---|---|---|---|
| A `Model`, with any number | 511 | 322 | 1,277 |
| An error model, whose last layer always counted as the readout | 271 | 208 | 320 |
| Either, by the shape of its layers | 271 | 36 | 79 |

**The shape was one more guess.** Those 79 are codes of distance 2, shots without a readout whose checks all lie at the boundary, and perfect rounds in place of the reset or the readout that the user counts.
Their models have the shape of Stim's memories. A device whose circuit has no noise, beside `dem`, is as blind: the same check cut its shifted lengths from 84 to 25, and no further.

So that check is deleted, and a bare number needs the noisy circuit. `Model.from_stim_circuit` keeps its circuit, so programs that compile first, to choose their windows, go on working.
The price is that a producer with only an error model, or a pickled `Model`, must say `ModelRounds(N)`, and a noiseless circuit must give `passes`.

**Any noise was not enough.** One error at the reset made a circuit noisy, though it showed nothing of the perfect rounds in the `dem` beside it.
On 400 circuits, 27 of 572 lengths then shifted shots, and as many with only a noisy readout. With only heralds it was 12, and with only the data's noise 13.
Python now asks that `dem` has the circuit's own edges, so that calibrated chances are still taken, or that it is a `Model` whose circuit is taken. None of those lengths shifts then. The price is that the right ones among them, up to 123, need `passes` too.

**C++ has no Stim to derive an error model,** so its `Device` at first trusted the two to agree. Refusing every bare number there would have stopped right programs, and a `Model` doesn't say which circuit it came from.
But the edges need no decomposition: `device/same_edges.cc` traces the detectors back through a short shot, and compares the errors that flip one or two of them with the model's edges.
On 1,000 drawn circuits, each beside four copies with some noise taken out:

| Lengths | Taken before | Now |
|---|---|---|
| 239 with one meaning, and the circuit's own model | 239 | 239 |
| 4,704 in doubt, beside other noise | 208 | 0 |
| 956 with one meaning, beside other noise | 924 | 36 |

The last row is the price, as in Python: nothing that C++ is given tells those from the second. Python keeps its own check, since its `Model` knows its circuit.

A C++ producer has only a model, so its length always counts the model's rounds.
