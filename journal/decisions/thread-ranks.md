# Who gets a core when all are busy

## The problem

- A job without a clock took a colleague's lag from 9 ms to 9 s, though its threads had niceness 19. The generator was started with `setsid`. With autogroups, as Debian has them,
  Linux shares cores equally among sessions, and a niceness counts only within one. So only a daemon that outlives its parent gets a session now.
- On five 8-core machines a node's loop waited for a core for a quarter of the time, and its journal's thread for half, with two cores idle on average. A turn wakes several units at once,
  and a thread that wakes just then waits out a unit's slice, to the next 4 ms tick. One sync wakes its thread three or four times.

The floor is the wake-up itself: 8 µs beside the timer's slack of 50.

## Options

Real-time policies and a negative niceness need privilege. Since Linux 6.12 any thread may choose its slice, and one that wakes with a shorter slice than the running thread's takes the core if it isn't ahead of its share.

One node of four units on five Xeon cores, Linux 7.3, 374 streams of the big night at 775,000 rounds/s, 57% busy. Single runs of 8 s, all in one session. Waits are in seconds a second.

| | Journal waits | Client's loop waits | Node's loop waits | Units wait | Lag p50 / p99 / p99.9, ms |
|---|---|---|---|---|---|
| Default slices, 2.8 ms | 0.26 | 0.12 | 0.05 | 0.17 | 6.2 / 15 / 22 |
| 4 ms for units | 0.10 | 0.04 | 0.05 | 0.30 | 5.2 / 13 / 16 |
| 1 ms for loops and the journal | 0.07 | 0.04 | 0.05 | 0.26 | 5.2 / 13 / 15 |
| Both (chosen) | 0.08 | 0.04 | 0.06 | 0.32 | 5.4 / 17 / 47 |
| Both, and niceness 5 for units | 0.06 | 0.03 | 0.04 | 0.34 | 5.0 / 14 / 39 |

Either slice gives the gain here. The tails are single stalls on a disk that others used too, and weren't traced. Both are kept since they cover different threads: long slices let the kernel's
workers and a network's tunnel pass the units, and short ones let the loops pass model building and etcd.

- **A niceness for units** gains little more, and would give two thirds of their time away to any other program in their container.
- **`SCHED_IDLE` for units** has the same fault, and leaves no rank below them. Unlogged shots have it: niceness 19 still took an eighth as much as a bulk worker.
- **A slice of 100 or 500 µs** was worse than 1 ms in a bare test with turns of 400 µs (a mean wait of 99 and 73 µs against 60, and 4 ms at the worst against 0.1). The loop then loses its core in mid-turn.
  That may be why [300 µs](node-loop.md#what-held-the-tail) showed no gain.

The node's loop gains nothing. It uses 40% of a core, so beside a unit it is often ahead of its share. Only less work on it helps.

## When the machine is short

The table above is of a machine that is 57% busy. At 80% and more, loops that share cores equally with seven units fall behind, and every stream waits for them.
So units now have niceness 5, and bulk workers 15. [The runs](../measurements/many-machines.md#threads-that-wait-beside-idle-cores) were on separate machines.
