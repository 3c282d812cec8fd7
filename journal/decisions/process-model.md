# The process model

**Roofline.** Handing rounds to a unit and taking its edges back is two copies of about a byte a defect: an estimated 0.3 ns. This design took 3.3 on a
Zen 5, mostly in wake-ups. [scheduler.md](scheduler.md) has the design that followed.

Figures are from a shared 32-core Intel virtual machine unless they say "quiet machine", which is a 32-core AMD EPYC with
AVX2 only. On the shared one, other work kept the load between 20 and 40, so only CPU times mean much.

## The problem

`night.toml` asks for 125 million defects a second over 400 streams, from 1 round to 200 rounds a window. Units must be
processes that can be stopped or killed at any instruction. The node has one thread for sockets, the log and scheduling, so
anything that it does for each defect caps the machine.

## Decisions

**Units get the producer's bytes and return the consumer's.** The node copies about one byte a defect each way. That needed
two things of the codec: codes that concatenate, and blocks that can be skipped by their headers. Without the second, each
of 200 jobs cut from a 4 MB batch would copy and scan all of it.

**A job carries all that it needs.** We considered a shared arena, with jobs that point into it. It saves a copy, but a
stopped unit may wake and read a part that has been reused, so every read needs a check afterwards. Copies of the input
never showed in a profile, so we kept them. The same job then travels over TCP unchanged.

**Junctions.** A segment's first round needs the edges carried out of the window before. Waiting for them would make one
stream serial. A job takes them along if they are known, and otherwise leaves the round open for a second, tiny job whose
code is spliced in front. In `night.toml` at a quarter, 259 of 110,000 jobs needed one. In `hardware-clock.toml` nearly all
did, for 1% of the units' time.

**Private queues, not one shared one.** With a shared queue, a unit stopped between taking a job and saying so holds that
job, and perhaps the queue. Each ring has one writer and one reader. The same trap is in doorbells: the usual form, where the
ringer clears the "asleep" flag and then makes the system call, loses everyone's wake-up if the ringer stops between the two.
Ours lets only the sleeper clear it.

**Models in one sparse memory file, at offsets never reused.** Passing a descriptor for each model needs a socket that a
stopped unit fills, and opening `/proc/PID/fd` fails once a node drops privileges. With one inherited file, punching a hole
frees a model at once, whichever units still map it.

**Borrowed units look like local ones.** The other way was to hand whole jobs to another node's scheduler. That is fairer,
but a grid across machines would then need a second mechanism. As it is, pings, repeats and grids work unchanged, and the lender
only translates ids and declines when busy. Boxes on different machines talk through their nodes, which costs two extra hops
in shared memory beside a round trip of a millisecond.

At first any backlogged stream could borrow. On five 8-core machines with `night.toml` at twice its rate, all nodes were
backlogged, and borrowing raised a server's output from the 33 MB/s that corrections need to between 56 and 116, and made the overload worse. Now only a
stream that is most of its node's work borrows, and only from a node under half load.

## Wake-ups and affinity

Waking a unit cost the node's thread about 12 µs, 13% of its time. Server CPU in ns a defect, `night.toml` at a quarter, two
interleaved runs of each:

| Choice of unit | Runs |
|---|---|
| Least busy, starting from the model's own | 323, 312 |
| One that is awake with under 1 ms to do, else the model's own (chosen) | 300, 269 |
| The same, else the lowest-numbered | 283, 274 |
| The same with 2 ms | 246, 301 |

We had expected model affinity to matter, and it doesn't measurably: with 150 models on 10 units, caches are cold either way.
On a Zen 5 at the night's full load, in three interleaved runs of 6 s, the model's own unit gave 69, 75 and 73 ns, the
lowest-numbered 66, 67 and 71, and the one that slept last 69, 66 and 67. That looks like a gain, but the clients' cost, which the choice
can't affect, moved in step: servers took 4.1 to 4.3 times the clients' in every run. One binary alone ranged from 67 to 72.
Units don't spin by default. Only `bench distance` makes them.

## The planner's wrong first guess

The first planner split a window into as many as 16 boxes of about 1 ms. In `night.toml` at a tenth:

| Units | CPU time over the estimate for one unit | Median time of a window |
|---|---|---|
| 1 | 0.85 | 1.3 ms |
| 2 | 1.8 | 4.3 ms |
| 4 (2x1x2) | 2.6 | 9.3 ms |
| 8 (2x1x4) | 3.3 | 11.4 ms |

Larger grids had larger windows, but they were slower than the 1 ms promised, and took 57% of the units' time. A seam's
clusters are long in time, so cuts in time regrow them. The estimate also fed on itself: a costly grid made the stream look
costlier, which chose a larger grid. The planner now only parts X from Z. At distance 51 and 0.3% that took 1.4 times the CPU
for a window about a quarter shorter, so above 20% load it splits only windows over 5 ms, and above 50% none.

Each unit also built its own layout of boxes for each model, about 10 ms each and 7% of all unit time. The node now builds one
with the kernel's tables.

## What remains

The pool's own code takes under 3% of the units' time, and sleeping and waking about 10% at a quarter load. The rest is the
kernel and its steps, which run at about twice their cost in a benchmark of one model, because every window meets cold caches.
