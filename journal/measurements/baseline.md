# The baseline, and the gain over it

**Roofline.** The night's floor is an estimated 17 ns a defect on a Zen 5: 10 for a unit's job, 3.3 for three nodes and their queues, and 3.5 for the
sweep. The first release took 100 there. [node-loop.md](../decisions/node-loop.md) has each stage beside its floor.

**The baseline is `b851700`**, which added `seamgrid sweep`. It is the first commit that runs the whole job: `night.toml`'s 400
streams through three nodes, the log and grids of units, with every correction checked.

## The finished system

Alternately, three turns each, by the [method](#method) below, on a 32-core Zen 3. The last column is `e71e3c7`; later commits changed only
fault handling and a benchmark. Nothing was wrong or missing.

| Scale | | baseline | finished |
|---|---|---|---|
| 0.5 | Worst stream's p99, ms | 87, 85, 119 | 43, 41, 49 |
| 0.5 | Servers' ns a defect | 265, 262, 260 | 153, 161, 175 |
| 0.5 | Clients' ns a defect | 75, 74, 73 | 34, 36, 39 |
| 1 | Worst stream's p99, ms | 13,342, 12,780, 15,139, with refusals | 40, 35, **157** |
| 1 | Servers' ns a defect | 262, 252, 258 | 153, 153, 154 |

The cores waited 28 s in all for their host in the finished system's third turn, and under 2 s in its others. An earlier set, of `65a7b7d` on a
noisier host, had worst streams of 6,259, 114 and 82 ms against 56, 44 and 50 at scale 0.5, and 15 to 21 s against 77, 41 and 181 ms at 1.

On this processor the servers' cost has not moved since `b520f49`, below. The kernel's later gains showed only on a Zen 5 ([kernel.md](../decisions/kernel.md)).

## The first gain

The rest of this page compares the baseline with `b520f49`.

A scale *keeps up* if nothing is wrong, missing or refused and the backlog grows by less than 0.5% of the offered rounds. It
*holds* if every stream's p99 lag is also within 50 ms. We tried scales 0.125, 0.25, 0.5 and 1, three times each, for 15 s.

| | baseline | `b520f49` |
|---|---|---|
| Highest scale that keeps up | **0.5**, in all three runs; 1 never did | **1**, the highest tried, in all three |
| Highest scale that holds | **none**: its best run's worst stream took 74 ms | **1**, in two runs of three; the third took 67 ms |
| Servers' ns a defect at 0.5, median (range) | 250 (249 to 251) | 157 (156 to 178) |
| Clients' ns a defect at 0.5 | 73 (73 to 74) | 35 (35 to 39) |
| p99 lag over all streams at 0.5, ms | 45 (43 to 47) | 17 (17 to 20) |

The gain that these runs support is 1.6 times in the servers' CPU and 2.1 in the clients', at the highest load that both carry.
The scales are too coarse to say that capacity doubled: the baseline's limit is between 0.5 and 1, and we didn't seek the other's.
`b520f49` held no scale in all three runs, and missed at 0.25 in all three, by 0.2 to 8.3 ms.

## Method

A virtual machine that ran nothing else, on a shared host: 32 cores of an AMD EPYC without AVX-512, and 125 GiB. The three nodes
and the clients share it. Each commit was built by `scripts/setup`, and an untimed 1 s sweep filled a model cache of its own.
Then the commits took turns, baseline first, each turn running the four scales in order with the workload's own seed:

    build/seamgrid sweep night.toml --out FRESH_DIRECTORY --seconds 15 --scale SCALE

## Every run

Each cell gives the three turns in order. No run had a wrong, missing or refused round. Lags are in ms, the backlog's slope is
in rounds a second (scale 1 offers 2,000,000), and CPU is in ns a defect.

| commit | scale | slope | lag p50 | lag p99 | worst stream's p99 | streams past 50 ms | servers | clients |
|---|---|---|---|---|---|---|---|---|
| baseline | 0.125 | 35, 46, 32 | 10.5, 9.3, 12.2 | 39.2, 36.6, 41.5 | 82.2, 90.6, 89.9 | 124, 139, 158 | 537, 512, 557 | 130, 127, 134 |
| baseline | 0.25 | -43, -132, -171 | 14.3, 14.8, 15.2 | 37.9, 42.0, 56.3 | 84.1, 78.7, 114.5 | 46, 100, 272 | 330, 332, 340 | 84, 84, 88 |
| baseline | 0.5 | -7, -128, -104 | 10.7, 10.9, 12.2 | 46.6, 43.3, 45.1 | 73.6, 80.6, 94.6 | 86, 39, 95 | 250, 249, 251 | 73, 73, 74 |
| baseline | 1 | 440k, 497k, 595k | 2638, 2998, 2802 | 10748, 11272, 11862 | 11266, 11797, 12318 | 400, 400, 400 | 234, 242, 239 | 51, 52, 53 |
| `b520f49` | 0.125 | 42, 66, 46 | 6.0, 6.1, 6.4 | 15.7, 15.6, 16.5 | 48.2, 52.8, 47.0 | 0, 1, 0 | 220, 227, 242 | 64, 65, 69 |
| `b520f49` | 0.25 | 42, 53, 6 | 7.2, 7.4, 7.5 | 16.5, 16.6, 17.8 | 50.2, 58.3, 53.0 | 1, 7, 11 | 186, 184, 196 | 45, 45, 47 |
| `b520f49` | 0.5 | 10, 21, 341 | 8.0, 8.1, 8.3 | 16.9, 16.8, 19.5 | 46.5, 40.7, 66.5 | 0, 0, 12 | 157, 156, 178 | 35, 35, 39 |
| `b520f49` | 1 | -133, 658, -1907 | 10.2, 11.2, 13.5 | 19.8, 22.9, 34.3 | 41.4, 45.4, 67.3 | 0, 0, 20 | 156, 158, 161 | 31, 32, 33 |

## Short runs weigh the stop

When the clock stops, every stream's last windows arrive together (see [windows.md](../decisions/windows.md)). A slow stream has only a few
windows in 15 s, so that burst sets its p99; in the workload's full 300 s it weighs a twentieth as much. `b520f49` reports the p99
of the rounds delivered after the stop: 45 to 53 ms at scales 0.125 and 0.25, within 9 ms of the worst stream's each time, and 39
to 45 ms at 0.5 and 1. So a lighter load is no safer here. It doesn't explain the two runs at 67 ms, whose stops took 40 and 42.

The baseline's lags include the same burst, and it might hold some scale over 300 s. We didn't run that. Nor do 15 s show what
builds up slowly, and no node was killed in these runs.

## Where the gain came from

This is read from the commits between the two; we didn't time them one by one here.

- **Cache misses.** With 400 streams, a window usually meets a cold model. Tables were kept in the cache and shared between layers
  and between circuits (`eef7a38`, `8d7798d`, `3544234`), and the checker prefetches (`ea689ae`).
- **Work for each defect.** The Rice code and the growth report were vectorised, edges are sorted by radix, links are shortened
  while merging, and quiet ticks are skipped (`745cdc8`, `3783bbe`, `25a5d48`, `4b6c52a`).
- **Grids.** Units share one layout instead of each building it, and a busy pool splits only long windows, and only in two
  (`acef979`, `e5214ac`, `c12b897`).
- **Wake-ups and system calls**, which weigh most at low scales: awake units are preferred, socket writes and syncs are paced, and
  the journal is written directly into reused segments (`c12b897`, `da580f5`, `061b516`, `6e1cebf`).
- **The lag's tail.** Idle units rehearse the largest windows, and a burst's long windows start first (`ea962bf`, `140938b`).
- **Clients.** The generator's tables are on huge pages, and its workers are woken less (`3a72a32`, `7129aae`).

## Full-length runs

`dc3fe69` ran the night's whole 300 s on the same kind of EPYC, once at each scale. At 0.25,
with a node killed halfway, 2 of 400 streams had a p99 over 50 ms, and the worst had 52.5. The longest lag was 61 ms, and the
burst at the stop had a p99 of 57, so that burst is the likely cause even at this length. At scale 1 it kept up, with 93
streams over 50 ms and the worst at 73. That run's cores waited 50 s in all for their host, against under 2 s in the others.

On the Xeon, the run at 0.25 had 46 streams over 50 ms, with spikes every 12 s or so. We suspected the journal's segments, but
the period was that of a soak on the same machine. With the soak ended, 9 streams missed. In a third run, of 85 s, a real-time
probe on each core stalled for 38 to 125 ms on most cores at once, at the time of the worst lag, 195 ms. Two smaller spikes had
no such partner, and are unexplained.
