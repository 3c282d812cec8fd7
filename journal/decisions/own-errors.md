# Checking Stim's decomposed model against the circuit

## The problem

Without exclusive channels, a sweep drew from the decoder's model, on the belief that decomposing only adds `^` to an error.
On a repetition code of distance 35 with one burst of 34 detectors, a sweep counted 190 errors where Stim's samples of the circuit gave 806.
Stim 1.16 keeps 32 detectors of an error that has 33 to 63.

Was that the only such fault? We compared the decomposed and the whole model of 1,500 random one-round circuits on two to five Bell pairs.
Stim refused 221, and **303 of the others differed**, all that we read in the same way: where a channel has a case that flips an observable and
no detector, its decomposed cases lose or gain that observable. A development build of 1.17 gave the same counts, though it no longer cuts bursts. So a test for long errors would
have missed most of the kind.

## Options

| Option | Verdict |
|---|---|
| Refuse errors of over 32 detectors | Misses the observables, and whatever the next Stim does. |
| Always draw the whole errors through `compile_noise` | Right, but it orders and folds errors otherwise. Every point would get another id and other seeded noise, and the built-in circuit's one device would no longer suit every length. |
| Mend the model with a decomposer of our own | The decoder would no longer have what sinter's decoders get, and stored streams would not resume from their circuits. Not built. |
| **Compare, and draw the whole errors where they differ** | Chosen. Equal noise keeps its tables, ids and seeds. |

`noise/unmatched.cc` hashes each error's targets with the loops and shifts before it, and compares the summed chances. It unrolls nothing.
If a later Stim folds the two models otherwise, they count as different, which errs to the safe side.

The decoder keeps Stim's model, so the count is what `Decoder.from_stim_circuit` gives on Stim's samples. **A wrong guess:** that nothing
more was needed. If a dropped detector has no other edge, no correction exists. The sweep did fail, but left a row whose hardest shots were
discards. Such a circuit is now refused beforehand.

## Old results

The cache's key covers the Python source, so no old device is found. Changed noise has another `noise_id`, so old rows are never added to new ones.
The device also knows the id of the noise that 843e18f drew, and a sweep marks that point as superseded. `tests/stored/sweep-v3-burst` has one such point,
and one that was right and keeps its id and its seeded count.

## The cost

Stim analyzes the circuit twice. `sweep --check` at distance 51 with an empty cache took 6.7, 6.9 and 6.2 s before, and 10.5, 10.2 and 10.8 s after,
in turns on three cores of a busy machine. With a warm cache it costs nothing. Checking the built-in circuit only at a small distance would save that,
at the price of a second path that trusts Stim.

The doubled text also broke a sweep under a limit on the size of files, since Python printed into a memory file. It now prints into a pipe.
