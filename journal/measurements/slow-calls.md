# Slow commands and calls

About 35 commands and calls were timed on a small and a large input, on three cores of an EPYC whose load was over 100. So the figures are CPU seconds, with those of child processes. The wall time was up to four times as long.

## What was mended

Each is the range of three runs, in turn with the build before.

| Call | Before | After | Cause, and cure |
|---|---|---|---|
| `job.stats()`, 108 points with saved failures | 2.5 to 2.9 | 0.07 to 0.11 | It drew the failed shots again, and threw them away. |
| `--check` of the night, cached | 4.9 to 5.8 | 1.2 to 1.7 | Two thirds was SHA-256: the limits hashed each model for every user and limit. They now compare models by content, which differs early. |
| `--check` of 108 small points | 13.8 to 14.1 | 1.4 to 1.6 | Each point was counted for 0.1 s, longer than the sweep took. It now stops at 50 errors. |
| `--check` of 24 points up to d=51, again | Crashed after 27 to 30 | 3.9 to 4.2 | Rare points were split again. The cache now keeps what splitting showed. The first check still takes 30. [The crash](../bugs/splitting/bug-giving_up_a_plan_corrupts_no_heap.md) was a bug of its own. |
| `num_edges`, d=15 and 45 rounds | 9.5 to 10.6 | 1.8 to 2.5 | A second parser in Python. The compiler's now groups the errors. |
| The first `return_weight` after it | 2.8 to 3.5 | 0.7 to 0.8 | It merged boundary nodes in a graph that has none. |

The graph's arithmetic stays in Python and in its order, since stored streams of edited graphs depend on its rounding. 4,000 random models gave the same graphs, bit for bit.
In one run, the new parser alone gave 3.2 s. Pausing Python's collector, which searched a million new containers for cycles, then gave 1.7.

**A wrong guess:** that `analyze --json` was still slow. It takes 0.6 s for 108 points.

## What is still slow

Single runs.

| Call | CPU s | Where it goes |
|---|---|---|
| A sweep's plots and fits, or `job.fetch`, for 108 points | 9 to 11 | Matplotlib. `--plots=false` leaves them out. |
| `Program`, d=15 | 9 | Not traced. |
| `Decoder(circuit)` or `Device`, d=51 | 5 to 6 | Mostly Stim, since compiling its model takes only 0.6 s. |
| Decoding after `add_edge`, d=15 | 6 | The graph is written as text, and compiled again. It wasn't timed after the changes above. |
| `submit` of the cached night | 5.6 | It sends 485 MB, and waits until a majority has synced them. |
| Three nodes, from that `submit` until the clocks start | 17 each | A quarter is zeroing new pages, a fifth building the kernel's tables, and a tenth SHA-256. |

All others took under 2 s.

**The night's start misses its goal** of 2 s for `submit` and 5 s to the clocks: on 25 machines it was 5 to 7 s, and 5 to 6 s more. The bytes are the floor, since 485 MB take 3.9 s on a gigabit link.
`zstd -1` shrank the largest cached model 3.4 times, in 0.1 s. Sending that form, or keeping models on the nodes from one job to the next, would lower the floor. Neither was built.
On five busy virtual machines it was 13.3 s, and 13.5 s more. [An idle machine](#on-an-idle-machine) shows the phases.

**The night's first models** take 365 CPU s, so about 45 s on eight cores. At d=51, 91% is Stim and its Python, and 9% our compiler. Stim runs twice, since [decomposing can change an error](../../docs/noise.md#what-is-drawn), and that check is worth its time.
So this is near the floor for anything that asks Stim about the whole circuit. Only deriving large models from small ones would be much quicker.

## On an idle machine

Wall seconds on 32 idle cores of an EPYC, in three runs. No code was changed for these.

| Call | Seconds |
|---|---|
| `analyze --json`, 108 points | 0.52 to 0.73 |
| `job.stats()`, 108 points with saved failures | 0.07 to 0.08 |
| `--check` of those points | 0.23 to 0.27 |
| `--check` of the night, cached | 0.40 to 0.52 |
| `num_edges`, d=15 and 45 rounds, in CPU seconds | 1.29 to 1.79 |

The night was submitted to five new local nodes with TLS, which share one disk (`bench/job_start.py --tls`). The phases are from the files' times.

| Phase | Seconds | Work |
|---|---|---|
| `submit` reads and checks 90 models | 0.5 | |
| It saves them on three nodes | 3.2 to 4.2 | Six pieces at a time, each through a node and on to two more |
| Each node fetches the two fifths that it lacks | 1.0 to 1.5 | |
| Each generator hashes and checks all | 0.6 to 1.5 | Four threads |
| Each node builds the kernel's tables, and the streams open | 1.6 to 2.4 | Four threads |
| The clocks' head start | 1.0 | |

Of a node's 15 CPU s, on a busy machine, a fifth was new pages, a fifth the kernel's stencils, an eighth SHA-256 (about five passes), and an eighth TLS. So no one step is the cause: each is in proportion to the bytes, of which nine tenths are the decoders' models.

Three changes were tried, each alone, in turn with the usual code:

| Change | `submit` | Until the clocks start |
|---|---|---|
| None | 4.7, 3.7, 3.7 | 6.4, 4.5, 4.2 |
| No process hashes the same bytes twice | 3.7, 3.9, 3.6 | 4.4, 5.3, 4.1 |
| Eight threads load, in generators and nodes | 3.7, 4.2, 4.0 | 4.0, 5.1, 4.4 |
| Twelve pieces at a time | 3.1, 3.1, 3.3 | 4.4, 4.2, 5.6 |

None was kept. The last gains half a second here, and can gain nothing on a gigabit link. Hoisting the stencils' inner loop gave the same tables, and no gain that a busy machine could show.
Asking a node for a model by its hash would help only while another job has it, since a run's end deletes its models. It would also let a user claim another's model by its name.
So `submit` in 2 s needs smaller models, or nodes that keep each user's models between jobs.
