# The scheduler: units pull, and shares decide who waits

## Roofline

The scheduler does no work for each defect. Its limits are two.

| | Floor | Reached |
|---|---|---|
| Units busy while the load holds | 95%, with one ideal queue (a simulation on the night's trace) | Not measured apart from the node's loop: see [the night](node-loop.md) |
| The node's thread, for each job | A copy of its rounds, two cache misses and no system call: about 0.3 ns a defect | Not measured apart. No function of the pool takes 1% of that thread's profile. |

## The problem

The old pool chose a unit for each order. To do that well it kept a roster of backlogs, gave out work ahead, lengthened that when its own thread was late, shortened it
again for hogs, pinged late units to learn which to avoid, kept models on the same units, and rehearsed. Five rules sent a window to the low-priority thread. Each had been added for one bad run, and
44 tests passed with four of them switched off.

It also couldn't start a grid under load. Each box waited behind its own unit's backlog, so the planner used only idle units, and grids took 2 to 11% of the night and none above half load.
And shares had no weights or limits, and didn't reach across the two threads: a clocked hog left an unclocked colleague a tenth of the time.

## Options

| Option | Verdict |
|---|---|
| Keep choosing units, with better rules | The tail study tried several, and none held more load. A box would still wait about half a job for its neighbours. Not built. |
| One queue in shared memory that units take from (chosen) | No roster, look-ahead, pings or affinity. A stopped unit holds one order and takes no more, so nobody needs to know which it is. |
| A shared futex for idle units | The system would skip stopped ones for us, but a unit must also be woken for its own rings. A bitmap of sleepers reuses the doorbells, and wakes the lowest, whose memory is warm. |
| Claims inside the order's own memory | A unit that stops before its swap could write into a reused block. Claims live in a ring of entries that carry their ticket. |
| Close junctions in the node's thread | It saves a job and a turn, but a poison window would then crash every node. They get a queue of their own instead. |

A grid is consecutive entries, and a unit takes nothing later until all are taken. That is gang scheduling with no further mechanism, and two grids can't each hold half of what they need.
Of a gang, a unit prefers the box that matches its own number, so an idle pool gives each box the same unit as before.

**What it lost:** a model no longer keeps to the same units. The tail study measured no gain from that, but running one model's jobs back to back is worth up to 14% of the new kernel's time. It is untried.

## Shares

Three designs were worked through on paper, and the last was built.

1. *Demote whoever is late.* After a pause everyone is late, and the busiest user then waits for all others to catch up.
2. *Compute max-min shares from measured rates.* It needs the pool's capacity, which isn't its number of units when three nodes and a sweep share the cores.
3. *Virtual time.* All work is charged to its owner. The virtual time is that of the least served user whose work waits. Whoever is an allowance ahead of it, or has that much unfinished, is past their share.
   When nobody waits, all debts end. It needs no capacity, and has one constant.

Work within a share is first come, first served, and all other work is one fair queue on the low-priority threads. In the simulated tests, four users who ask for everything in four different ways each get 1.0 ± 0.1 of four units.

**Wrong guess:** that the allowance should count responsive units. In a pause of the whole machine none is, so the allowance shrank, and the busiest user's lag was 225 ms in place of under 37. The simulated test of a pause found it.

**Not done:** shares are kept by each node. A user with one stream is served by one node, and a user with forty by all, so across a cluster they aren't equal.

## Grids under load

Measured on a Zen 3 with 32 virtual cores, three nodes of ten units, the whole night for 8 s, one run each:

| | Defects on grids | Units' cores | Servers, ns a defect | Worst stream's p99 |
|---|---|---|---|---|
| No grids | 0 | 10.0 | 92 | 43 ms |
| Every window over 2 ms on a chain of two | 33% | 12.5 | 115 | 81 ms |

So in the service a chain of two cost about 1.75 times one unit. The study's 1.25 was for one model on cores of its own. Here the tables are cold on both units, and a unit that loses its core stalls its neighbour. On a machine with three
runnable threads for each core, the same policy left the units waiting most of the time, and fell 20 s behind.

The old cure was to stop cutting time for 200 times any delay. The next was a budget: a busy pool spent 4% of its work on what grids add, and they took 5% of the night.
[grids-in-service.md](grids-in-service.md) has the cause, and what replaced the budget.

## Two faults that only load showed

- The search for late attempts walked all that were queued. Under overload that was 31% of the node's thread. It now walks only those that run, which are at most two for each unit.
- One large window made its stream look as if it had outgrown the pool, so nodes sent each other models: 2.6 to 6.6 MB/s beside 9 MB/s of rounds. A stream must now keep half of the units busy.

## The rules in full

### Planning

| Other streams' load, over the last 100 ms | A window is cut into |
|---|---|
| None | Boxes of 0.1 ms or more, on as many units as keeps the pool under 75% busy |
| Up to 10% | Fewer and larger boxes, in proportion |
| More | A box for each unit that it has to spare under 75% load, or else two, if each is 1 ms or more for each 10% of load |
| Any | At least so many that none takes over 8 ms or has over 2.2 million detectors, if there are that many units |

A grid takes more CPU time than one unit, and stalls whenever one of its units lacks a core. So two measurements lengthen those boxes, up to 25 ms. None is
shorter than the wait in the queue. And they grow with the share of their time that units are *starved*: without a core, or asleep for a neighbour.

The planner's grids are [chains](../../docs/internals/grid.md#chain). A leg that isn't its window's last gets only what the last row demands, and no box shorter than its scout. A grid asked for with `--grid` is used for every window. If it finds too few units for ten
seconds, or is declined or stalls for that long, its windows go to one unit. So do a background stream's whose boxes would take over 25 ms, from the moment
that a window with a clock arrives until none has for ten seconds. And whatever was expected, every background grid, a borrower's too, leaves its window
to one unit once work with a clock has waited 25 ms for a prompt worker.

The system may wake two units on one core while others are idle, which makes a chain several times slower. So units show each
other their cores, and one that polls moves off a shared core to a vacant one. None is pinned. A box polls for its neighbours for 2 ms before it
sleeps, and yields its core only if one of them may be waiting for it.

### Late and dead units

| Event | What the pool does |
|---|---|
| A prompt window takes no step of the kernel for half of a box's expected time and 2 ms | Takes a core to have stalled, and starts a second attempt beside it, on as few units as will do. The first result wins. Windows of over 2.2 million detectors are exempt. |
| An order takes no step for twice its expected time and 10 ms. Prompt steps count only for 250 ms. | It is late. The pool retries it unless it just has, and cancels a grid. If the grid was asked for, those in the queue are withdrawn too. The timeout doubles with each attempt, and is 250 ms for bulk work and for a grid that was asked for. |
| A half-pass grows for over 1,024 ticks, as for a string through thousands of rounds | A prompt worker gives up after twice the expected CPU time and 2 ms, and the window is bulk. A bulk worker isn't late while it grows. |
| A unit neither takes waiting orders nor gives up a cancelled one | Plans grids without it, and kills it after a minute. |
| A unit has work, and takes no CPU time for a minute | Kills it. |
| A unit dies | Restarts it at once, and retries its order. One that can't start is tried every second, and the node is `failing` while none can. |
| Units are killed three times while running one window | Doubles the wait before each further attempt, from 10 ms to 41 s. The window never fails for this. From the eighth time until it is decoded or dropped, `status` shows the node as `failing`. |
| One job crashes three units, on its own thread | Delivers what precedes it and declines the subscription, so another replica takes over. After two crashes in a row, `status` shows the node as `failing` until it next decodes a job, or for a minute. |
| The node dies | Its units are killed with it. |

### Borrowing

The borrower names the model, sends it only if the lender hasn't got it ready, and then sends each window's encoded bytes. A lender schedules a whole window as its own, in its user's share
there. So one stream gets [nearly as much](../../docs/performance.md#several-machines-and-faults) of its node and its four lenders as a user with many. It declines a grid's boxes while its own load is over 50%, or while
another pool's grid has boxes both there and elsewhere, so no two grids wait for each other. It is then left alone for a while. A model that it fails on is sent again after a minute. An order that is late there, or whose connection is lost, is retried at home. One that leaves a clocked window unanswered for twice its time and 25 ms gets no more for 3 s. A lender that is told to cancel gets nothing more until it speaks, and one
whose borrower is silent for a second and twice a box's time takes its units back. Pools of different
versions don't lend to each other. Windows over 512 KiB and models over 32 MiB stay at home.
