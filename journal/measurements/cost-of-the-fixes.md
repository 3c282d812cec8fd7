# What the fixes cost the night

`night.toml` for 15 s at scale 1, on three nodes of ten units, with the commands of [the manual](../../docs/performance.md#one-machine).
The two builds ran in turn on an otherwise idle virtual EPYC of 32 cores, after one warm-up each. Every run delivered all 30
million rounds, with none wrong or refused. CPU time is that of the whole run, with the nodes' start and the fits.

| Build | Runs | p99 lag, ms | Worst stream's p99, ms | CPU, s |
|---|---|---|---|---|
| f6cc9c6 | 4 | 21.2 to 22.0 | 30 to 34 | 241 to 260 |
| 82a791c | 4 | 516 to 598 | 675 to 730 | 262 to 272 |
| f6cc9c6 | 3 | 20.6 to 21.6 | 34 to 36 | 230 to 245 |
| cecd3e5 | 3 | 20.6 to 22.0 | 32 to 34 | 231 to 253 |

82a791c stalled at each stream's first batch: see [the shot that was too large](../bugs/decoding/bug-a_quiet_shot_is_never_called_failed.md). Without
that, the fixes cost nothing that these runs can show. In the second pair's warm-ups, the worst stream had 60 ms under f6cc9c6 and 32 under cecd3e5.
The night wasn't timed as a job, whose generators take a shared lock and an allocation more for each task.

## The later fixes

The same, and then the same night as a job on the same cluster. The host was busy, so each row gives how long the machine's cores waited
for it during the whole run. Every run delivered all 30 million rounds twice, with none wrong or refused. CPU time is the nodes' and clients' while the clocks ran.

| Build, in order | Waited, s | Sweep: p99, ms | Sweep: CPU, s | Job: p99, ms | Job: CPU, s |
|---|---|---|---|---|---|
| f6cc9c6, warm-up | 61 | 23 | 208 | 176 | 265 |
| d18b7e9, warm-up | 77 | 82 | 217 | 94 | 248 |
| f6cc9c6 | 59 | 135 | 224 | 131 | 230 |
| d18b7e9 | 26 | 127 | 227 | 33 | 220 |
| f6cc9c6 | 2 | 20 | 178 | 16 | 197 |
| d18b7e9 | 3 | 22 | 197 | 19 | 234 |
| f6cc9c6 | 114 | 231 | 228 | 22 | 228 |
| d18b7e9 | 167 | 170 | 251 | 229 | 268 |

On a quiet host, three such runs of 10e0466 took 525 to 538 s of CPU in all, against 528 to 533. A mistake in the command lost their lags.

The sweep alone was then timed on 3d9cca6, on a host that was busier still.

| Build | Waited, s | p99, ms: the warm-up, and three runs | CPU, s |
|---|---|---|---|
| f6cc9c6 | 146 to 173 | 120; 340, 201, 237 | 220; 238, 233, 233 |
| 3d9cca6 | 86 to 270 | 408; 176, 121, 64 | 232; 235, 229, 227 |

The host's load decides these lags. Only one pair with lags was quiet, and there the fixes took 10% more CPU in the sweep and 19% more in the job. The other pairs
range from 6% less to 18% more.

## On a quiet host

The same sweep and job. The cores waited at most 8 s for the host in any run. Every run delivered all 30 million rounds twice, with none wrong or refused.

| Build, in order | Sweep: p99, ms | Worst stream | CPU, s | Job: p99, ms | Worst stream | CPU, s |
|---|---|---|---|---|---|---|
| f6cc9c6, warm-up | 26.1 | 65 | 209 | 17.2 | 29 | 214 |
| b0fcc68, warm-up | 22.5 | 34 | 204 | 17.8 | 35 | 225 |
| f6cc9c6 | 22.4 | 36 | 204 | 16.8 | 28 | 216 |
| b0fcc68 | 22.3 | 32 | 205 | 16.8 | 27 | 210 |
| f6cc9c6 | 21.4 | 36 | 194 | 17.2 | 28 | 216 |
| b0fcc68 | 22.0 | 37 | 197 | 17.8 | 30 | 223 |
| f6cc9c6 | 23.0 | 44 | 208 | 18.3 | 34 | 226 |
| b0fcc68 | 23.6 | 31 | 210 | 20.5 | 79 | 224 |

So the one quiet pair above was chance. One job of b0fcc68 had a stream over 50 ms, as did one sweep of f6cc9c6.

With the writer's shorter window and the lending of unclocked windows, and no warm-up:

| Build, in order | Waited, s | Sweep: p99, ms | Worst stream | CPU, s | Job: p99, ms | Worst stream | CPU, s |
|---|---|---|---|---|---|---|---|
| f6cc9c6 | 1 | 22.1 | 65 | 196 | 16.9 | 27 | 208 |
| 30c2c81 | 1 | 22.0 | 30 | 200 | 17.4 | 30 | 218 |
| f6cc9c6 | 4 | 22.0 | 32 | 200 | 18.4 | 32 | 224 |
| 30c2c81 | 13 | 26.9 | 33 | 216 | 17.7 | 31 | 220 |
| f6cc9c6 | 0 | 21.4 | 32 | 194 | 17.0 | 42 | 206 |
| 30c2c81 | 1 | 22.0 | 37 | 201 | 23.7 | 79 | 212 |

That is about 3% more CPU. Over both tables, two of the fixed builds' seven jobs had a stream at 79 ms, and none of f6cc9c6's passed 42. The cause wasn't traced.

With the stretched window, resumption numbers and the cap on draws, and no warm-up:

| Build, in order | Waited, s | Sweep: p99, ms | Worst stream | CPU, s | Job: p99, ms | Worst stream | CPU, s |
|---|---|---|---|---|---|---|---|
| f6cc9c6 | 8 | 23.7 | 51 | 205 | 16.8 | 28 | 207 |
| bc79c93 | 12 | 21.8 | 37 | 200 | 19.8 | 35 | 227 |
| f6cc9c6 | 19 | 25.7 | 40 | 210 | 17.3 | 27 | 216 |
| bc79c93 | 1 | 21.8 | 32 | 198 | 17.4 | 28 | 215 |
| f6cc9c6 | 21 | 22.4 | 41 | 201 | 25.0 | 37 | 230 |
| bc79c93 | 1 | 22.5 | 33 | 203 | 17.3 | 28 | 216 |

The two are level within these runs' spread, though f6cc9c6 met the busier host. The window was made smaller afterwards, and that wasn't timed.
