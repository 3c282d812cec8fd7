# Soft input couldn't choose between parallel edges

**Found by:** a model that wrote none of the code, testing clients.

**How it showed, and why:** At distance 2, one erased result was a logical error. Its edge took the new weight, but kept the observables that were likelier under the mean noise.
The first fix refused such circuits. That also caught Stim's colour code of distance 3, which had been decoded well.

**Fix:** For each such edge, each round sums the chances of each set of observables, and takes the likeliest, as the compiler would. That changes no edge, so the nodes need not know.
A device saves the choices in its batches' notes, so one that reopens the stream predicts alike.

**Test:** `tests/decode/test_parallel_edges.py`, against decoders that are built for the same probabilities, and the script.

**Cost:** Such an observable is final only at its shot's end. `decode_batch` takes such shots one by one.

## A plain consumer predicted otherwise

It reads no notes, so it went by the mean noise's choices. With each result of a distance-2 code erased in turn, it differed from the device in 2 shots of 16, at c5f07634.

`open_consumer` now refuses such a stream before it fences anyone, and `open_device` gives the same edges. Sending the notes along with the corrections would have changed the protocol, for codes that one fault defeats.

Two signs tell such a stream. A model with rivals shows it for any release's streams. But a noiseless result can have a choice that no error of the model shows, so a device with choices also saves a cursor that says so, before its first round.
**A wrong guess:** that any device's cursor already turned a plain consumer away. One may take over between shots.

**A device of 0.4.0 saves no such cursor,** so a stream of the second kind that only it had opened was still mispredicted. Its notes do have each choice.
So a plain consumer of any soft stream now reads the notes of each batch before it predicts, and stops at the first page of notes with a choice. That costs one request for each MiB of stored rounds, or for each batch when it keeps up.

| Other option | Why not |
|---|---|
| Refuse every soft stream whose cursor doesn't say that it has no choices | It withholds nearly all of 0.4.0's soft streams, which are predicted rightly. |
| Search the notes once, on opening | A device that is still running may make its first choice later. |

A C++ consumer gives only edges, which are right.

**Test:** `test_a_plain_consumer_is_refused_where_chances_choose_observables`, for both signs, and `test_a_plain_consumer_stops_where_the_chances_of_c5f07634_chose_observables`.
