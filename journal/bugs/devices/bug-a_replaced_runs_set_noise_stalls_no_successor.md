# A replaced run deletes its successor's side stream: open

**Found by:** a model that wrote none of the code, racing three `open_program` calls that each brought other noise. The winner stalled about once in 400 tries on new streams.

**How it shows:** The winner opens, but the nodes refuse its rounds for "the new noise, which the nodes lack; set it again if this lasts". A call that blocks waits for ever. Nothing that was acknowledged is lost.

**Cause,** by reading: a run finds a side stream, proves that it is unfenced, and deletes it. A successor that opens between the last two steps takes that side stream as it is, if it has the right noise. That may be the one that the successor has just reserved.
Replicas keep a model only while a side stream or a saved round names it.

| Option, none built | Verdict |
|---|---|
| The successor deletes and creates the side stream again, so that a late deletion misses it | It closes the gap. But a user who holds more than her limit would lose the side stream, and be refused after the fence. |
| The same, only for one that it has reserved | Two racers with the same noise would then delete each other's, which is the likelier race. |
| The run sets its noise again by itself when the nodes say that they lack it | The likely fix. Each of a device's waits would have to do it, and may then wait for the catalog. |
| The catalog deletes a side stream only under the latest producer's epoch | The catalog doesn't know epochs. |

**Remedy:** call `set_noise` with the same noise, or open the run again.

**Script:** `tests/bugs/open/a_replaced_runs_set_noise_stalls_no_successor.py`.
