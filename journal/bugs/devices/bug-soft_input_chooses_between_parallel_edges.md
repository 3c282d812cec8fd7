# Soft input couldn't choose between parallel edges

**Found by:** a model that wrote none of the code, testing clients.

**How it showed, and why:** At distance 2, one erased result was a logical error. Its edge took the new weight, but kept the observables that were likelier under the mean noise.
The first fix refused such circuits. That also caught Stim's colour code of distance 3, which had been decoded well.

**Fix:** For each such edge, each round sums the chances of each set of observables, and takes the likeliest, as the compiler would. That changes no edge, so the nodes need not know.
A device saves the choices in its batches' notes, so one that reopens the stream predicts alike.

**Test:** `tests/decode/test_parallel_edges.py`, against decoders that are built for the same probabilities, and the script.

**Cost:** Such an observable is final only at its shot's end. `decode_batch` takes such shots one by one. A plain consumer of the stream reads no notes, and predicts by the mean noise's choices.
