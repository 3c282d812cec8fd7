# Upgrading under load

Streams of version 1 go to the reference decoder, since keeping the first kernel would have meant two of everything. The plan took
that for 45 times slower, and so expected upgraded nodes to hold `night.toml` at `--scale 0.05`. At first they didn't.

`scripts/upgrade-test` at that scale lost nothing: all 9,435,208 rounds were delivered, and none was wrong or refused. But 94 s of
rounds took 408 s more to drain. All figures here are from a 32-core machine with a load average of 80 to 230, so only their ratios mean much.

| Model, `plain`, in process | The release's kernel, ns a defect | The reference |
|---|---|---|
| d=15, 0.4%, 45 rounds | 51 | 2,283 |
| d=27, 0.3%, 81 rounds | 52 | 2,961 |
| d=39, 0.5%, 400 rounds | 82 | 12,470 |

So 45 holds for small windows. Large noisy ones grow a giant cluster for many ticks, and each tick went over every vertex reached so far.
The scheduler also guessed the kernel's cost for these streams, so each one's first windows were late, and were retried up to three times.
Clients then hedged, and each new subscription began with the same guess.

Three clusters ran side by side, each under the release's sweep of the night at `--scale 0.004` for 30 s:

| Nodes | Servers' CPU, µs a defect | Retried windows | Median lag, ms |
|---|---|---|---|
| As they were | 12.8 | 1,100 | 246 |
| A first guess 80 times higher for version 1 | 10.6 | 373 | 35 |
| Also, a tick visits only active clusters, drops filled edges, and skips a vertex until an edge of it can fill | 7.9 | 309 | 24 |

The second change gains under 10% on small windows, and 1.3 to 2 times on d=39 at 0.5%. It gave the release's edges, or its failure, on 6,000
decodings of 500 random graphs. The night at `--scale 0.05` would still have needed about 50 such cores.

## Flat arrays

**Wrong guess:** that only a kernel would close the gap. The pass made a list of 40-byte links for each vertex that it reached, a map for each
tick, and a list for each detector of each kind of round, in every window. It now has one array of arcs for each kind, a byte of reach for each
vertex, a forest of the reached vertices alone, and drops a vertex whose edges have all filled. These were changed together.

| Model, in process, ns a defect | `plain`, before | After | `correlated`, before | After |
|---|---|---|---|---|
| d=15, 0.4%, 45 rounds | 2,877 | 1,242 | 7,838 | 3,078 |
| d=15, 0.1%, 45 rounds | 3,610 | 1,249 | 7,517 | 2,989 |
| d=27, 0.3%, 81 rounds | 5,236 | 1,523 | 10,560 | 5,614 |
| d=39, 0.5%, 200 rounds | 8,243 | 3,120 | 18,223 | 11,100 |

That is one run each, at a load of about 90. It gave the release's edges, or its failure, on 9,788 decodings of those models, a d=5 one and 600 random graphs.

At `--scale 0.05`, with 18 low-priority units at a load of 105 to 120, all 7,355,022 rounds were delivered and none was wrong or refused. The median lag
was 214 ms, but the worst was 40 s, and 74 s of rounds took 16 s more to drain. So **on that machine it still fell behind**. These streams end with the
sweeps that opened them, and the changelog says to finish large sweeps first.
