# What the fixes cost the night

`night.toml` for 15 s at scale 1, on three nodes of ten units, with the commands of [the manual](../docs/performance.md#one-machine).
The two builds ran in turn on an otherwise idle virtual EPYC of 32 cores, after one warm-up each. Every run delivered all 30
million rounds, with none wrong or refused. CPU time is that of the whole run, with the nodes' start and the fits.

| Build | Runs | p99 lag, ms | Worst stream's p99, ms | CPU, s |
|---|---|---|---|---|
| f6cc9c6 | 4 | 21.2 to 22.0 | 30 to 34 | 241 to 260 |
| 82a791c | 4 | 516 to 598 | 675 to 730 | 262 to 272 |
| f6cc9c6 | 3 | 20.6 to 21.6 | 34 to 36 | 230 to 245 |
| cecd3e5 | 3 | 20.6 to 22.0 | 32 to 34 | 231 to 253 |

82a791c stalled at each stream's first batch: see [the shot that was too large](bug-a_quiet_shot_is_never_called_failed.md). Without
that, the fixes cost nothing that these runs can show. In the second pair's warm-ups, the worst stream had 60 ms under f6cc9c6 and 32 under cecd3e5.
The night wasn't timed as a job, whose generators take a shared lock and an allocation more for each task.
