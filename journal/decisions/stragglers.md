# Stragglers: stopped units, giant windows and cold memory

**Roofline.** A stopped unit must cost its window the time to notice, and one more decoding. It need cost other windows nothing. With one ideal queue the load would hold up to
95% busy (simulated); this pool held to between 75 and 90%.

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

So stopped units didn't show, but the worst stream missed 50 ms either way. A slow stream has a handful of windows in such a run,
so its p99 is its maximum. We suspected the stop of the clock, when all 400 streams send a last window at once. A later trace
showed [other causes](#where-the-heavy-nights-lag-went).

## Repeats can feed on themselves

On a machine short of cores every unit is late, and each repeat adds work. Repeats of late windows now get a twentieth of the
units' time, with half a second of credit. A stopped unit holds only 2 ms of work and one window, far below that.

## Giant windows

The kernel can't yield in the middle of a window, and teaching it to would slow every window. So each unit has a second thread
at low priority, and the operating system does the yielding. The same thread takes background streams.

Our first limit sent any window over 25 ms there. On the quiet machine an early kernel took 305 ns a defect, so ordinary
distance-51 windows would pass it and lose their priority. The limit is now 50 ms, or 10 ms for a stream with enough windows under way to
crowd the pool.

That was not enough on a running cluster. `bench/node_faults.py --faults giant` adds a d=51 stream at 2% bulk and 30% seam noise
to half the night. On the Zen 5 machine:

| Change | The others' worst p99, ms |
|---|---|
| None | 225, 220 |
| Two jobs on trust; long windows yield once two units are silent on their stream | 49, 57 |
| Rehearse the chain too (those two were the night's own first split windows, on cold memory) | 22, 25 |
| The first guess comes from the model, if that expects over 15 ms | 24, 29 |

Dense defects take three bits each, so a window's bytes promised 7 ms. It took 33 ms on a warm unit and 100 to 170 on a cold one.
Twenty of them were queued as ordinary work before the first result came, and each was repeated twice. The last row gained nothing
here, but a planner that spreads a window over all idle units needs it.

A machine 2.4 times slower (Zen 3, AVX2) missed before that last change: 86, 66 and 275 ms, against 40 to 51 ms undisturbed. It was
not timed again. With the portable kernel on the Zen 5, one node's prompt lane once stalled for 230 ms while its bulk threads
took their first 200 MB each. We didn't find what they waited for.

## The tail that wasn't a straggler

With no faults at all, `night.toml` at a quarter repeated about 370 windows on each node in 15 s. A trace showed windows
expected to take 3 to 11 ms using 45 to 95 ms of CPU time, nearly all in the first seconds. Each was a unit's first large window,
faulting in the kernel's scratch memory, which is slow on a virtual machine. Its repeat then went to another
cold unit and did the same.

Touching a fixed amount of memory at start would charge small workloads and 288-unit grids for it too. Instead idle units decode a
made-up window whenever a larger model arrives. In the next run the repeats were 7, 5 and 8, and the longest window
took 41 ms instead of 594. The machine's other load differed between those two runs.

## Where the heavy night's lag went

On a 32-thread AMD Zen 5 virtual machine, `heavy-night.toml` kept up but missed 50 ms. We stamped every window at each step, and
took a profile by the time since the start. After four seconds the longest lag was 39 ms, and the stop didn't show at all.

| Cause | How it showed | Cure | After |
|---|---|---|---|
| The node's thread touched the memory for its 256 MiB cache | A third of each such thread in huge-page faults for 1.3 s; worst p99 500 and 1,679 ms | Another thread touches the heap 48 MiB ahead | 38 ms, with the next row |
| Strict fairness | The busiest user queued for 466 ms while the median was 0: it waits until all others have caught up | Oldest first, until a user has taken 15 ms of every unit | Not timed alone; a simulated test |
| All cursors moved in the same moment | Syncs of 10 to 20 ms on all nodes, once a second, as segments were deleted | Each stream confirms at its own phase | Longest sync 7 ms |
| The sweep's one client thread | At scale 1.35 it ran or waited for a core 85% of the time, and saving a round took 14 to 217 ms at the median | One client for each 100 million defects/s, up to four | 7 ms |
| Uneven nodes | At 1.33, a longest lag of 252 ms after the first two seconds | Move streams at a tenth's difference, not a quarter's | 46 ms, in one run at 8% |

Tried without gain, in one or two runs each: units at niceness 5 or 8, or in the idle class, and 13 units a node in place of 10.
Touching the whole cache at the start was not built, since every small node would pay for it. Four clients at any load cost the
sweep 30 ns a defect in place of 20 at half the night.

Near the limit the first second still decides. Streams start on nodes chosen without regard to their work, and a node that falls
behind then has little spare time to catch up with. At scale 1.3 one run of 6 s held, and the next lagged 349 ms at first.

The generator and the checker take 9 of a client's 11 ns a defect, and no one function over a quarter of that, so we left them but
for one prefetch.

## A stall that fed itself

**Problem.** `hardware-clock.toml` stalled for 150 to 390 ms in about half of its runs, and rounds were refused. A probe beside it saw
no long pause and no slow sync, and one profiled run of 170 s had no stall.

**Wrong guesses:** the disk, and then TCP, since 200 ms is both its least timeout and BBR's pause. A trace of every system call over 15 ms
and every disk request over 30 ms showed none during a stall. The only retransmissions were probes to a client that wasn't reading.

The clue was in the reports all along: most stalls were in the first half second. Runs of 2 s then met it three times in four, which
made it cheap to profile. The client's thread was in page faults for up to 48 ms of each 50. This virtual machine takes about 7.5 ms to
find a fresh huge page, which is 270 MB/s. A client copied each batch twice for each of three replicas, into buffers that doubled, so a backlog
that grew at 107 MB/s needed new memory at 640 MB/s or more. Any hiccup that outgrew the buffers therefore made itself longer.

| Option | The longest lag in runs of 1 or 2 s, ms | Kept |
|---|---|---|
| Before | 93, 222, 282, 312, 351; four with refusals | |
| Queues share large payloads, and keep the rest in small parts (`FrameQueue`) | 50, 66, 67, 75, 84, alternated with those | yes |
| An idle pool rehearses on all units at once | 46 to 125, against 30 to 68 | no |
| The sweep waits 700 ms before it starts its clock | 40 to 82, against 45 to 120 | no: it helps only the sweep |
| That, and 200 MiB of heap touched ahead | 30 to 62 | no |

One of those runs still had a batch refused, at a lag of 125 ms. A writer's 8 MiB of unacknowledged rounds are 75 ms of this stream.
A larger window would lengthen a replica's tail, which must fit in one message, and let one user put more ahead of the others on a
connection. So the writer takes 32 MiB and still sends only 8. In eight more short runs, with lags up to 215 ms, nothing was refused.

Seven runs of 60 s then all held. What lag is left over 50 ms is in their first half second, on cold memory.

## One slow stream at 130 ms

In about half of the short runs of the night on a busy host, one slow d=51 stream had one window of 126 to 146 ms, which was its p99. Stamps at
each step showed why. Two units of its chain fell silent together, probably on cold memory. The rule above took that for a giant, and
repeated the window in the bulk lane, whose threads never rehearse: 108 to 118 ms of CPU time for an 8 ms window.

Rehearsing that lane too would double the units' idle memory. Instead a grid now counts as one stall, however many of its units are silent.
A real giant costs one more prompt unit before it yields. The worst stream of eight runs was then 27 to 37 ms.

Our first trace printed nothing, and we lost some time suspecting the client. Nodes drop their privileges, and couldn't write the file.

## Idle cores beside a backlog

On a busy host `heavy-night.toml` fell seconds behind while 8% of the machine was idle. The nodes' threads were 68% busy and waited
for cores like everyone else, and units ran dry, having only 2 ms of work ahead. The worst stream's p99, in ms, in alternated runs of 8 s:

| Work ahead | At scale 0.95 | At scale 1 |
|---|---|---|
| 2 ms | 360, 105, 590 | 6,357, 2,884, 729 |
| 5 ms | 305, 68, 446 | |
| 10 ms | 98, 71, 108 | |
| 2 ms and twice the thread's recent lateness, up to 10 in all (kept) | | 78, 295, 73 |
| That, with units at niceness 6; also in the batch class | | 97, 506, 83; 297, 129, 110 |

**Wrong guess:** that adapting would spare those beside a hog. A hog fills the machine, so the thread is always late, and the others' worst p99
went from 80 and 105 ms to 137, 169 and 179. Denying the extra to anyone past the allowance would also deny it to the heavy night's busiest user, who
needs it. So it is denied only while one user has had over half of the time, and others some. Beside the hog that gave 102 and 121 ms, and the heavy night
kept its gain. A shorter time slice for the node's thread gained nothing that we could see.
On a Zen 3 at scale 0.6, with all three of these changes, the worst stream went from 2,441, 1,237, 2,851 and 8,413 ms to 64, 100, 92 and 4,456,
the last pair on a busier host.

## Windows that kill units

A crash and a kill are counted apart. Three crashes on one job fail it explicitly, since otherwise it would restart units for
ever. Kills never fail a job: a test or an operator may kill units at any rate, and a false failure would be a wrong answer.
They only slow its attempts, in case it is exhausting memory.
