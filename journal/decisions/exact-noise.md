# Drawing a circuit's noise exactly

## The problem

The first generator drew from the decoder's error model. For `PAULI_CHANNEL_1`, `PAULI_CHANNEL_2`, the heralded channels and
`ELSE` chains, Stim makes that model by taking exclusive cases for independent errors. Its tests used only depolarizing noise,
for which the model is exact, and the decoder agreed with its reference, so nothing showed. Counting logical errors on Stim's own
samples of the circuit did, under version 1 of `correlated`:

| Circuit | Shots | Stim's sampler | Now | From the error model |
|---|---|---|---|---|
| A 10% seam as `PAULI_CHANNEL_2`, d=7 | 1.0M | 49,301 | 49,454 | 43,326 (−12%) |
| The same, d=21 | 131k | 1,121 | 1,157 | 740 (−34%) |
| `PAULI_CHANNEL_1(0.04, 0, 0.06)`, d=7 | 1.0M | 122,579 | 122,506 | 122,321 |
| `HERALDED_ERASE(0.15)`, d=5 | 4.2M | 227,519 | 227,900 | 288,571 (+27%) |
| `HERALDED_PAULI_CHANNEL_1`, d=5 | 4.2M | 121,182 | 121,541 | 183,665 (+52%) |
| An `ELSE` chain on a repetition code | 4.2M | 189,441 | 189,264 | 551,687 (+191%) |

## Finding the cases

| Option | Verdict |
|---|---|
| Run Stim's sampler | Exact, but it costs by the gates: 1,600 shots/s at d=51, where the first generator made 48,000. It also can't start in mid-shot. |
| Tag the channels themselves | Stim turns some `PAULI_CHANNEL_1` into independent errors (0.1 becomes 0.1127) without saying which, and adds like cases of a chain as independent (0.32 for 0.4). Passes of a loop share a tag. |
| Find independent errors with the same distribution | They exist for the uniform and the biased `PAULI_CHANNEL_2`. The other four channels above would need negative rates. |
| Unroll a few passes with tags of their own | It needs a separate proof that the rest repeat. Not built. |
| **Probes and markers** | Chosen. Stim follows feedback and folds the loop, and so gives that proof. A billion rounds at d=51 take 3 to 8 s more than the model. |

`python/seamgrid/_probes.py` explains them. The decoder's model is unchanged, and circuits without such channels skip all this.

## Cutting the cases into rounds

A prototype taught the model's parser and unroller about groups, shortened the loop, and searched for a length at which the
noise and the model both repeat. That tied the noise to every step of a compiler that was about to be replaced.

`noise/compile.cc` asks the model only where rounds start. The places that an outer loop leaves steady follow from its first and
last detectors, and the period is the least common multiple of the loop's shift and the model's. Only the head, one period and
the tail are then visited, under their true numbers. A channel that flips observables and no detector sits where the text has
shifted to, so the prototype's refusal of those in long loops is gone.

The price is that such noise suits only lengths that differ from the source's by whole periods. A file fixes its length anyway.

## Drawing them

A group whose cases sum to P gets Poisson events with the mean −ln(1 − P), and only its first counts. So a round is still one
count and one random word an event. Drawing time, against the same circuit's independent model:

| | d=15, seam | d=15, all gates | d=15, erasure | d=33, seam |
|---|---|---|---|---|
| At first | 2.4 | 3.0 | 2.1 | 2.2 |
| Alike rounds share a table, and groups are chosen in lanes | 1.3 | 1.4 | 1.3 | 1.4 |

I had blamed the groups' bookkeeping. But Stim's loop has two rounds a pass, and leaves errors of one effect unmerged across
passes, so neighbouring rounds had different tables and were drawn one at a time. The two changes were not timed apart.

## Evidence

A table of cases gives the exact chance that any set of detectors and observables has odd parity. Scores are in standard
deviations, where chance alone gives an rms of 1 and a worst of about 4.

- Six memories, 2,500 to 7,900 sets each, 4.2M shots, drawn from the folded noise of a billion rounds in batches of random sizes:
  an rms of 0.90 to 1.02 and a worst of 4.0. The error model scores 9 to 27 and up to 97. An earlier build gave the `ELSE` chain
  1.21 and 4.4. Its sets overlap heavily, and the redraw with other random words gave 1.01.
- 792 random circuits with nested loops, feedback and long lookbacks, and 690,000 sets: the worst score is 4.5 for Stim against the
  table, and 4.1 for the generator. The error model scores over 6 on 202 of them. Three had no model to be cut by.
- Two of the last 47 long loops that Stim folds came out unrolled, in the prototype too. They are still exact, or refused at the limit.

`tests/sweep/test_exact_noise.py` and `src/noise/compile.test.cc` keep smaller runs of both kinds.

## Relatives

- **Far pieces.** A batch redraws the rounds whose errors reach into it. That reach was measured in a shot cut to about 20 rounds,
  so an error whose pieces lay further apart lost defects. The shot is now as long as the widest error.
- **The cache.** Its key came from one reading of a file, and Python read the file again. A rewrite in between left the wrong model
  under that key for good: 1,944 errors for 25. The one reading now goes to Python's input, and the key covers Python's own source.
- **Identity.** The model lacks errors that flip only observables, so two such noises had one `strong_id`. `noise_id` hashes all of it.
