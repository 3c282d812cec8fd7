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
