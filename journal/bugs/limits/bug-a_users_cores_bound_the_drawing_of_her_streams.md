# Drawing and checking a user's streams passed her `--cores`

**Found by** a model that wrote none of the code, reading what a generator charges.

**How it showed.** 200 quiet streams took 0.3 cores of a generator, for a user who may have 0.1. Only their decoding was limited, and that was cheap.

**Fix.** A user's streams share a budget on each generator: what decoding leaves of her limit, and at least a tenth. After each batch a stream rests until the debt so far is paid, so they take turns, and none polls. A rest doesn't make the machine late.
Only drawing and checking are timed by user, and are a quarter of the cost. Four times a second, the rest of their threads' time is charged in proportion.

| Tried | Cores in the first 10 s |
|---|---|
| A fixed charge for sending each batch | 0.18. Large batches of quiet rounds cost by the round. |
| Dividing the limit by the threads' recent overhead | 0.12 to 0.16. What the start took was never paid. |
| Charging the rest afterwards, and dropping it when no batch had been timed | 0.13 to 0.15 |
| The same, but carrying it over | 0.12 to 0.13, in eight runs |

**Rejected.** Going by the whole process's time would slow her streams for other users' loading and counting.

**Test.** Its script passes as it was. But each stream sends one batch before it pays, which weighs more on a slow machine. So the copy in `tests/bugs/replaced` leaves out the first 5 s, and has the same bound.

**Cost.** Streams whose decoding nearly fills their user's limit now fall behind. Without a limit, one batch in 16 takes one more lock.
Comparisons with the reference stay uncharged. All users share one thread for them, at a low priority.
