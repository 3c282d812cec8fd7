# Stragglers: stopped units, giant windows and cold memory

"Quiet machine" is a 32-core AMD EPYC virtual machine with AVX2 only, whose host had other tenants. Other figures are from a
shared 32-core Intel one under a load of 20 to 40.

## A stopped unit

A unit stopped for a second delays every stream with a window on it, and with in-order delivery all their later windows too.

Options:

- **Ask the system** whether the child is stopped. It sees SIGSTOP and nothing else: not a starved unit, a hung one, or one on
  another machine. Not built.
- **Repeat whatever is late.** On a grid all boxes are late together, so this can't tell which unit to avoid. Not built.
- **Ping, then repeat** (chosen). A box that waits for a neighbour returns the ping, and only the stopped unit doesn't. The two
  steps also keep a pause of the node's own thread from blaming its units.

`build/src/pool/pool_perf` runs 36 clocked streams of distance 15, 27 and 51 on 8 units for 10 s. One run on the quiet machine:

| Trouble | Worst stream's p99 lag | Windows repeated |
|---|---|---|
| None | 33 ms | 12 |
| Some unit always stopped, 500 ms each, no repeats | 1,003 ms | 0 |
| The same, with repeats | 33 ms | 57 |
| Some unit always stopped, 50 ms each, with repeats | 43 ms | 501 |
| A distance-51 stream at 2% bulk and 30% seam noise, offering far too much | 44 ms | 33 |

`bench/stopped_units.py` runs `night.toml` at half rate on three nodes, with some unit always stopped for 50 ms to 5 s and three
in ten of them then killed. Three runs of 15 s each way on the quiet machine, with nothing wrong or refused in any:

| | p99 of all rounds, ms | Worst stream's p99, ms |
|---|---|---|
| Units left alone | 22, 90, 26 | 61, 140, 51 |
| Units stopped and killed | 29, 22, 23 | 58, 47, 65 |

So stopped units don't show, but the worst stream misses 50 ms either way. A slow stream has a handful of windows in such a run,
so its p99 is its maximum. We suspect the moment when the clock stops and all 400 streams send a last window at once. Long
windows now start first in a burst; that passes a simulated test, and we have no clean measurement of it.

## Repeats can feed on themselves

On a machine short of cores every unit is late, and each repeat adds work. Repeats of late windows now get a twentieth of the
units' time, with half a second of credit. A stopped unit holds only 2 ms of work and one window, far below that.

## Giant windows

The kernel can't yield in the middle of a window, and teaching it to would slow every window. So each unit has a second thread
at low priority, and the operating system does the yielding. The same thread takes background streams.

Our first limit sent any window over 25 ms there. On the quiet machine an early kernel took 305 ns a defect, so ordinary
distance-51 windows would pass it and lose their priority. The limit is now 50 ms, or 10 ms for a stream with enough windows under way to
crowd the pool.

## The tail that wasn't a straggler

With no faults at all, `night.toml` at a quarter repeated about 370 windows on each node in 15 s. A trace showed windows
expected to take 3 to 11 ms using 45 to 95 ms of CPU time, nearly all in the first seconds. Each was a unit's first large window,
faulting in the kernel's scratch memory, which is slow on a virtual machine. Its repeat then went to another
cold unit and did the same.

Touching a fixed amount of memory at start would charge small workloads and 288-unit grids for it too. Instead idle units decode a
made-up window whenever a larger model arrives. In the next run the repeats were 7, 5 and 8, and the longest window
took 41 ms instead of 594. The machine's other load differed between those two runs.

## Windows that kill units

A crash and a kill are counted apart. Three crashes on one job fail it explicitly, since otherwise it would restart units for
ever. Kills never fail a job: a test or an operator may kill units at any rate, and a false failure would be a wrong answer.
They only slow its attempts, in case it is exhausting memory.
