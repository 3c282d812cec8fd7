# Two devices that open one stream at once could both stop

A model that wrote none of the code found it, recording clients' requests. 0.3.0 has it too.

**How it shows.** A device is paused in `open_device`, and another opens the stream and works. The first wakes and is refused, and the second then hears that a newer consumer has opened it. Two that open at once need no pause.
Both get an error, and opening again works. Nothing was lost or wrong in the finder's runs.

**Cause,** by reading: a device opens a producer and then a consumer, and the two fences are independent. The first device's late consumer fences the second's, whose producer has fenced the first's.

| Way round | Why not |
|---|---|
| Check the producer before opening the consumer | The pause can follow the check. |
| Open the consumer first | The late producer then does the same. |
| Let a device whose producer is sound reopen its consumer | It would take the stream back from a real consumer that replaced it, and couldn't tell which cursor is its own. |
| Let replicas grant a consumer's claim only under a named producer | It needs upgraded nodes, and a replica that missed the new producer would still grant it. |

**Fix.** A device bids for the cursor only in a generation that it chose before it last proved its producer: see [opening](../../decisions/opening.md).

**Test:** `RacingDevices.OneGetsBothEnds`, and the script of this name.
