# A stored device with a `rec` across its loop no longer opened

**Found by:** the author of the fix that refuses other lengths of such a circuit.

**How it showed, and why:** That refusal came before any look at the stream. Its tally and its updates were out of reach, and in mid-shot Python's consumer refused it too.

**Fix:** It opens if the stream's last shot has that length. It gives its position, state, edges and predictions, and can be sealed and closed. More measurements get the same refusal.
Its shots are `failed`, also under the circuit's own length, which had given their wrong observables. The result that the `rec` should have named was never saved, so they can't be mended.

To see whether sound shots are failed too, we stretched circuits of seven kinds, with 3 to 21 rounds, under both releases. 0.3.0 took 92. The three that are now refused are just those that it answered wrongly.

**Test:** `test_a_device_of_c689fd7a_with_a_rec_across_its_loop_opens`.

**Cost:** One call for each update.
