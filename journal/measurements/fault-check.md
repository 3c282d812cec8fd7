# The fault check

Done by a model that wrote none of the product and edited none of it. `docs/internals/testing.md` describes the runner.

## The promises, and what checks each

"Record" names the checker's violation. "Authors" means that only the authors' own tests cover it, which this check didn't repeat.

| Promise | Checked by |
|---|---|
| An acknowledged round is on a majority, and survives power loss everywhere | Record: `saved`, `majority`, `delivered`. Only the separate machines test the flush. |
| Each round has one correction, the same whoever computes it and however often it is read | Record: `same`, `reference` |
| It takes effect once: cursor and tally are saved together, and a consumer resumes from them | Record: `once` |
| Each correction cancels its syndrome, with the edges that earlier rounds carry in | Record: `syndrome`, with rounds taken from Stim's coordinates |
| The edges are the reference's, for any grid, placement and fault | Record: `reference`, on every round but the last window before a seal; the sweep's sample on large and endless streams |
| Strict order without gaps, across reconnects and failovers | Record: `order`, `delivered` |
| Refusals name the round, the bound and a wait; accepted rounds are still delivered | Record: `refusal`, `delivered`, on a stream held at its user's bound through every fault |
| Only a delete discards unread rounds | Two streams are never confirmed, and are read from round 0 after every fault has passed |
| A restarted producer fences its former self, and resumes at or after the acknowledged round | Record: `fenced`, `saved`; `supersede-clients`, `leave-tail` |
| Clients carry on through a crashed, paused or cut-off minority, one-way cuts included; a woken node does no harm | Record: `service`; a new stream is opened during each fault |
| With a majority gone nothing is acknowledged, and service resumes when one is back | Record: `majority`; the faults with 3 or 5 victims, `kill-all-and-keep-away` |
| An empty, old, truncated or flipped disk, for the log or etcd, needs no operator | The 24 disk faults, `kill-all-and-…`, `flap` |
| A full or slow disk costs only its node, which shows as `failing` | `full-disk`; a capped disk on separate machines |
| Add, drain, replace, remove and restart under load; `safe_to_stop` can be trusted | `add-drain-remove`, `replace`, `rolling-restart` |
| With `replicas = 3`, a minority of each stream's replicas may fail | Half of the one-victim faults, with `--replicas 3` |
| A silent producer's shot is sealed, and its acknowledged rounds corrected | `silence-producer` |
| A stopped or killed unit holds nothing that others need | `pause-units`, `kill-units` |
| Delivery resumes within 1 s of a kill; a wiped node is whole within 60 s | Measured below |
| Memory, disk, descriptors, model caches and etcd's history stay level; a killed sweep resumes | The soak |
| Rounds past 2^32 work | One endless stream, below |
| A shot that nothing explains gets a failure record; room is reserved for two windows; a hog hurts only itself | Authors |
| Users touch only their own streams; malformed frames and models are refused; unreadable versions are named | Authors. The faults ran over TLS, as the administrator, on unprivileged nodes. |
| Upgrades one node at a time | As restarts, and from `698f9cf` in the ninth check, where it failed, and the tenth, where it passed. |
| Units exchange messages only with neighbours; the tree carries no cluster data | Authors |
| 2 million rounds/s within 50 ms; flat time per round | Benchmarks, not this check |

The third check found these missing from the table:

| Promise | Checked by |
|---|---|
| A chain gives the reference's edges, and a stopped or killed unit on it holds up nothing for good | The third check's light run |
| No unit emits, or aborts on, edges that fail the syndrome check | The nodes' logs, in the third check. A repeat hides an abort from the record. |
| Appends relayed past a slow link are saved like any others | The record, with two nodes down and a slow link to a third |
| An acknowledged change to the catalog survives power loss everywhere | Users added throughout the third check's moves |
| `machine` commands can be interrupted and run again; a move survives slow disks and power loss | The third check's moves |
| An acknowledged round's model is on a majority | Only indirectly, by wiped nodes and total outages |
| A sync precedes each acknowledgement; a client's word gets at most 32 MiB past a bound | Authors |
| A window's failure doesn't depend on the grid; revoked and replaced certificates are shut out | Authors |
| A stream that loses a majority's disks waits rather than guess; a larger cluster replaces an absent voter | Not by this check |

The fourth found these:

| Promise | Checked by |
|---|---|
| Open streams keep running without etcd, and opening waits for it | The fourth check's run without etcd |
| A consumer needs no copy of the model, and a model's pieces get through on a busy connection | The fourth check's new clients |
| A unit that changes cores isn't left pinned, and may be stopped or killed meanwhile | The fourth check's light run |
| A sweep's `stats.csv` survives a power cut on its own machine | Not by this check. The soak only kills it. |

The sixth found these:

| Promise | Checked by |
|---|---|
| A writer takes 32 MiB and has 8 in flight. It saves all that it took, and what a seal or a crash abandons is recovered then or never | The sixth check's filled writers |
| A move waits for its newcomer's model, so one failure beside it stops no stream | The sixth check's moves. The 30 s limit: authors. |
| A replica without the model vouches for no entry, and shows as `catching_up` | Authors. The sixth check's wiped nodes only passed through that state. |
| Opening and deleting ask another node after 0.2 to 2 s | The sixth check's new clients |
| A deleted stream stays deleted, whoever deletes it and however late a node acts | The small streams of the seventh to tenth checks. It holds from the ninth on. |

The ninth found these:

| Promise | Checked by |
|---|---|
| A deleted name can be opened again, by any client and while others delete | The small streams of the ninth and tenth checks, and the ninth's heavy deletion |
| Threads that upload one model share the upload, or its failure | The ninth check opened each of some new models from four threads. It forced no failure. |
| Losing etcd's leader costs an opening an election, of 0.5 to 1 s | The ninth check's cuts. One election took about 1.3 s. |

## Method

- **The truth comes from the producers' record, not from the cluster.** A producer's offers count up to the round at which its
  successor opened. Each successor sends other noise, and half of them splice it into the shot under way. Replaying one file, as a
  user would, hides exactly the faults that fencing is for, since every version of a round is then equal.
- **Offers are written before the call and answers after it**, so a client may be killed anywhere, and "sent after the majority
  went, acknowledged before it came back" needs no slack.
- **The client can't choose a node**, so a second reading from another one is forced by taking nodes away.
- **Namespaces, not a proxy**, for cuts: a proxy acknowledges packets itself, so TCP's back-off and true one-way loss never happen.
- **The checker is tested** by 13 violations planted in a real record, at least one for each of its rules on the record.

## Counts

No run lost an acknowledged round, or gave a wrong, repeated or misordered correction.

**One machine**, 32 cores shared with other work (load 25 to 130), five nodes with TLS, and a sweep of 18,000 rounds/s. About 350
faults were inflicted over several commits. The last full set, on `8124553`, was `scripts/faults run --part K 2 --seed 4 --hold_s 1
--scale 0.3` for K = 1 and 2: 87 faults, 756,185 recorded rounds read 1,566,725 times, 7.7 million swept, and no violation.

| Measured | In that run | Worst seen | Target |
|---|---|---|---|
| Longest wait for a correction, with one or two nodes killed | 0.24 s | 0.77 s | 1 s |
| The same, paused or cut off | 0.24 s | 1.83 s (two paused, on the overloaded machine) | |
| A wiped or spoilt node is whole again | 3.4 s | | 60 s |

**Six virtual machines** of 8 cores, five nodes and the clients, with `scripts/faults watch`, on `334c3c6`:

| Load | Faults | Rounds: swept, recorded | Violations |
|---|---|---|---|
| 0.94 million rounds/s, 25.5 million defects/s, 368 s, three streams unread | Power loss on one, on two, and three times on all (once with only three returning, once on slow disks); two nodes cut off both ways and each one way; a majority cut off; two paused; two wiped; two slow disks; 10% packet loss | 344 million, 640,482 | 0 |
| 2.04 million rounds/s, 50.5 million defects/s, 124 s | Power loss on two, one of them wiped; a one-way cut of two; power loss on all | 252 million, 244,933 | 0 |

In those two runs no minority fault held up a recorded stream for 0.7 s. Two nodes wiped at once, one of which had held 1,275 MB of
journal, were whole 5 s after they started. An earlier run of the same faults, whose last reading a bug in the runner cut short, had
one wait of 1.5 s under packet loss. These machines keep direct writes through a power cut, so they can't show that the journal's
`fdatasync` is there; that rests on the simulator and on reading `file_disk.cc`.

**Past 2^32:** one endless stream of distance 3 on three nodes had 7,200,307,756 rounds saved and delivered, none wrong.

**The soak**, as medians of the second and last quarters, on one node:

| Figure | 30 minutes, 133 sweeps | 22 minutes, 99 sweeps, after the fix to the units |
|---|---|---|
| Node's memory, MiB | 43, 53 | 49, 56 (level from the third) |
| Units' memory, MiB | 24, 24 | 22, 22 |
| Units' mappings | **535, 967** | 256, 258 |
| etcd's memory, MiB | 45, 55 | **47, 70** |
| Journal, MiB | 96, 100 | 192, 192 |
| Descriptors; model files | 77, 77; 13, 13 | 77, 77; 13, 13 |
| etcd's database, MiB; its history, in revisions | 0.2, 0.2; 137, 131 | 0.6, 0.6; 139, 136 |

To tell a leak in the node from a cache, I sped the churn up: 42,000 streams and users took it from 27 to 28 MiB, and 6,600 new models
left it between 104 and 120 MiB from the 900th on.

## The second check

Done by a second model that wrote none of the product and edited none of it. Each half ran once, and neither found a violation.
The two commits below have the same product code.

**Six virtual machines** of 8 cores, five nodes with TLS and one client, on `dc3fe69`: `scripts/faults watch --seconds 280
--workload bench/workloads/night.toml --scale 1`, which calls for 2 million rounds/s and 123 million defects/s. A 6 s sweep of the
same load ran first, to see that its models were at hand. Then came eleven faults in four minutes, in this order:

- power loss on one node, on all, and on all with only three returning for 18 s
- two nodes cut off both ways, outward and inward, then a majority cut off from the client, each for 8 s
- two paused for 8 s; power loss on two, which returned wiped
- one slow disk; power loss on all, with every disk slow

| Measured | Result |
|---|---|
| Swept in 302 s | 563,963,498 rounds acknowledged and as many delivered, none wrong; 15,785 checked against the reference |
| Recorded | 507,563 rounds, read 1,722,213 times; 160 openings, 6,000 saved cursors, 2,596 refusals |
| Errors to clients | 70, each telling a replaced client so |
| Longest wait for a recorded correction, with a minority harmed | 1.9 s, as a one-way cut ended. Under 1 s for power loss and pauses. |
| The same, with all nodes up | 2.0 s, 11 s after service resumed from the last outage |
| The two wiped nodes were serving again | 8 s after they started |

`majority` was judged in two of the four outages: the first loss of all power, and the cut. As before, these machines can't show
that the `fdatasync` is there.

The answers were right, but **the load was not kept up**. The cluster averaged 1.87 million rounds/s and 116 million defects/s, and 39
million rounds were refused at least once. Of the 604 million that fell due, 40 million had not been acknowledged at the stop, nearly
all on 23 of the 400 streams. The two furthest behind got half their clock's rate, and their lag grew to 158 s. The streams furthest
behind each got 1.4 to 2 million defects/s, whatever they asked for, while the servers were about two thirds busy at the end. I didn't find
out whether the limit was in the nodes or in the one client machine.

The sweep also reported 1.6 cores for the servers, against 13.9 in the short sweep before it. It subtracted the nodes' CPU times at the
start from those at the end, so a node's restart spoilt that figure. It now reads each node every second, and adds up the gains.

**One machine**, shared with other work, on `a575f21`: `scripts/faults run --part K 2 --seed 4 --hold_s 1 --scale 0.3` for K = 1 and 2.
That is 87 faults, 704,152 recorded rounds read 1,470,505 times, and 7.5 million swept. With one or two nodes killed, paused or cut
off, the longest wait for a correction was 0.19 s. A wiped or spoilt node was whole again within 3.1 s. The soak was not repeated.

## The third check

Done on `65a7b7d` by a third model that wrote none of the product and edited none of it. Since the second check, chains, relayed
appends and a new MessagePack reader had come in, and admission and moves had changed. Each run was made once, and **none found a
violation**. All ran on virtual machines with 8 cores of an AMD EPYC.

I trust the checker on what it judges, but it has three blind spots, which I covered from outside it:

- Its recorded streams stop at d=15, so chains meet only the sweep's checks. The light run recorded two more streams, at d=33
  (`correlated`) and d=45.
- It doesn't notice a unit that aborts, and `watch` doesn't notice a node that dies. I read the nodes' logs: every unit that ended
  had been killed, and no node logged an error but for a full disk.
- Its waits are those of small streams, and only 120 s is a violation. The sweep's lag, given below, was far worse.

### Five nodes and a client, on separate machines

`scripts/faults watch`, with TLS. `majority` was judged in all nine outages. Each error to a client told it that it had been replaced.

| Run | Faults | Swept; of those, against the reference | Recorded; read |
|---|---|---|---|
| **Full:** `night.toml`, 2 million rounds/s and 122 million defects/s, 415 s | One node killed; two paused; two cut off both ways, outward and inward; a majority cut off; a slow disk; a lossy link; power loss on one; on two, with a slow link to a third, and both back wiped; three times on all (once with three returning, once on slow disks) | 829,423,679; 49,089 | 760,234; 2,149,829 |
| **Light:** 16 streams of d=33 to 51, 16,000 rounds/s and 3.4 million defects/s, 251 s | 2,988 units stopped for 2 ms to 2 s or killed, most while several were running; a node paused; one killed; two down, with a slow link to a third, and both back wiped; power loss on all during that, and as a `machine add` began; a drain on slow disks; a one-way cut | 4,008,880; 14,184 | 648,200; 1,227,274 |
| **Moves:** half the night, `replicas = 3`, 136 s | Three times power loss on all, once during a drain on slow disks; power loss on one during another drain, and back wiped | 136,049,008; 25,676 | 267,309; 596,237 |

In all three, every round that fell due was acknowledged and delivered, and none was wrong.

- **Grids ran.** `multi_unit_share` was 0.68 in the light run, 0.17 in the moves and 0.03 at full load. It doesn't give the shapes,
  so beside the light run `predict --cluster` decoded d=33 shots 120 times on `2x1x2`, `1x1x4`, `2x1x3` and `2x2x1`, under both
  rules. All had the reference's edges.
- **Relays ran.** With two nodes down and a round trip of 120 ms from the client to a third, the median time from an offer to its
  correction stayed at 4 to 6 ms.
- **The catalog kept** all 195 users whose adding it had acknowledged around three total outages. The interrupted `add` and `drain`
  finished when run again.
- **Garbled frames:** an ordinary user sent 2,413 random, cut, deeply nested or oversized ones during the light run. 2,065 were
  rejected, the connection went on after the rest, and no node fell.

| Fault | Longest wait on the small recorded streams, s | The sweep's longest lag, s |
|---|---|---|
| Full load: one node killed, or without power | 0.42 | 0.62 |
| Two paused | 0.31 | 0.16 |
| Two cut off, both ways or one | 0.46 | **6.2** |
| One slow disk | under 0.3 | **2.9** |
| 10% loss and 30 to 50 ms of delay on one link | under 0.3 | 0.29 |
| Two without power and a slow link, then both back wiped | 0.80 | **17.5** |
| Light load: units stopped and killed, and a minority of nodes | 0.74 | 0.62 |
| A drain with every disk capped at 60 operations a second | 1.01 | 1.2 |
| Half load: one node without power during a drain | under 0.3 | **4.8** |

Most of the waits over 0.5 s include the start of a client that the runner was replacing. Recorded corrections resumed within 1.3 s of
a majority's return, or 3.1 s if only three nodes came back. One swept stream then got nothing for 12 s, of which the outage was 4.
Two wiped nodes were serving 14 s after they started at full load, and 3 s at light load.

At full load the links were uneven. Afterwards one plain TCP connection from the client carried 46, 53 and 67 MiB/s to three of the
nodes, and 236 and 310 to the other two, while the night sends each about 84. The lags of seconds came when the majority needed one
of the two slowest, so they may measure those links rather than the product. Those two nodes also kept falling back to
`catching_up`. 70 million rounds were refused at least once, but unlike in the second check the backlog always cleared.

### One machine

`scripts/faults run`, with the default hold and load unless stated, each part on a machine of its own.

| Run | Faults | Recorded | Swept |
|---|---|---|---|
| Every fault: `--seed 9 --part K 5` | 87 | 1,344,643 | 42.6 million |
| `--seed 9 --replicas 3 --only '*:1' --part K 2` | 35 | 453,851 | 13.3 million |
| `--seed 10`: `mixed:2` 15 times; `add-drain-remove` and `replace` 6 times each | 27 | 717,118 | 21.7 million |
| `--seed 10`: kills and pauses of nodes and units, at half the light load, with 0.50 of it on grids | 24 | 241,265 | 0.9 million |

| Fault | Longest wait for a correction, s | Whole again, s |
|---|---|---|
| One or two nodes killed, paused or cut off | 0.12 | 4.0 |
| Their units stopped or killed | 0.32 | 0.6 |
| Their disks spoilt or full | 0.62 | 3.4 |
| All killed and restarted at once; with one or two staying away | 1.09; 1.71 | 2.5 |
| Machines added, drained, removed or replaced | 0.39 | 17.0 |
| `mixed` | 0.79 | 14.7 |
| `leave-tail`, which takes the majority away for about a second | 6.3 | 0.9 |

In the `leave-tail` whose logs I read, the restarted nodes waited 3 s for the paused one before they resumed etcd, and the next
producer can't open without it.

Not checked: the soak, rounds past 2^32, clusters of more than five nodes, clock skew, and the rows above that name the authors. These
machines still can't show that the journal's `fdatasync` is there.

## The fourth check

Done on `e71e3c7` by a fourth model that wrote none of the product and edited none of it. Since the third, units had begun to move off
shared cores, and a model's pieces no longer waited for a connection to drain. Each run was made once, and **none found a violation**.
All ran on virtual machines with 8 cores of an AMD EPYC. In the nodes' logs, no node ended by itself, every unit that ended had been
killed, and the only errors were for full disks.

### Five nodes and two clients, on separate machines

One client ran `scripts/faults watch`, with TLS, and the checker was given the times of all six outages. The other opened consumers and
ran `status` and `machine`. A plain TCP stream from a client carried 61 to 75 MiB/s to four of twelve machines, and 276 or more to the
rest. I took five of the fast ones, which carried 216 to 262 MiB/s each when all were sent to at once. The night sends each about 84.

| Run | Faults | Swept; of those, against the reference | Recorded; read |
|---|---|---|---|
| **Full:** `night.toml`, 2 million rounds/s and 122 million defects/s, 504 s | Those in the table below; a majority cut off; three times power loss on all (once with three returning, once while the disks were slow) | 1,007,954,726; 51,931 | 901,050; 4,239,484 |
| **Capped:** the same for 172 s, with the client's link to one node held to 57 MiB/s | Those in the table below | 343,336,947; 23,364 | 345,508; 1,027,749 |
| **Without etcd:** the same for 75 s | Every etcd stopped for 30 s, and one node too for 8 of them | 150,052,037; 12,888 | 169,852; 307,503 |
| **Light:** 16 streams of d=33 to 51, 16,000 rounds/s and 4.4 million defects/s, 249 s; two more recorded, at d=33 and 45 | 2,108 units stopped for 2 ms to 2 s and 901 killed; meanwhile a node killed, one paused, two cut off outward, and two wiped; then power loss on all | 3,986,352; 13,302 | 596,404; 2,056,295 |
| **Moves:** half the night, `replicas = 3`, 307 s | Five times power loss on one during another's drain, and back wiped; each of those alone; power loss on all during a drain | 307,424,945; 39,085 | 582,522; 2,069,290 |

Every round that fell due was acknowledged and delivered, and none was wrong. The sweep was refused only after a majority had been away.

- **Units changed cores.** `multi_unit_share` was 0.76 in the light run. 116 of the signals went to a unit whose affinity had just been
  seen narrowed, so in or just after a move. Afterwards no thread of any unit was pinned.
- **New clients** opened a consumer 2,303 times without its model, of d=15 to 51, and each read the reference's edges. With a minority
  harmed, opening and reading took at most 0.73 s.
- **The shipped client and the nodes fetch a model on a connection of its own**, so neither meets a busy one. A client written from
  `docs/internals/protocol.md` kept 8 MiB of other answers outstanding while it fetched a model of 14 pieces. All seven fetches in the light run,
  two of them from nodes just wiped, had the right hash within 2.8 s. I didn't try that on the earlier code.

| Fault | Longest wait on the small recorded streams, s | The sweep's longest lag, s | The same, capped |
|---|---|---|---|
| Full load: one node killed, or without power | 0.48 | 0.09 | |
| Two paused | 0.09 | 0.06 | |
| Two cut off, both ways or one | 0.43; 0.83 capped | 0.06 | **1.24** |
| One disk at 60 operations and 20 MiB a second | 0.46 | 0.49 | 0.29 |
| 10% loss and 30 to 50 ms of delay on one link | 0.09 | 0.05 | |
| Two without power, then back wiped | 0.49 | 0.14 | **1.52** |
| The same, with a round trip of 120 ms from the client to a third | 0.35 | 0.27 | |
| Every etcd stopped | 27.8, for a replaced client to open | 0.04 | |
| Light load: units stopped and killed, and a minority of nodes | 0.49; 0.83 on the large ones | 0.53 | |
| Half load: a drain alone; power loss on one alone | 0.44; 0.36 | 0.32; 0.07 | |
| Power loss on one during a drain | 0.48 | 0.07, **1.77, 1.64, 1.38, 1.85** | |

Every wait over 0.2 s on the small streams includes the start of a client that the runner was replacing. At full load, recorded
corrections resumed within 1.1 s of a majority's return, or 2.7 s if only three nodes came back. The sweep's lag reached 14.6 s after a
cut of 8 s, and was under 0.5 s again within 15 s of each return. Wiped nodes were serving within 14 s. Once, as two nodes rejoined
together, one's etcd ended with "discovery failed", and the node joined again 6 s later.

### One machine

`scripts/faults run --seed 11`, each part on a machine of its own.

| Run | Faults | Recorded | Swept |
|---|---|---|---|
| Every fault: `--part K 5` | 87 | 1,183,119 | 37.7 million |
| `--replicas 3 --only '*:1' --part K 2` | 35 | 427,931 | 12.8 million |
| `mixed:2` 12 times; `add-drain-remove` and `replace` 4 times each | 20 | 484,749 | 14.3 million |
| `--only cut:5 cut-inward:2 --times 12`, to look into the 2.71 s below | 24 | 310,041 | 9.3 million |

| Fault | Longest wait for a correction, s | Whole again, s |
|---|---|---|
| One or two nodes killed, paused or cut off | 0.22, but **2.71 and 1.06** just after another cut | 3.0 |
| Their units stopped or killed | 0.11 | 0.5 |
| Their disks spoilt or full | 0.46 | 3.2 |
| All killed and restarted at once; with one or two staying away | 1.07; 1.74 | 2.2 |
| Machines added, drained, removed or replaced | 0.38 | 9.9 |
| `mixed` | 0.60 | 6.7 |
| `leave-tail` | 7.35 | 1.0 |

Not checked: the soak, rounds past 2^32, clusters of more than five nodes, clock skew, garbled frames, catalog changes around a power
loss, `machine add` interrupted, and the rows above that name the authors. These machines still can't show that the journal's
`fdatasync` is there.

## The fifth check

Done on `40d5c58` by a fifth model that wrote none of the product and edited none of it. Since the fourth, a dialled connection is
dropped when its bytes go unacknowledged for 1.5 s, and fetches of models and rounds leave a silent node sooner. Each run was made once,
and **none found a violation**, but **power loss during a drain still misses the 1 s target**. All ran on virtual machines with 8 cores
of an AMD EPYC. In the nodes' logs, no node ended by itself, every unit that ended had been killed, and the only errors were for full disks.

### Five nodes and two clients, on separate machines

The method was the fourth check's, and the checker was given the times of all four outages. A plain TCP stream from a spare machine
carried 241 to 303 MiB/s to each of the seven.

| Run | Faults | Swept; of those, against the reference | Recorded; read |
|---|---|---|---|
| **Full:** `night.toml`, 2 million rounds/s and 122 million defects/s, 352 s | Those in the table below; a majority cut off; three times power loss on all (once with three returning, once while the disks were slow) | 703,631,905; 42,348 | 636,806; 2,418,209 |
| **Moves:** half the night, `replicas = 3`, 365 s | Nine drains during which another node lost power and came back wiped, or was paused; one drain alone | 364,711,715; 46,464 | 706,365; 2,985,471 |
| **Disks:** the night for 142 s, to look into the 4.19 s below | Five times one slow disk, the last 10 s after an inward cut of two, as in the full run | 284,146,918; 23,364 | 290,978; 515,995 |

Every round that fell due was acknowledged and delivered, and none was wrong. New clients opened a consumer 1,414 times without its
model, and each read the reference's edges.

| Fault | Longest wait on the recorded streams, s | The sweep's longest lag, s |
|---|---|---|
| Full load: one node killed, or without power | 0.35 | 0.23 |
| Two paused | 0.38 | 0.06 |
| Two cut off, both ways or one | 0.48 | 0.09 |
| One disk at 60 operations and 20 MiB a second | 0.44 | **4.19**, with refusals; then 0.36 to 0.52 in the five further tries |
| 10% loss and 30 to 50 ms of delay on one link; with two other nodes paused too | 0.09; 0.63 | 0.28; 0.26 |
| Two without power, then back wiped | 0.46 | 0.07 |
| Half load: a drain alone | 0.40 | 0.16 |
| Power loss on one, about 0.5 s into a drain | 0.54 | 0.06, **1.58, 1.17, 1.42, 1.59** |
| The same, about 0.2 s in | 0.36 | **1.30** |
| One paused for 8 s, under 0.4 s into a drain | 0.52, 0.68, **1.43** | **1.46**, 0.76, 0.57 |

Most waits over 0.2 s, the 1.43 s among them, include the start of a client that the runner was replacing. In the full run, the kernels
timed connections out around cuts and pauses, but none while the lossy link was the only fault. Recorded corrections resumed within 1.2 s
of a majority's return, or 3.0 s if only three nodes came back. The sweep's lag reached 16.2 s after the power loss on slow disks, and
was under 0.5 s again within 20 s of each return. Wiped nodes were serving within 14 s.

### One machine

`scripts/faults run --seed 12`, on separate machines.

| Run | Faults | Recorded | Swept |
|---|---|---|---|
| Every fault: `--part K 5` | 87 | 1,231,758 | 39.2 million |
| `--replicas 3`: `--only '*:1' --part K 2`; `--only 'cut*:1' --times 4` | 55 | 707,708 | 20.6 million |
| `mixed:2` 12 times; each `add-drain-remove` and `replace` 4 times | 28 | 680,021 | 20.8 million |
| `--only cut:5 cut-inward:2`: 8 times, then 4 times each with `--hold_s` 2, 2.5, 3.5, 4, 5 and 6 | 64 | 940,978 | 25.4 million |

| Fault | Longest wait for a correction, s | Whole again, s |
|---|---|---|
| One or two nodes killed, paused or cut off, even just after another cut | 0.21 | 3.7 |
| All five cut off, counted from the mend | 0.89 | 1.3 |
| Units stopped or killed | 0.13 | 0.5 |
| One or two disks spoilt or full | 0.65 | 3.0 |
| All killed and restarted at once; with one or two staying away; `flap-all` | 1.16; 1.70; 3.15 | 3.2 |
| Machines added, drained, removed or replaced | 0.39 | 18.5 |
| `mixed` | **2.28** once, else 0.74 | 9.7 |
| `leave-tail` | 6.58 | 0.8 |

Not checked: the fourth check's light, capped and etcd runs, links with long round trips, and all that the fourth left out. No run was
repeated on the earlier code, so the slow disk's 4.19 s and the slow openings can't be laid to these changes, or cleared of them.

## The sixth check

Done on `352de49` by a sixth model that wrote none of the product and edited none of it. Since the fifth, outgoing queues share payloads,
a writer takes 32 MiB, moves wait for models, and opening asks again sooner. **No run lost a round, or gave a wrong, repeated or misordered
correction.** One run of `mixed` stopped on a [false alarm](#false-alarms). Each run was made once, but for one that a bug in my script cut
short. All ran on virtual machines with 8 cores of an AMD EPYC. No node ended by itself, every unit that ended had been killed, and the
only errors in the nodes' logs were for full disks.

### Five nodes and two clients, on separate machines

The method was the fourth check's, and the checker was given the times of all nine outages. Of 32 machines, 21 took under 80 MiB/s, and
I used none of those here. The first client sent the five nodes 218 to 254 MiB/s one at a time, and 110 to 178 each at once. The second
sent them 70 to 128 each at once. The night sends each about 84. In a power loss on all, four went together and the fifth 0.6 s later.

| Run | Faults | Swept; of those, against the reference | Recorded; read |
|---|---|---|---|
| **Full:** `night.toml` from one client, 374 s | Those in the table below; a majority cut off; three times power loss on all (once with three returning, once on slow disks) | 711,809,290; 21,693 | 638,588; 2,187,509 |
| **Split:** the night shared by both clients, 317 and 325 s, to look into the full run's lag | Those in the table below; a majority cut off | 641,275,274; 42,627 | 589,937; 1,950,906 |
| **Moves:** half the night, `replicas = 3`, 257 s | A drain alone. Then eight, each onto a node whose models had been deleted, with a fault 0 to 1.7 s in | 256,673,946; 16,366 | 486,088; 1,593,420 |
| **Fast:** `hardware-clock.toml` at half its rate, 127 s | One wiped; three cut off; four paused; power loss on four, and on all | 63,669,161; 5,712 | 249,510; 550,733 |

Every round that fell due was acknowledged and delivered, except in the full run, where 37 million had not been acknowledged at the stop.
The sweeps were refused only after a majority had been away. 3,132 further streams were opened, read and deleted, and each had the
reference's edges. In the full run those began only with the slow disk.

| Fault | Longest wait on the recorded streams, s | The sweep's longest lag, s: full | The same: split, or moves |
|---|---|---|---|
| One killed, or without power | 0.74 | 0.32 | 0.10 |
| Two paused | 0.80 | **2.27** | 0.07 |
| Two cut off, both ways or one | 0.69 | **2.57** | 0.20 |
| One cut off from the other nodes | 0.83 | 0.43 | 0.26 |
| One disk at 60 operations and 20 MiB a second | **1.01** | **5.02** | 0.30 to 0.54 in five tries |
| 10% loss and 30 to 50 ms of delay on one link | 1.00 | **5.14** | 0.34 |
| Two without power, then back wiped | 0.70 | 0.69 | 0.31 |
| A majority cut off for 8 s | 9.47 | Never caught up: **97** after three more outages | 15.6; under 0.5 within 13 s of the mend |
| A drain alone | 0.10 | | 0.08 |
| Power loss during a drain: on an old replica; on the newcomer | **1.07**; 0.92 | | 0.49, 0.23, 0.43, 0.57, 0.57; 0.22 |
| A pause of 8 s during a drain | 0.80 | | 0.36, 0.35 |

Each of those waits over 0.2 s includes the start of a client that the runner was replacing. The fast stream was under 0.5 s within 9 s
of each majority's return. Wiped nodes were serving within 15 s.

### One machine

`scripts/faults run --seed 13`, on separate machines.

| Run | Faults | Recorded | Swept |
|---|---|---|---|
| Every fault: `--part K 5` | 87 | 1,322,777 | 42.7 million |
| `--replicas 3`: `--only '*:1'`; `add-drain-remove:1` and `replace:1` 5 times | 45 | 693,161 | 21.5 million |
| Each `add-drain-remove` and `replace` 3 times | 12 | 345,997 | 10.5 million |
| `mixed:2`, of 12 | 9, then the false alarm | 434,290 offered | No report |
| Majority faults under `hardware-clock.toml --scale 0.5`, which got 218,000 rounds/s | 6 | 105,467 | 9.8 million |
| Without TLS, on loopback, under a quarter of that file: kills, pauses, wipes, `leave-tail` and others | 18 | 266,627 | 36.2 million |

With one or two nodes killed, paused or cut off, the longest wait for a correction was 0.15 s. It was 0.36 s for spoilt or full disks and
for moves, 0.76 s in `mixed`, 1.92 s when all were killed, and 6.96 s in `leave-tail`. Every node was whole again within 16.2 s.

**Filled writers.** The recorded streams are too slow to have 32 MiB unacknowledged, so I wrote a producer of d=15 that fills that bound
while a majority is killed, paused or cut off. It then carried on, sealed or was killed, either during the outage or at the first
acknowledgement after it, and went on with other noise. In 80 such outages, half with TLS, all 46,693,000 rounds came in order, and no
acknowledged one was lost. Each shot's edges had the hash of the reference's, but for the last 100 rounds of 28 sealed shots, which weren't
compared. Delivery had caught up within 4.4 s of each return.

Not checked: `hardware-clock` at its full rate, the late `Open`, a move that outwaits its 30 s, the fourth check's light, capped and etcd
runs, and all that the fourth left out.

## The seventh check

Done on `c3bda53` by a seventh model that wrote none of the product and edited none of it. Since the sixth, a hog gets no extra work
ahead, and a sweep makes rounds on four threads of an 8-core machine. Each run was made once, and **none lost a round, or gave a wrong,
repeated or misordered correction**. All ran on virtual machines with 8 cores of an AMD EPYC. No node ended by itself, every unit that
ended had been killed, and the only errors in the nodes' logs were for full disks.

### Five nodes and two clients, on separate machines

One client ran `scripts/faults watch --seed 17` with TLS and all of `night.toml`, for 544 s. The checker was given the times of all four
outages. The other client only ran `status`, and opened, read and deleted small streams. The first sent the five nodes 231 to 267 MiB/s
one at a time, and 190 to 195 each at once. That is faster than the sixth check's 110 to 178, and I didn't run the older build beside it.

All 1,087,078,773 rounds that fell due were acknowledged and delivered, at 2 million rounds/s and 122 million defects/s, and 50,089 were
checked against the reference. 990,134 more were recorded, and read 4,118,097 times. Each of the 110 errors to clients told one that it
had been replaced. The sweep was refused only after a majority had been away. All 3,340 small streams had the reference's edges, but
**29 were there again, empty, after their deletion**.

| Fault | Longest wait on the recorded streams, s | The sweep's longest lag, s | Under 0.5 s again, s after a majority's return |
|---|---|---|---|
| One killed; one without power | 0.64; 0.50 | 0.55; 0.08 | |
| Two paused | 0.40 | 0.15 | |
| Two cut off, both ways or one | 0.54 | 0.26 | |
| One cut off from the other nodes | 0.48 | 0.07 | |
| One disk at 60 operations and 20 MiB a second, on three nodes in turn | 0.72 | 0.51, 0.55, 0.50 | |
| 10% loss and 30 to 50 ms of delay on one link | 0.10 | 0.09 | |
| Two without power, then back wiped, and serving within 10 s | 0.44 | 0.60 | |
| A majority cut off for 8 s | 8.83 | 13.7 | 12 |
| Power loss on all for 6 s; the same, on slow disks | 7.61; 8.88 | 12.3; 12.9 | 13; 12 |
| The same, with only three back for 14 s | 9.44 | 19.9 | 22 |
| None, 32 s after the majority's cut had ended | | **2.15** | |

Each of those waits over 0.2 s includes the start of a client that the runner was replacing.

### One machine

`scripts/faults run --seed 17`, on separate machines.

| Run | Faults | Recorded | Swept |
|---|---|---|---|
| Every fault: `--part K 5` | 87 | 1,322,010 | 42.5 million |
| `--replicas 3 --only '*:1' --part K 2` | 35 | 450,657 | 13.4 million |

With one or two nodes killed, paused or cut off, the longest wait for a correction was 0.18 s. It was 0.35 s for one or two spoilt or full
disks and for moves, 0.43 s in `mixed`, and 6.45 s in `leave-tail`. Every node was whole again within 10.9 s.

Not checked: what a hog costs others, moves on separate machines, `hardware-clock`, filled writers, clusters without TLS, the soak, and
all that the sixth left out, but for the late `Open`.

## The eighth check

Done on `698f9cf` by an eighth model that wrote none of the product and edited none of it. It repeats the seventh with `--seed 23`, on
the same kind of machines, now that deleting waits for the same client's openings. Each run was made once, and **none lost a round, or
gave a wrong, repeated or misordered correction**. The only errors in the nodes' logs were for full disks.

| Run | Faults | Recorded | Swept |
|---|---|---|---|
| Five nodes and two clients, all of `night.toml`, 450 s | One killed; two paused; two cut off both ways, outward and inward; twice one cut off from the other nodes; twice a slow disk; power loss on one, and on two that came back wiped; a majority cut off; twice power loss on all, once with three back first | 781,353 | 900,174,829: all that fell due |
| One machine: `--part K 5` | 87 | 1,236,472 | 40.0 million |
| `--replicas 3 --only '*:1' --part K 2` | 35 | 450,917 | 13.3 million |

On separate machines, a minority's faults cost a recorded stream at most 0.80 s and the sweep 0.66 s, with nothing refused. One wait
with no fault in force was 1.09 s. Both waits include the start of a client that the runner was replacing. The sweep was under 0.5 s
again about 13, 16 and 26 s after the three outages, whose times the checker was given. Before power loss on all, the nodes were stopped
within 25 ms of each other, and then cut one by one. All 4,546 small streams had the reference's edges, but **20 came back empty after
another client than their opener had deleted them**.

On one machine, the longest wait with one or two nodes killed, paused or cut off was 0.15 s. It was 0.29 s for paused units, 0.67 s for
two full disks and 6.84 s in `leave-tail`. Every node was whole again within 13.8 s.

Not checked: a lossy link, power loss on slow disks, a deletion during a pause that outlasts its 5 s wait (none was forced), and all
that the seventh left out.

## The ninth check

Done on `f46609e` by a ninth model that wrote none of the product and edited none of it. It repeats the eighth with `--seed 29`, now that
the catalog refuses a late opening. Each run was made once, and **none lost a round, or gave a wrong, repeated or misordered correction**.
With this commit's nodes and clients no deleted stream came back, but **an upgrade from `698f9cf` fails**. In the runs of this table, the
only errors in the nodes' logs were for full disks.

| Run | Faults | Recorded | Swept |
|---|---|---|---|
| Five nodes and two clients, all of `night.toml`, 555 s | One killed; four pauses of one or two, for 3 to 12 s; two etcds paused; two cut off inward (four times), outward and both ways (twice); twice one cut off from the other nodes; twice a slow disk; a lossy link; power loss on one, and on two that came back wiped; a majority cut off; twice power loss on all, once with three back first | 955,922 | 1,110,019,212: all that fell due |
| One shared machine: `--part K 3` | 87 | 1,162,592 | 41.9 million |
| `--replicas 3 --only '*:1' --part K 3` | 35 | 482,234 | 14.5 million |

The separate machines had 8 cores of an AMD EPYC. The first client sent the five nodes 190 to 222 MiB/s one at a time, and 129 to 164 each
at once. The checker was given the times of all three outages, and the sweep was refused only after those. It was under 0.5 s again about
22, 20 and 35 s after them. A minority's faults cost a recorded stream at most 1.56 s, which includes the start of a client that the runner
was replacing, and **left the sweep up to 3.6 s behind**. On one machine, the longest wait with one or two nodes killed, paused or cut off
was 0.27 s. It was 0.68 s for moves, 1.82 s in `mixed` and 7.29 s in `leave-tail`. Every node was whole again within 16.6 s.

The second client opened and deleted 11,601 small streams, without an error. It filled and read 4,018 of them, under both rules, and all
had the reference's edges. 1,081 reused a deleted name, 374 of those from a new client, and each began empty. The last two rows below
show that the method finds a stream that comes back. They ran on one machine, with nodes and etcds paused, as did the second.

| Nodes | Client | Names deleted | Came back |
|---|---|---|---|
| `f46609e`, on separate machines | `f46609e` | 10,520; 5,182 by another client than the opener | **0** |
| `f46609e` | `f46609e` | 2,826 | **0** |
| `f46609e` | `698f9cf`, which sends no revision | 1,313 | 13, one of which blocked its name for another model |
| `698f9cf` | `f46609e`, whose deletion doesn't wait | 1,559 | 43, two of which did so |

While 256 threads opened and deleted 11,175 streams in 40 s, a new and a lasting client opened a deleted name 86 times, within 3.9 s.

I moved etcd's leader before each cut of a minority and each slow disk, and followed it from the second client:

| Fault | Longest opening, s: with the leader harmed | With it spared | Longest deletion, s: harmed; spared |
|---|---|---|---|
| Two cut off inward, twice each | **2.28**, 1.01 | 0.38, 0.64 | 1.42; 0.41 |
| Two cut off both ways | 0.79 | 0.84 | 0.73; 0.41 |
| Two cut off outward | 0.62 | | 0.68 |
| One cut off from the other nodes | 0.78 | 0.65 | 1.18; 0.39 |
| One disk at 60 operations and 20 MiB a second | **3.37** | 1.21 | **4.24**; 0.48 |
| Two etcds paused for 3 s | **2.11** | | 2.06 |

Two tests had changed, and each is at least as strict as before. `full-disk` takes more room and expects the same.
`Deleting.OutlastsAnOpeningThatAPausedNodeCarriesOutLate` adds a second client, and wakes the node only after the deletions. It failed
four times of four on `698f9cf`, and passed 21 of 21 on `f46609e`.

Not checked: power loss on slow disks, a full disk whose journal is known to hold spare segments, upgrades from any other commit, and all
that the seventh left out.

## The tenth check

Done on `f70674b` by a tenth model that wrote none of the product and edited none of it. It repeats the ninth's runs on one machine, with
the same seed, now that a node reads all the deletion marks when it starts. **It ran nothing on separate machines**, so the last check
there is the ninth, of `f46609e`. Each run was made once, and **none lost a round, gave a wrong, repeated or misordered correction, or
left a node stuck**. The machine had 32 vCPUs and was shared, at a load of 20 to 58.

| Run | Faults | Recorded | Swept |
|---|---|---|---|
| `--part K 3` | 87 | 1,220,633 | 42.0 million |
| `--replicas 3 --only '*:1' --part K 3` | 35 | 480,671 | 14.0 million |
| Small streams, beside 1% of `night.toml` | Each node paused, then its etcd; one wiped | 157,355 | 1.3 million |
| An upgrade from `698f9cf`, under load | Five restarts. The record and the sweep ended just before the last. | 175,530 | 5.3 million |

In the first two, the longest wait with one or two nodes killed, paused or cut off was 0.14 s. It was 0.36 s for moves, 0.39 s in `mixed`
and 6.49 s in `leave-tail`. Every node was whole again within 10.3 s. The only errors in the nodes' logs were for full disks.

**The upgrade passes** in all three of the ninth's forms: under load, with 1,254 deletions between the first restart and the last; almost
idle, with ten `predict --cluster` after each restart; and idle. Every node ended `serving`, a voter and safe to stop, and none logged
"etcd's keys don't match its count of them". The three clusters ran at once, and their only errors were for the status page's ports,
which they shared. Most of their nodes took 10 s longer to start for that.

| Nodes | Client | Names deleted | Came back |
|---|---|---|---|
| `f70674b`, with the pauses and the wipe | `f70674b` | 1,853 | **0** |
| Before, during and after the upgrade | `698f9cf` | 1,679 | 0, though such a client's still may |
| After the upgrade | `f70674b` | 151 | **0** |

Those 4,078 small streams met no error. All 1,437 that were filled had the reference's edges, and all 395 that reused a name began empty.
Beside the pauses and the wipe, an opening took up to 2.42 s and a deletion 1.57 s.

Not checked: all that needs separate machines, which is the full night, power loss, slow disks and lossy links; the cause of the ninth's
lag under a minority's faults; the ninth's heavy deletion; upgrades from `f46609e`, whose saved catalog holds the marks, or from any
commit but `698f9cf`; and all that the ninth left out.

## The eleventh check

Done by an eleventh model that wrote none of the product and edited none of it, after the rule, kernel, grids, scheduler, log, catalog and
client had been largely rewritten. **No stream got another's data, and no fault of a minority lost a round or a cursor or changed a
correction. But restores showed seven faults, and only one is wholly fixed.** Every run is reported, and no limit, workload or seed was changed.

### The runner

| Commit | Run | Faults | Recorded | Swept | Violations |
|---|---|---|---|---|---|
| `481d6b4` | `--part K 3` | 87 | 1,553,178 | 59.7 million | 0 |
| `481d6b4` | An upgrade from `e471366` beside that release's `watch` and clients | Five restarts, two wipes of two nodes, all killed | 272,918 | 2.6 million | 0 |
| `481d6b4` | `watch` on separate machines, at a quarter of `night.toml` | Below | 780,808 | 209 million | 0 |
| `d485ece` | `--replicas 3 --only '*:1'` | 35 | 441,413 | 14.1 million | 0 |
| `d485ece` | `--only mixed:2 --times 15 --seed 7` | 15 | 323,207 | 9.9 million | 0 |
| `56c0ae9` | `--part 1 3` | 29 | 383,187 | 13.4 million | 0 |
| `5aeac3d` | `--part 2 3` | 29 | 413,714 | 14.2 million | 0 |

The first two ran on a shared machine of 32 vCPUs, at a load of up to 214. With one or two nodes killed, paused or cut off, the longest
wait for a correction was 0.65 s during the fault.

The separate machines were five nodes of 4 cores and a client of 8, with TLS, for 400 s. All five lost power four times: once with their disks
capped, and once with only three coming back, and the other two wiped later. One node lost power, one was paused and one had a lossy link. Two
were cut off both ways and outward, and three from the client. `majority` was judged in all five outages. The sweep had 22 million refusals.

### Copies and restores

`scripts/faults restores` is new, and `docs/internals/testing.md` describes it. Its ledger credits a disk only with what it surely holds, and counts a
peer as knowing of an old disk only if both served together for 1.5 s after the copy. So it excuses somewhat more than the log's exception does.

| Commit | Seeds | Old, empty and foreign disks | Harms: of a minority; a majority; under the exception | Recoveries | Shots; cursors | Failed |
|---|---|---|---|---|---|---|
| `481d6b4` | 1001 to 1240 | 591, 153, 77 | 304; 61; 105 | 93 | 59,093; 1,325 | 16, and 6 false alarms |
| `481d6b4` | 1 to 200 | 485, 155, 64 | 251; 66; 81 | 89 | 53,236; 1,060 | 6, and 3 false alarms |
| `481d6b4` | 2001 to 2080, `--change_machines` | 220, 71, 24 | 81; 28; 47 | 43 | 21,497; 399 | 5 |
| `d485ece` | 1001 to 1240 | 591, 152, 77 | 304; 61; 105 | 97 | 60,432; 1,331 | 26 |
| `56c0ae9` | 1001 to 1240 | 599, 153, 77 | 309; 61; 107 | 102 | 63,542; 1,344 | 5 |
| `56c0ae9` | 2001 to 2080, `--change_machines` | 219, 72, 25 | 84; 28; 47 | 43 | 22,265; 408 | 2 |
| `5aeac3d` | 1001 to 1240 | 601, 153, 77 | 309; 61; 108 | 107 | 64,609; 1,349 | 3: seeds 1183, 1197 and 1227 |
| `5aeac3d` | 2002, 2046 and 2056, which had failed | | | | | 2: seeds 2046 and 2056 |

Every failure that counts was of `service`. A schedule that gets stuck isn't read back, so its losses are known only from its story.
The first three rows didn't check that a running producer outlasts a minority, or that a cursor lies within its stream. Timing matters:
`56c0ae9` had only the first fix below, yet its other failures fell from 11 to 5. So one pass of a seed proves little.

| Finding | Seeds | State |
|---|---|---|
| **One node on an earlier cluster's directory ends healthy clients.** Until it sets the data aside, it answers "it was deleted" from the foreign catalog, and a client takes one node's word. Running producers stop for good, and openings fail. | 1048, 1065, 1114: 15 of the 26 on `d485ece` | Fixed in `56c0ae9`, and not seen in 560 schedules since. |
| **`recover` drops a stream that an intact disk holds**, if it was opened just before the kill: the node's saved copy of the catalog lacks it. A node whose journal has such a stream then stays `catching_up`, and `recover` times out. Putting one node's copy from before a recovery back seems to do the same. The cause is inferred from the stories. | 1054, 1123, 1193; 1041 | The wait is fixed in `5aeac3d`, and wasn't seen in 240 schedules. **The loss is open**; `recover` now prints the stream's id. The ledger seldom flags it, since it can't tell which disks got so recent a write. |
| **Forked logs never agree.** Under the exception, old disks take new rounds in a stream and the intact disk returns. The others stay `catching_up`, the stream takes no rounds, and `recover` times out or sees no need. | 1183, 1197, 2008 | **Open** |
| `recover --yes` can say "needs no recovery" of a cluster that then stays down: 2 s after two of three nodes were wiped beside a running one, and just as etcd resumed. | 1037, 2056 | The first form is fixed in `5aeac3d`. **2056 still failed so**, with every node left at `no_quorum`. |
| After `recover`, a stream ended at shot 0 with its cursor at shot 1, which would hide its next shot. | 1041, once | **Open**. No fix was aimed at it, and it didn't recur. |
| A copy from before two machines were replaced voted in etcd for a second, although the newcomers ran and had heard it since. It had compared stamps only with the members that it knew, which were wiped. No loss was seen. | 2056, once | **Open** |
| All five disks went back, under the exception, beside a running producer. Its stream then couldn't be opened for 60 s, while every node said `serving`. | 1227, once, on `5aeac3d` | **Open**, and unexplained. |

These are limits rather than faults of a stated promise:

- If only `control/` or `control/etcd` of one node goes back, its stamps stay new. With a node that had missed three openings it resumed an old
  catalog, and those streams vanished. The intact node showed `failing` on its return, and asked for `recover`.
- If every disk is from before a machine was replaced, `recover` waits for the machine that left (seed 2046, which counts as failed above).
- With one intact, one empty and one foreign disk, `recover` refuses and asks for the wrong one to be emptied. The player now does so.
- A node refuses another node's directory, and says whose it is.

The nine false alarms were the player's. A stream that `recover` had announced as lost was opened anew under its name, and passed for the old one
silently shortened. The player now compares ids, and the six seeds in the first row gave no such alarm again. Two trial runs of 8 and 73
schedules, the second cut short, showed only one such alarm and two of those refusals.

Not checked: the full night under faults, lag after a fault, the soak, the `accurate` rule, grids that span machines, sweeps that the cluster runs
itself, and the promises about error rates. The restores ran without TLS, cuts, deletions, `replicas = 3` or a heavy load.

## The twelfth check

Done by a twelfth model, after jobs, cells, decoding on receipt and the pool's own thread had come in. It had written none of the product, but
wrote one fix, `node/tail_limit.h`. **No run gave a wrong correction or count. But at the night's full load a cluster that has fallen behind
can stay behind, and that is open.** Every run is reported, and no limit, workload or seed was changed. The final product code is `8d23c62`.

### New promises

| Promise | Checked by |
|---|---|
| No correction is sent for rounds that aren't committed, or are later replaced | Record: `majority`, which now judges corrections too; `reference` under `leave-tail` |
| A job counts exactly `max_shots`, and an undisturbed run's errors, through any faults | Record: `job`. On separate machines, the night as a job against the same job undisturbed, and small jobs against sweeps. |
| No outage seals a job's shot | Outages of 26 s, with `seal_after_s = 20` |
| A user sees and touches only their own jobs; a bad workload is refused; results survive a restart | Each `job` command as a second user, once, on `4ac7edb` |
| With `replicas` set, a machine that stays away is replaced, and that loses nothing | The runner on nine nodes, with `replicas = 3` and `replace_after_s = 2` |
| A pool on its own thread, and borrowed units, give the same edges | The runner with 13 units a node; and with one, beside a stream that borrows. Only the sweep's checks see borrowed windows. |
| A sweep's and a job's error rates are the circuit's | Stim's samples, decoded whole |
| `recover` joins forked logs, and rebuilds from journals | The restores |
| A moved stream delivers within 2 s | Met at light load, at 1.0 to 1.2 s. **Missed** in overload, at up to 59 s. |
| The queue, shares between jobs, and clocks that disagree | Authors |

Blind spots: `watch` runs just one job, at its start, so I submitted others beside it. It doesn't read the generators' logs, so I did.
The runner's jobs are compared with our own sweep, which is why the rates were compared with Stim's.

### Five nodes and a client, on separate machines

Each had 8 cores of an AMD EPYC, with TLS. The links are tunnels that take over a core of each machine, and carry about 290 MB/s.
`scripts/faults watch` recorded beside 2 million rounds/s of `night.toml`.

- **The long list** is 16 faults in five minutes. One node, and then two, were killed, paused, cut off both ways and each way, and powered off and
  wiped; one only lost power. Then a majority was cut off, and all lost power twice, once with only three returning for 18 s.
- **The short list** is the faults of two nodes, 9 s apart, and one loss of all power.

| Commit | The night ran as | Faults | Night's rounds; its job's moves | Recorded | Small jobs, all exact | Result |
|---|---|---|---|---|---|---|
| `4ac7edb` | A sweep | Long | 557 million | 610,581 | 9 | No violation. The client's link couldn't carry the load, so it was behind throughout. |
| `111bd30` | A job | Long | 640 million; 2,586 | Cut short | 5 | **Collapse**, below. Restarted with the fix, the job ended with an undisturbed run's counts on all 391 points. |
| `6d2b895` | A job | Short | 400 million; 3,246 | 429,702 | 5 | No violation in the record. **Slow:** 1.1 million rounds/s. |
| `f786fc2` | A job | Short | 400 million; 2,292 | 427,467 | 5 | The same, at 1.4 million. |
| `8d23c62` | Half a sweep, half a job | Long | 252 and 350 million; 3,016 | 534,371 | 7 | **Slow, and six streams needed `recover`**, below. The job then had an undisturbed run's counts on all 391 points. |

`majority` was judged in the three outages of the first run and of the last. In the last, faults of one node held up a recorded stream for
up to 11 s, and faults of two for up to 32 s. Those waits include the opening of a replaced client.

The upgrade from `e471366` ran under that release's own `watch` and clients, with the night at 0.05. Each node was stopped once it was safe
to stop; one was killed instead, and one came back wiped. Onto `f786fc2` and onto `8d23c62`, it had no violation and no refusal in 13.0 and
12.6 million swept rounds. The p99 lag was 115 and 127 ms, and the longest 0.76 and 0.61 s.

### One machine

| Commit | Run | Faults | Recorded | Jobs | Violations |
|---|---|---|---|---|---|
| `4ac7edb` | Every fault, `--seed 51` | 90 | 1,906,702 | 31 | 0, and the false alarm of `kill-generators:5` |
| `4ac7edb` | Nine nodes, with replacement | 15 | 527,236 | | 0 |
| `2cd5c62` | Faults of 26 s | 6 | 311,702 | | 0 |
| `6d2b895` | 13 units a node | 20 | 329,026 | | 0 |
| `8d23c62` | Every fault, `--seed 52 --part K 2` | 89 | 1,698,943 | 34 | 0 |
| `8d23c62` | Nine nodes, with replacement | 12 | 397,776 | 6 | 0 |
| `8d23c62` | Faults of 26 s | 2 | 87,451 | 1 | 0 |
| `8d23c62` | 13 units a node | 17 | 333,172 | 6 | 0 |
| `8d23c62` | One unit a node, and at least 2,413 borrowed orders | 16 | 237,641 | 4 | 0 |

In the full set on `8d23c62`, with one or two nodes killed, paused or cut off, the longest wait for a correction was 0.29 s.
`kill-generators:5` was taken for a lost majority, and has been removed.

### Copies and restores

| Commit | Seeds | Schedules | Failed |
|---|---|---|---|
| `4ac7edb` | From 5001; from 6001 with `--change_machines`. Stopped for a newer build. | 27 | 0 |
| `67f433d` | 5101 to 5220 | 120 | 0 |
| `67f433d` | 6101 to 6190, `--change_machines` | 90 | 1: seed 6103 |
| `8d23c62` | 7001 to 7036, and so on from 7101, 7201, 7301 and 7401 | 180 | 1: seed 7328 |
| `8d23c62` | 8001 to 8024, and so on from 8101, 8201, 8301 and 8401, `--change_machines` | 120 | 0 |

No stream got another's data, and no minority of disks lost anything. The last two rows ran on the separate machines, nine at once on each.

### Error rates

Seven circuits were sampled by Stim and decoded whole: four modular ones (to d=15, and to 300 rounds), and Stim's rotated, unrotated and repetition
codes (to 400 rounds). Each had at least 15,000 errors. Each was also run as a sweep and as a job, with a clock and without. On `e167f62` and on
`8d23c62`, all 28 rates lay within 2.0 standard deviations of Stim's, and within 1.9%.

### Findings

| Finding | State |
|---|---|
| **Repeated bids filled every link.** Two wiped nodes and a loss of power left the job's streams with long uncommitted tails. A bid is repeated every 20 to 200 ms, each promise carries the whole tail, and 64 MiB could wait on a connection. So bids timed out and were made again. With all five up, each node sent 90 to 170 MB/s of answers, and the cluster saved 0.06 million rounds/s for three minutes. A recorded stream couldn't be opened in 120 s. | Fixed. A connection now holds each stream's tail once, and few in all; a promise that is left out is asked for again. Restarted with that alone, the same cluster saved 0.9 million rounds/s, and 1.5 million two minutes later. Failed bids now also wait longer. I chose dropping over a queue of promises, which would send those of abandoned bids; I didn't measure the queue. |
| **A cluster that is behind can stay behind.** After faults a few seconds apart at full load, it saved 1.1 to 1.6 million rounds/s with all five up, until the load ended. Undisturbed and overloaded it saves 3 million. Most streams were `catching_up` on most nodes, unharmed ones too. On `6d2b895` each node's loop was at 100%, and about four bytes were sent to it for each that it saved. | **Open.** Peers' repair was a third of the bytes. Likely, but unproved: on a full link a writer passes for silent, so followers fetch what is on its way, and coordinators make it send its tail again. Each copy also carries the whole tail. A budget for hedges raised 1.1 to 1.4. Faster links may not show it. |
| **In that state a wiped node isn't whole within 60 s.** One still showed `catching_up` after 104 s, when I wiped two more. Six of 817 streams then waited for `recover`, so presumably it hadn't rejoined those. The sweep gave up, with 284 acknowledged rounds undelivered and status 1. The job waited. | **Open.** Three such disks are outside the promise, and the wait is as documented. But `status` showed only `catching_up` on every node, with no `problem` and no word of `recover`. That named the six, took a second, and left none shorter than `status` had shown it. |
| **Old disks resumed in silence** (seed 6103). After three nodes had become five, two copies from before the growth and the two emptied newcomers made a majority. Seven streams were gone, and `recover` saw no need. | Fixed by its owner (`two-histories.md`). |
| **Two recoveries can give out one id twice** (seed 7328). After a first `recover`, every disk was emptied or put back to before it, and `recover` ran again. It announced that later streams were lost. A stream that was then opened under a lost one's name had its id too, so the player took it for the old one, silently shortened. | **Open.** No data was mixed, and the loss was announced. But `operations.md` says that no id is given out twice. |
| A generator that has just lost a stream can log "the correction … is wrong: no such rounds await corrections". It did so for two streams in the last two runs. Both jobs ended with none wrong. | **Open**, and harmless where seen. The one whose log I kept came 1 ms after the generator had let go. By my reading, two bidders that each won one end could save such a count, and the job would then fail. |
| `job wait` fails if the cluster is down when it starts, and `job fetch` takes any directory without other results. | The manual now says so. |

### The changed tests

I read every change to an existing test from `978ff37` to `8d23c62`, and the earlier ones that nobody had reviewed (`a955ee4`, `scripts/sanitize`
and `scripts/lint`). One had stopped requiring that every window of a busy pool ends, and requires it again. These are looser, each for a reason:

- The restores' reader opens a producer first if a stream has no acknowledged round, since its model may be gone.
- The scheduler's test of a budget for grids, and the client's of late streams, a learnt round trip and a lone stream, went with those mechanisms.
  Tests of the new ones stand in their place.
- The simulator's test of twofold machines allows a lag of 150 ms, from 50, at one and a half times the load.
- The quick faults' unlogged point stops at 10,000 errors, so it is over before most faults.
- The simulator's measurements don't run under sanitizers, nor its stories under the thread sanitizer.

Not checked: slow or lossy links and slow disks, the soak, `replicas` on separate machines, clock skew, a job during an upgrade, the `accurate` rule under
faults, and gaps. The recorded streams stop at d=15, and this check didn't see the chains' wrong edges that `bench distance` found meanwhile
(`grid-strides.md`). These machines still can't show that the journal's `fdatasync` is there.

## The thirteenth check

On 2f3d086, by a model that wrote none of the code, on one machine whose load was 30 to 300 on 32 cores. So it judged no promise of latency. Nodes had
TLS and network namespaces, and disks in memory, so no flush was tested. It used an earlier tester's recorder and checkers, and added a check that streams go on,
open and reopen while a minority's fault is held.

| Cluster | Faults | Acknowledged rounds | Rivals' shots | Violations |
|---|---|---|---|---|
| 5 nodes | 35 | 931,923 | 12,287 | 0 |
| 2 nodes of f6cc9c6 and 3 new, with old and new clients | 31 | 1,839,551 | 6,087 | 0 |
| 15 nodes, `replicas = 3`, with cells away | 44 | 930,544 | 11,436 | 0 |
| 15 nodes, `replicas = 5`, with cells away | 50 | 798,618 | 11,034 | 0 |
| 3 of f6cc9c6 and 2 new, upgraded in turn, with drains | 30 | 1,586,301 | 7,300 | One stall of 60 s. By the log, the harness had taken a majority away. |

Beside the record, its scripts found nine bugs: two deletions of temporary streams, a seal of a live producer's shot, five ways to stay behind on full links,
and a cut link that wasn't bridged. Each is fixed, and has a file here. That record hasn't been repeated on the fixes. These were run on them, once each:

| Check | Build | Result |
|---|---|---|
| `scripts/faults run` in full, with TLS, by an author, on a loaded machine | d18b7e9 | 90 faults, 2,090,355 rounds sent, 0 violations |
| `scripts/faults restores`, seeds 73101 to 73124, half with `--change_machines`, by a model that wrote none of the code | d18b7e9 | 0 violations. Seed 73124 came under the log's exception. |

A later record on 560929a, by another model that wrote none of the code, had seven runs with 96 faults, 3.15 million acknowledged rounds, 76 jobs and 68 sweeps, and no violation.
They covered `replicas = 3` with drains, both releases together, and old journals under sweeps, on disks in memory. Of 280 promises, it found 74 held, 150 covered by tests
that it read, and 3 broken, and left 53 to [the manual's reader](manual-check.md). Its two finds are fixed. It hasn't been repeated on the fixes since. An author ran these on them, once each:

| Check | Build | Result |
|---|---|---|
| `scripts/faults run` in full, with TLS | b9e7b43 | 90 faults, 2,317,255 rounds sent, 0 violations |
| `scripts/faults restores`, seeds 91001 to 91030 | b9e7b43 | 0 violations |
| The same with `--change_machines`, seeds 91101 to 91130 | b9e7b43 | [One `recover` timed out](../bugs/recovery/bug-recover_ends_after_two_histories_and_a_replacement.md). |
| `scripts/upgrade-test --scale 0.02`, from f6cc9c6 with a job, and from e471366 | 5aadf4f | Nothing was lost. On a loaded machine, the second's p99 lag was 41 s. |

## The last check before 843e18f

The last product code is dde84f5. It differs from 6c3d018 by one condition, for streams of 0.2.0. All ran on one machine, at a load of 100 to 490 on 32 cores, so no latency was judged.

A model that wrote none of the code repeated the record on 6c3d018, with seeds 57392366 and 28091064, and disks in memory. Its checker caught all 15 planted errors.

| Run | Nodes | Faults | Acknowledged rounds | Jobs | Violations |
|---|---|---|---|---|---|
| Plain | 5 | 29 | 664,594 | 22 | 0 |
| Old and cut journals | 3 | 16 | 660,167 | 19 | 0 |
| Moves | 8 and 6 | 19 | 659,364 | 14 | 0 |
| Cells | 9 | 18 | 659,331 | 14 | 0 |
| Power losses with an old disk | 9 | 20 | 661,205 | 20 | 0 |
| Upgrades from 0.2.0 | 5 | 29 | 1,322,621 | 22 | 0 |
| Both releases together, the first seed only | 5 | 10 | 658,117 | 6 | 0 |

The second seed's mixed run was stopped for time, unchecked. Three more runs caught up after each of three faults on capped links, in 4 to 46 s, but once in 113 s, which had taken 13 s before.
Of 280 promises, this record found 34 held and 46 held in part, and didn't judge 200.

| Check | Build | Result |
|---|---|---|
| `scripts/faults restores`, seeds 94101 to 94150, and K8's eight | dde84f5 | 0 violations |
| The same with `--change_machines`, seeds 95101 to 95150 | dde84f5 | 0 violations |
| `scripts/upgrade-test --scale 0.02`, from f6cc9c6 with a job, and from e471366 | dde84f5 | Nothing was lost. The p99 lags were 0.2 s and 48 s. |
| The scripts of the known lost data and wrong answers | dde84f5 | All pass. |
| The random operator, restores, jobs and rival clients, with one or two fresh seeds each | 6c3d018 | All passed. No rival replaced a shot. |
| `night.toml` as a job at a small scale, with 13 faults, beside an undisturbed one | 6c3d018 | **Unfinished:** both were stopped at 765 of 1,200 s, for lack of disk. 15 million rounds each, with none wrong, missing or refused. The slowest streams' saved counts trailed by 117 s and 14 s. |
| The same for 90 s, with 3 faults | a13bfb5 | The counts agreed exactly. |

A first start of the fault runner, the restores and the known bugs' scripts on 6c3d018 was stopped after four minutes, since it overloaded the machine. No failure had been printed.
Not repeated: 100 more restore seeds, and the dense windows on chains. On dde84f5, `scripts/faults run` had no violation in its 90 faults with TLS, or in 36 with `replicas = 3`. Nor had K8's four seeds with `--change_machines`.

## The check after 843e18f

A model that wrote none of the code ran these on one machine, on three to eight shared cores, at a load of 40 to 300 on 32. So no latency was judged, and no kill lost the page cache.
The last runs are on c903f1f. One fix came after them and is unchecked: etcd's membership rule no longer counts a spare twice (b412e81). So is a tidying of `cells.cc` (50ac5d1).

**One run has violations.** The evidence says that the runner is at fault, and [it has been replaced](#three-full-disks). No other run lost, repeated or wrongly corrected a round, or miscounted a job.

### Method

Nodes have TLS and a network namespace each, and outside `scripts/faults` their disks are in memory.

- *Jobs.* Two lanes submit one job after another, of about 20 streams. Each must end with the shots, errors and gaps of 843e18f's undisturbed sweep. Timed jobs have endless shots, bursts and a stalled consumer.
  One or two nodes at a time are killed, paused, wiped, restored, drained, cut off wholly, one way or from half, or given a slow CPU, disk or link. Generators and node processes are also struck alone, and all nodes are killed together.
- *Records.* Python workers log all that they send and get, and some are killed. A judge compares that with Stim's syndromes and `predict --reference`.
- *Early corrections.* One client writes and reads six streams while two of three nodes can't save. Its producer is then often replaced, or the third node wiped. No correction may come meanwhile, or differ from the log that lasts.
  No bug was planted to show that this check can fail.

| Promise | Checked by |
|---|---|
| Saved on a majority, counted once, the reference's edges, in order, with explicit refusals | Records, and `scripts/faults run` |
| New: a hand-over, a takeover or a new lead changes no count, and jobs end beside a grey minority | Jobs |
| New: an early correction waits for a majority, and is never of replaced rounds | Early corrections, and the runner's `majority` |
| New: what a worker's append returned for outlives the worker | Records |
| New: streams and jobs outlive a rack, and a running cluster can be given racks | Jobs with racks |
| New: a live upgrade from 843e18f or f6cc9c6 loses nothing, with jobs running | Jobs through upgrades, and `scripts/upgrade-test` |

The other promises weren't judged one by one. Not run: separate machines, restores of a majority, the soak, more than nine nodes, and the time to replace a voter. The labels of `stats.csv` were only read, beyond the earlier bugs' scripts.

### On c903f1f

| Run | Seed | Faults | Rounds | Result |
|---|---|---|---|---|
| `scripts/faults run --part 1 3 --scale 0.3` | 47101 | 30 | 1,986,033 sent | 0 violations, 22 jobs |
| Part 2 | 47102 | 30 | 2,020,743 sent | 0 violations, 23 jobs |
| Part 3 | 47103 | 30 | 2,055,706 sent | **1,114 violations**, all of `majority` and within `full-disk:3`. 22 jobs. |
| `full-disk:3` twice, with a changed runner | 47103 | 2 | 141,730 sent | **5 violations**, of the same kind |
| Jobs and a record, 5 nodes | 4711 | 40 | 394,037 recorded | 8 of 8 jobs exact, 119 moves, 0 violations |
| The same, 6 nodes with `replicas = 3`, given three racks just before all were killed | 4712 | 21 | 263,601 recorded | 8 of 8, 113 moves, 0 violations |
| Timed jobs through an upgrade from 843e18f, 5 nodes | 4713 | 39 | | 6 of 6, 299 moves |
| Early corrections | 4714 | 24 | 3,916 shots | None early or different |
| Every 20th stream of `night.toml` at scale 0.1, as a job and a sweep, with a record | 4715 | 36 | 1,311,026 each, 196,397 recorded | The same counts, 0 violations |
| `scripts/upgrade-test` from 843e18f, with TLS, under `load.toml` at scale 0.1 | | | 1,250,040 | Nothing was lost. |

### Three full disks

In part 3, 766 acknowledgements and 348 corrections came in the 3 s in which nodes 2, 3 and 4 were taken to be full. The runner starts that time once all three show `failing`.
But node 3's journal never logged a failed write, as the others' did, so it seems to have made a true majority with nodes 0 and 1. That is an inference: the run didn't record why each was `failing`.

The runner was then changed to wait until each victim's `problem` has "its disk is full", and to print the problems. The change isn't committed.

- In its second fault, all three were `failing` with "its disk has no room for the rounds that it lacks" for 3 s before any said that it was full. One's journal met its first failed write a second later. So the old condition can hold while a majority saves.
- Three acknowledgements and two corrections still came, within 0.1 s. Node 1's etcd had just died and joined afresh, which removes its files. Its journal, which had waited for 3 s, logged a *new* failed write 7 ms before the first of them, so the write before it had gone through.
  Nothing more was saved until the disks were freed.

So a full majority may still save, and the time of an acknowledgement proves nothing. In four more such faults, an audit of the journals found every acknowledged round in at least three.
None of those had an acknowledgement as late as the ones above. Two faults now share the old one's job:

- `full-disk:3` kills all clients and nodes while the disks are full, and wipes the two healthy journals. New clients must find all that was acknowledged.
- `stuck-disk:3` freezes three file systems, so that no write can end. Nothing may be acknowledged or corrected meanwhile.

Each passed twice, with the seed that had failed. Two earlier forms of them failed:

- Making the journal's files immutable ends the node, as any error but a lack of room does. That only repeats `kill:3`.
- Starting the three victims alone passed once, and once left the catalog waiting for the others. A victim had thrown away its etcd's data, since etcd couldn't start on the full disk. That loses nothing, but it costs a vote for no reason.

### Earlier runs

| Run | Build | Faults | Result |
|---|---|---|---|
| Jobs, 5 nodes | b88c49c | 38 | 8 of 8 exact |
| Jobs through an upgrade from 843e18f | b88c49c | 43 | 9 of 9 |
| `scripts/upgrade-test` from 843e18f | b88c49c | | Nothing was lost. |
| Jobs, 9 nodes in three racks | 7e170f0 | 23 | 15 of 15. The harness stopped early: it took a drained node for one that wasn't whole. |
| Each stop rule and a cancel, with one and two of three nodes upgraded | 7e170f0 | | All 10 ended. With one upgraded, clocked jobs took about 20 s longer. |
| The same, unmixed | eac2756 and 843e18f | | All ended. A logged point without a clock passed `max_errors = 2000` over fourfold in both. |
| Jobs and a record | 1a49c91 | 43 | 10 of 10, and 0 violations in 328,459 rounds |
| Timed jobs | 1a49c91 | 56 | 10 of 10 |
| Jobs, with each fault lasting until three have ended | 1a49c91 | 7 | 15 of 15 |
| The commands of 843e18f and f6cc9c6 on a new cluster with racks | 1a49c91 | | They work, from a cluster file without `rack`. They refuse one with it. |
| Early corrections | b88c49c, 1a49c91 | 7, 28 | None early or different |
| Timed jobs and a record | eac2756 | 40 | 6 of 6, and 0 violations in 329,647 rounds |
| Jobs through an upgrade from f6cc9c6, 3 nodes | eac2756 | 25 | 10 of 10 |
| Jobs and a record, given racks | eac2756 | 17 | 10 of 10, and 0 violations in 329,828 rounds |

The earlier bugs' scripts ran once, and only those that failed ran again.

| Scripts | Build | Result |
|---|---|---|
| The 65 checks of right answers | b88c49c | All pass. |
| 70 of lost data and wrong answers, less one that is [replaced](../decisions/worker-exit.md) | b88c49c | 69 pass. The replacement passed on 1a49c91. |
| `a_power_loss_fails_no_job`, the other one | b88c49c | **Failed** at a load of 140 on three cores: the nodes didn't serve within 60 s. A copy that waits longer passed on 7e170f0, in 16 s. It passed unchanged on c903f1f, on eight cores. |
| 19 more of jobs | 1a49c91 | 17 pass. |
| `a_job_catches_up_after_a_power_loss` and `…_after_faults_of_a_minority`, the other two | 1a49c91 | **Failed** on three cores that others saturated, four scripts at a time. Alone, they passed on 843e18f on three cores, and on c903f1f on eight. Load is the likely cause, but no run had both builds under the same. |

## The check after a4278f1

A model that wrote none of the code ran `scripts/faults run` on 8676c68, on four cores of one machine, at a load of 66 to 157 on 32. So no latency was judged, and no kill lost the page cache.
Each run had a fresh seed, and ran once. **None had a violation**, no sweep had a wrong or missing round, and every job ended.

| Run | Seed | Faults | Recorded rounds sent | The sweep's rounds | Jobs |
|---|---|---|---|---|---|
| 53 of the 91 faults at `--scale 0.1`, part 1 | 14040001 | 18 | 726,387 | 2,392,258 | 2 |
| Part 2, with `full-disk:3` | 2972002 | 18 | 660,838 | 2,215,978 | 2 |
| Part 3, with `stuck-disk:3` | 10727003 | 17 | 666,410 | 2,092,766 | 2 |
| The other 38 faults, part 1 | 5898007 | 13 | 496,873 | Not kept | Not kept |
| Part 2 | 10013008 | 13 | 518,580 | Not kept | Not kept |
| Part 3 | 32681009 | 12 | 462,473 | Not kept | Not kept |
| 13 units a node, `load.toml` at scale 1, with `low_latency` for its small streams and two more under `ensemble` | 6456004 | 14 | 378,735 | 11,546,474 | 4 |
| 3 units a node, 100 streams of `low_latency` with 1,000 rounds a second at distance 5 | 17540005 | 14 | 349,558 | 17,354,700 | 6 |
| The former `full-disk:3`, which frees the disks with no restart | 10690006 | 1 | 104,746 | 241,166 | 1 |

**The runner as committed reaches neither socket threads nor the pool's thread.** Its nodes have 2 units, and those take 3 and 13. The fourth and fifth runs set the count from a script that isn't kept.
Both had pauses, cuts and kills of a minority and of a majority or all, killed units, wiped journals and disks, three full and three stuck disks, and `leave-tail`. Threads were counted by name every 3 or 4 s.
The fourth had five pool threads but never a socket thread, which also needs a busy loop and connection. The fifth had socket threads on two nodes through its pauses, cuts and stuck disks, and on up to four later.

Reading six changes found no race, and no way to acknowledge or deliver without a synced majority:

| Change | Why it holds |
|---|---|
| Acknowledging as a sync ends (b4a56b6), and a frame for each turn (5095703) | They move when a frame starts and when its end is heard. What waits for a frame still runs only after its sync. The deferred flush can't outlive its state, since a journal that is at home is never replaced. |
| Frames laid out on the disk's thread (52cf73b) | A frame holds its payloads. The loop reads only its size until the write has ended. `is_checked` is never sent. |
| Commits that ride on appends (53383a7) | The commit point is worked out as before, and only told later. |
| Socket threads (ef9f901) | A connection moves between reads, with no write under way. Tasks cross in order. |
| Lenders that take a model by name (0a52095) | The name is the hash of the bytes that were sent before. A borrower refuses a lender of another pool version. |

Not checked: separate machines, upgrades, `replicas` and racks, restores of a majority, the soak, and splitting. `ensemble` met only the sweep's own checks, since no recorded stream has it.
Nothing counted whether relays, link rests, windows in parts, hedges, lenders or shedding came into play. Two changes came later: to shedding (35f5be0), and for clang-tidy (644611b).

## A second look at 60c96eb

By a model that had written neither the two tests nor the client's code that it read.

**`tests/upgrade.py` (a1e1ecd) is at least as strict as what it replaced.** Before each node's turn it required a version below 4. At the same moments it now requires that, and the version that the cluster started with.
Both releases that can be upgraded live have version 2, so for them it equals 843e18f's `== 2`. It passed once from 843e18f.

**`ShortOfRoom.*` can't have their first limits back, because the rule misses them.** Those were 25 takeovers and 25% of the work late. They are fair: a perfect split has 12% late in the first case, and none in the second.
While nothing bounded it, the second case's late share grew from 50 to 64% unseen. All three tests now bound lateness and takeovers, the first two just above the first row below. That stops further loss, and is no cure.

| Takeovers, and work late | Room of 1.1 | Room of 1.24 | Room of 1.4 |
|---|---|---|---|
| The rule | 97, 72% | 132, 64% | 14, 0.1% |
| "All are needed" is renewed while any machine is overloaded | 88, 73% | 95, 74% | The same |
| A late machine doesn't lower its capacity | 160, 57% | 121, 34% | The same |
| Both | 14, 26% | 48, 24% | The same |
| Both, and one that has just inherited isn't shunned for its streams' lateness | 14, 26% | 38, 20% | The same, but another test fails |

None of 20 such variants met the first limits, and none was tried on real machines.

**No way was found to deliver a correction before a majority has synced its rounds, or twice.**

| Suspected | Why it holds |
|---|---|
| An early correction leaves too soon | It needs its very mark, index and hash, from `Writer::commit_to`. Only a quorum's counted answers lead there, or a commit point that a promise reports. |
| It depends on a later entry than its mark | The node names the last entry that its window touches, and a bare seal at the window's end. |
| A seal or a fence replaces those rounds | The mark is then neither pending nor committed. All of that subscription is dropped, and asked for again under a new number. |
| A committed correction passes a held one | Each subscription is one queue, and `Route` takes only a batch that starts at its `next`. |
| A hedge, a reconnection or an earlier consumer repeats one | The same test. `next` only rises, on one thread, and a client uses no subscription's number again. |
| The two ends are on different threads | They share a seat. Otherwise they would have different connections, and the node would send nothing early. |
| Two workers take or count one batch | A batch and its place in the order are taken under one lock. The checker calls any batch out of turn wrong. |

## The check at a731167

By a model that wrote none of the changes since 60c96eb. **It found no loss and no wrong answer.** It had four shared cores at a load of about 200, so it judges no latency.

`scripts/faults run --all_threads --scale 0.05 --part K 12`, with seed 84200 + K, ran each of the 93 faults once: **no violation**, in 4.3 million rounds sent, 6.0 million read and 17 jobs.
Parts 7, 9 and 10 ran on f5b1b1c, and 11 and 12 on ba5d961. Those differ from a731167's program only in the rule for shunning.
Twelve earlier starts, with other seeds, ended before any fault, because a copy of the program lacked `SEAMGRID_PYTHON`.

Throwaway scripts then combined ordinary things on real nodes.

| Tried | Compared with | Result |
|---|---|---|
| Legs, at d=21 and 27. A majority and the producer died 13 times, and other rounds or a seal replaced the uncommitted ones. A build that logs legs showed some in 10 of those outages. Six units were killed. | Whole windows in process, but for the last before a seal; and a second reading of all | 1.75 million equal edges |
| A job with 176 legs, through three kills and seven moves | The same job, undisturbed | Equal counts, though the point with long windows had no errors to count. Its own checks found nothing wrong. |
| 234 devices, soft or hard, endless or not, with 1,484 reopenings, 316 seals and 46 nodes killed | Stim's events, and `Decoder`'s edges and predictions | 1,093 equal shots |
| 231 programs that kept changing their noise, with 1,014 reopenings and 45 nodes killed | Stim's events, and an undisturbed run | 635 whole and 289 sealed shots, all equal |
| Two jobs shared their models. One node's were truncated, and two nodes each lost one of the names. Then a job was deleted, and all nodes killed. | A sweep | The models were mended, and the counts equal |
| Four kills while segments were partly freed, on a disk that loses what isn't synced | `decode_batch` | All 28,290 acknowledged rounds, and equal predictions |
| Two cells of three, each of which lost a node, at two loads. Only the higher made them shed, twice by the logs. | The same job, undisturbed | Equal counts. So had 40 new seeds of `GreyStories.SoDoThoseOfBusyCells`, where 55 streams changed cells. |
| Splitting, on 12 random ladders with uneven noise, bursts and rare links | Exact rates, from 3 × 10⁻⁷ to 10⁻¹⁵ | All 12 intervals cover them |

| Test | Verdict |
|---|---|
| Both of 9f78ba9 | They fail without its changes. The one on a changed model fails by its count of refuted legs, and not by wrong edges. |
| `ManyQuietConsumersTakeTurnsToReport` (0d478bf) | **It was weaker:** a message for each stream passed. Since ba5d961 that fails. |
| `AsioLoop.DefersToTheEndOfTheTurn`, `AnInterludeWritesButTakesOnNothing` | The same expectations, of a promise that now holds only within a stretch. The first fails if every task ends one. Neither uses the default of 2 ms. |
| `TwoCells`, `VirtualMachines`, `GreyStories` | As strict or stricter. **But the rule misses `TwoCells`' limit on five of seeds 501 to 508, where 60c96eb missed it on one.** It sheds a stream too few, even in the former 16 s, and at most 0.12% of later rounds are late either way. The new `FiveRacks` misses on two. |
| `ShortOfRoom` | Stricter than at 60c96eb, though still looser than at first: 30% late in one case, and 90 takeovers in the other |
| The node's `Shedding` | Deleted with its code. `FiveCells` has no case for equally busy machines above the threshold, or for which copy is given away. |
| The kernel's, the grid's, splitting's, `ThreadRank`, the model's message and `ensemble_rule.py` | As strict, by reading |

Not checked: real power loss, separate machines, racks outside the simulator, upgrades, restores, sanitizers, and accuracy against PyMatching. Nothing showed whether a unit died within a leg, or a journal frame passed 2 MiB.
Devices were fenced, not killed. The client's shared appends and alarms were read, and ran in all of the above. Soft input and programs never run in legs.

## The last check of 0.3.0

By a model that wrote none of the product. It wrote the runner's new parts.

### New promises

| The manual promises | Checked by |
|---|---|
| A device resumes at or after `acknowledged`, counts each update once, and has Stim's events | Record: `saved`, `once`, `syndrome`, `reference`. Devices are killed and fenced with the producer, and each successor draws other shots. |
| Soft input and programs have all of a device's guarantees | The same, on a device of each kind. The truth is a run in process. |
| Early corrections are only of acknowledged rounds | Record: `majority` and `reference` on the devices. The older recorded streams have their ends in two processes, so they never got one. |
| `low_latency` and `ensemble` change no promise | A recorded stream with both, a device with the first, and a job's point with each |
| A job's estimate by splitting is a sweep's, through any faults | Record: `job` compares the runs and every bit of the rate |
| A grey machine, and the hand-overs that it causes, change no count | `stutter`, `slow-link`; and `stutter-and-kill-…`, which kill two or all at any point of the hand-overs |
| Five racks survive the loss of any two | `--racks`: ten nodes, whose victims are whole racks. With three gone, nothing may be acknowledged. |
| Streams and jobs go on through an upgrade from 843e18f | `scripts/faults upgrade`: that release's clients and checker, while each node that a fault restarts comes back upgraded |
| `serving` means that the disk has what was acknowledged, and `recover` spreads the last copy | Authors, and `LastCopy` in the simulator |

Blind spots: recorded devices never seal, change their noise or run endless shots. An earlier check did those. No time limit under 120 s is judged.

**The question for separate machines:** when all lose power, and with it their page caches, does every acknowledged round, cursor, device position and job count survive, also among hand-overs?
No kill on one machine shows that. Five servers of two cores, and a client that keeps its power and the record, are the least that can.

### On 4503f2cc, the release's code

Each run was made once, with a fresh seed. Those on one machine had `--hold_s 1`, and shared it with all the suites, at a load of about 80 on 32 cores.

| Run | Seed | Faults | Recorded rounds | Swept rounds | Devices' shots | Jobs | Violations |
|---|---|---|---|---|---|---|---|
| Separate machines, `watch --seconds 300 --scale 1` | 9010 | 13 | 596,484 | 19,398,552 | 3,064 | 1 | 0 |
| Every fault, `--all_threads --scale 0.05`, part 1 of 4 | 9021 | 26 | 842,915 | 1,255,272 | 4,394 | 10 | 0 |
| Every fault, `--all_threads --scale 0.05`, part 2 of 4 | 9022 | 25 | 822,850 | 1,215,148 | 4,433 | 10 | 0 |
| Every fault, `--all_threads --scale 0.05`, part 3 of 4 | 9023 | 25 | 942,915 | 1,369,618 | 4,663 | 11 | 0 |
| Every fault, `--all_threads --scale 0.05`, part 4 of 4 | 9024 | 25 | 774,250 | 1,112,668 | 3,819 | 8 | 0 |
| A first choice of those, at `--scale 0.02` like the next two | 9011 | 14 | 370,256 | 219,686 | 1,821 | 5 | 0 |
| `upgrade` from 843e18f | 9012 | 6 | 197,123 | 108,782 | None | 2 | 0 |
| `--racks` | 9013 | 4 | 143,539 | 63,672 | 640 | 2 | 0 |

The separate machines were virtual, on AMD EPYC without AVX-512, with TLS and `--all_threads`. The sweep had 60,000 rounds and 1.5 million defects a second, which is far below the night.
All five servers lost power five times: by itself; 2 s after one's link got 80 ms of delay; with three returning, and the other two later and wiped; on slow disks; and for 25 s, past `seal_after_s`.
One also lost power alone, two were cut off one way, a majority was cut off, and one was paused beside another's lossy link. The record was judged a second time with the six outages' times added, for `majority`.

The job changed generators 155 times, and had 88 moves. Its five counted points had the sweep's shots and errors, and its estimate the same 1,531 runs and rate. Nothing shows how long its two points without a clock ran,
or that a hand-over was under way at the instant of a power loss. No node logged an error.

### Earlier runs

These were on three shared cores, while the new parts were written.

| Product | Seed | Run | Result |
|---|---|---|---|
| 6f8602dd | 9001 | 7 faults, four of them grey | No violation |
| 6f8602dd | 9002, 9003 | `--racks` and `upgrade`, side by side | **Not judged.** Fifteen nodes starved, and the command's own limit of 280 s ended both. |
| After 2b6ba04b | 9004, 9006 | The same in turn, with 4 and 7 faults | No violation |
| The same, and c4656ba0 | 9005, 9007 | `watch` without faults, as rehearsals | No violation |
| c4656ba0 | 9008 | 26 faults | No violation |

After the first, the new point of splitting went from 1% to 5%, since its undisturbed sweep had taken four minutes. No violation led to any change.

### Earlier releases, on c4656ba0 or just before

- Each of e471366, f6cc9c6 and 843e18f wrote 300 fresh shots on three nodes, and confirmed 100. This build opened each cluster, and gave the saved state and that release's edges for the other 200. The 58 tests on stored data passed.
- 843e18f's manual was run from its own text, with its own examples: the README's usage, both tutorials, the Python and C++ programs, and the commands for files, sinter, clusters, jobs, plots and analysis. All ran.
  Its two sample workloads met only `--check`. Its commands for installing, Slurm and benchmarks weren't run.

### Changed tests, by reading

| Test | Verdict |
|---|---|
| `test_a_job_gives_a_sweeps_estimate_though_its_lead_is_killed` | As strict. Its finer precision makes the job longer, with the same seed and assertions. |
| `test_holds.py` and the judge | The rule is the design's. As first landed, one running probe alone could excuse its whole cell. |
| `if-threads`, and four more tests of splitting that skip the thread sanitizer | The first skips only what starts no thread. The second is less cover, though other tests of splitting stay there. |
| Splitting's limit on a hang, from 5 to 25 minutes | Looser, but it is no fault test, and no statistic changed. |
| Two tests of grids in `pool.test.cc`, which now wait for late windows | The same assertions. They no longer meet a repeated window by chance. |

Not checked: the night's load, racks or an upgrade on separate machines; a live upgrade from f6cc9c6; `--replicas 3`; the random restores; the soak; and any latency.

## What the first ten found

| Finding | State |
|---|---|
| After a node had rejoined etcd, a total outage followed by the return of a bare majority that included it left the catalog without a quorum, so nothing could open. etcd saves its commit point only with its next write, so the node came back as a learner. Any catalog write in between hid it. | Fixed and checked again. `kill-all-and-keep-away` now forces it. |
| A node with a full disk showed as `serving`, for as long as the stalled cluster sent it too little to queue up. | Fixed and checked again. |
| A Python producer whose shot the nodes had sealed was told to call `seal`, which raised the same error. | Fixed and checked again. |
| Units kept a mapping for each model that they had seen, long after its streams were gone. | Fixed and checked again. |
| etcd's memory was still rising when each soak ended, and the second soak fails on it. In faster churn it reached 90 MiB after 12,000 streams, rising ever more slowly. Its retained log entries should bound it, but I didn't see it level. | Explained and halved (`control-plane.md`). A soak of 40 minutes and 195 sweeps passed, with medians of 21, 30, 34 and 35 MiB by quarter, and 35.0 to 35.4 over its last 11 minutes. **Its first 30 minutes alone would fail narrowly** (26.6, then 34.6), since etcd takes 17 minutes to fill. The third check ran no soak. |
| In one of about 15 runs of `add-drain-remove`, acknowledgements stalled for up to 7 s while a node was being added, at a load of about 100. Nothing was lost. Eight more tries didn't repeat it, and a second cluster on the same disk didn't stall then. | Fixed, as far as can be told. During a move every replica fenced the writer and the other deputies after 300 ms, so with slow syncs none finished. With 250 ms added to each sync, adding a machine stalled three real clusters for the 30 s that they were watched; it now costs 1.25 s. Deputies wait for silence. The third check didn't see it again: the longest wait was 0.39 s in nine runs each of `add-drain-remove` and `replace`, and a drain on slow disks took 3 s. |
| With `replicas = 3` at half the night, a node lost power half a second into the drain of another. Some streams then fell up to 4.8 s behind, where the target after a kill is 1 s, though the median lag stayed mostly under 50 ms. Nothing was refused or lost. | Fixed and checked again. The fourth check saw 1.4 to 1.8 s, and the fifth 1.17 to 1.59 s after a first fix. Moves had ended before their newcomer had the models, and now wait for it (`log.md`). In the sixth check, with a newcomer that had none, six power losses cost 0.22 to 0.57 s, and two pauses 0.36 s at most. |
| At full load, a minority's faults left streams up to 17.5 s behind, with refusals, when the majority needed a node whose link was about as fast as the load. | Mostly the links'. On even ones the fourth check's longest lag under a minority's faults was 0.49 s, with nothing refused. With one link capped below the load it was 1.5 s, over the 1 s target for about 2 s as the majority came to need that node or as wiped nodes returned. Three slow links at once were not tried again. |
| After all five nodes had been cut off for just over 3 s, some recorded stream waited 3.4 s more in 5 of 13 tries, and under 0.5 s in the rest. In one of the rest, `status` showed every node whole, two were cut off 0.7 s after the mend, and every recorded stream then stalled for 2.7 s. With `replicas = 3`, one stream stalled for 1.06 s when a node was cut off 2.2 s after another's cut had ended. Nothing was lost. | Fixed and checked again. The likely cause was that a link went on hearing its peer, which put off its 3 s hang-up, while TCP had backed off in the other direction. A dialled connection is now dropped when its bytes go unacknowledged for 1.5 s. In the fifth check, corrections resumed 0.62 to 0.81 s after each of nine such cuts, and 0.11 to 0.89 s after 24 cuts of 2 to 6 s. The 32 cuts of two nodes that followed cost at most 0.21 s, and 20 cuts in a row with `replicas = 3` at most 0.10 s. |
| At full load, one slow disk left the sweep up to 4.19 s behind, with a median lag of up to 2.6 s, and 734,724 rounds were refused. It caught up while the disk was still slow. The recorded streams waited at most 0.44 s, and nothing was lost. | Not seen since the sweep got more threads, below: the seventh check had 0.50 to 0.55 s in three tries from one client, with nothing refused. The fifth saw it once in six tries, so three don't rule it out. The sixth saw 5.0 s, with nothing refused, from one client, and 0.30 to 0.54 s in five tries from two. The fifth's refusals didn't recur, and **remain unexplained**. The third check saw 2.9 s, on uneven links. |
| Opening a stream sometimes takes 2 s when one node has just failed. Three new consumers took 1.85 to 2.00 s, as nodes were cut off, were paused or lost power, where the fourth check saw at most 0.73 s. In one `mixed`, a restarted producer took 2 s longer to open two of its five streams while a node was cut off from the others. | Fixed for consumers and known models (`log.md`). In the sixth check's 2,284 tries with a majority up, a consumer opened within 0.68 s, and a producer with a known model within 1.07 s. **Open** for a new model: of 694 such producers, 14 took over 1 s. Beside one slow disk they took up to 3.5 s, and beside other faults 1.4 s. In the seventh check 8 of 1,008 did: up to 3.2 s beside a slow disk, and 1.1 s beside a lossy link. In the eighth, a new model took up to 2.9 s beside a slow disk. As two nodes were cut off inward, five producers took 2.02 to 2.09 s, and **four of them had a known model**. The ninth ties both to etcd's leader, in few tries. An inward cut cost 2.0 to 2.3 s when it took the leader and the election took about 1.3 s, 1.0 s with an election of 0.8 s, and at most 0.64 s when it spared the leader. A slow disk cost up to 3.4 s on the leader, with known models too, and 1.2 s on another node. |
| One 8-core client couldn't keep the night's lag down. A minority's faults left streams up to 5.1 s behind. After an outage the fastest streams never caught up, and were 97 s behind at the stop, while rounds were made up to 95 s after they were due. Nothing was lost. | Fixed and checked again. The sweep made rounds on two threads there, which were 94 to 99% busy before any outage, with 40% of the machine idle. It now has four, whose median was 35% busy in the seventh check. From one client, on faster links, a minority's faults then left streams at most 0.60 s behind, and all were under 0.5 s within 12 to 22 s of each of four outages. The second check's lag looks alike. |
| A node may carry out a repeated `Open` late, as after a pause, and so make an empty stream again after its deletion. No round is affected. | Fixed and checked again, once the nodes and the opening client are all of `f46609e`: the catalog refuses such an opening (`control-plane.md`), and the ninth check found **0 of 10,520**. The tenth found 0 of 2,004, on one machine. A first fix only made the opener's own deletion wait up to 5 s. Of streams deleted just after opening, the seventh check found 2 of 1,022 there again when the opener deleted, and 27 of 2,318 when another client did. After the first fix, the eighth found 0 of 2,785 and 20 of 1,761. Its 2,785 include 2,079 from two added loops with a known model, 335 beside a slow disk and 129 beside a node cut off from the others, and 166 took over 0.2 s to open. Each of the 20 had too: 9 beside a slow disk, 3 beside such a cut and 8 as nodes returned. With a majority up, the opener's deletion took up to 4.8 s. |
| At full load, with no fault in force, the sweep's lag was over 0.5 s for under 3 s and reached 2.15 s. `status` showed three nodes as `catching_up`. It came 32 s after a majority's cut had ended, and 20 s after the sweep had caught up. Nothing was refused or lost. | **Open**, and unexplained. The seventh check saw it once. The nodes logged nothing then, and the client was 60% idle. The machines' own disks and links weren't being measured. |
| Restarting nodes in turn from `698f9cf` onto `f46609e` can leave a node `catching_up`, with no end in sight. It logs "etcd's keys don't match its count of them", and wipes and rejoins its etcd every 12 to 18 s. An upgraded node's deletion writes a `+vacancy/` key, which an older node skips while its saved catalog's revision moves past it. Once upgraded, that node asks only for later changes, and never gets the key. Nothing was lost, and streams went on. | Fixed and checked again. A node now reads all those keys at each start, and the tenth check's three upgrades onto `f70674b` left no node so. In the ninth, under load, it struck the second node, which hadn't recovered after 3 minutes. On an almost idle cluster, ten `predict --cluster` after each restart left two nodes so, and the fifth never became safe to stop. With no deletion during the upgrade, all five came through. Another restart didn't help. Stopping the node and removing `control/catalog` from its directory did, on both. |
| At full load, with 22 small streams opened and deleted each second, a minority's faults left the sweep over 1 s behind in 8 of 20 tries: up to 2.7 s for a cut of two, and 3.6 s as two wiped nodes returned. The eighth check saw 0.66 s, with 10 such streams a second. Nothing was refused or lost. | **Open**, and probably a lack of room. The lag reached 0.5 s before the first fault, and the machines were about 80% busy near the end. On one machine, at half the night and with no fault, such streams added about a quarter to the servers' CPU time on both commits. `698f9cf` took 208 ns a defect without them and 258 with, and `f46609e` 208 and 263. Their p99 lags were 18 and 39 ms, and 22 and 52 ms, in one run each. Neither the ninth check nor the tenth ran the older build, or the newer without such streams, on separate machines. |

## False alarms

- 175 rounds "saved without a majority" with three disks full. The runner took `no_quorum` for the fault's start, but etcd had died a
  second before one journal used up its reserved room. It now waits for `failing`.
- Three runs stopped at one instant, when the shell that had started them ended. One showed its two paused nodes dead of SIGHUP,
  and the others' paused producers never woke. Start background runs with `setsid`.
- `silence-producer` once passed without a seal, because recorded acknowledgements trail the real ones. It now outwaits the seal.
- A `mixed` waited 120 s for a node to report its full disk, and the run, cut short, then showed ten more violations for its unclosed
  streams. That node had met no failed write, and was `serving` with no stream behind. Probably its journal was reusing spare segments,
  which need no new room. `full-disk` now takes those too, and the ninth check's four runs of it passed.
- The changed `Deleting` test failed in a test program that had been linked before the last edit to the client. Built afresh, it passed.

## The record at 92643f1b

By a model that wrote none of the code, with its own clients and checker, on unchanged programs. They had four cores of a busy machine, so no time was judged. Fixes followed it.

**Method.** Nodes had TLS and a network namespace each, and a kill lost unsynced journal writes, except in r2 and r10. Producers, consumers, devices, soft devices and programs logged all that they sent and got.
The checker judged order, acknowledgements, fences, cursors and tallies. It compared edges with Stim's model and the syndrome, predictions and gaps with the decoder in process, and a sample with the reference.
Faults included kills, pauses, cuts, power loss, delayed and garbled links, full, old, wiped and moved disks, removed files, drains and replacements. Jobs' counts had to equal a local sweep's.
Of 53 errors planted in one record, it found 50. It missed three lost cursors, which show only if a later consumer opens.

| Run | Nodes, replicas | Faults | Streams | Whole shots | Sealed | Result |
|---|---|---|---|---|---|---|
| r1 | 3, all | 39 | 161 | 77,785 | 484 | Held |
| r2 | 3, all | 29 | 63 | 19,069 | 187 | Held. A hang was the harness's own. |
| r3 | 3, all | 41 | 68 | 44,002 | 131 | Held |
| r4 | 3, all | 21 | 112 | 52,029 | 240 | Held |
| r5 | 3, all | 37 | 125 | 58,686 | 312 | Held |
| r6 | 7, 3 | 20 | 115 | 52,714 | 261 | Held. Three of 13 drains failed while the cluster was out of reach. |
| r7 | 5, all | 38 | Only jobs | | | Held |
| r8 | 3, all | 20 | 60 | 32,071 | 165 | Held. A hang was the harness's own. |
| r9 | 5, all | 31 | 57 | 24,741 | 82 | Held. One program had no update for 87 s under faults, unexplained. |
| r10 | 3, all | 14 | 57 | 24,675 | 99 | Held |

| Other runs | What | Result |
|---|---|---|
| c1 | Long windows with seals, each round compared with `ShotDecoder`: 62 faults, 243,248 rounds | None wrong. A consumer with a forced grid got nothing for 40 s among constant kills, unexplained. Its seed held without faults. |
| c2, c5 | The same: 86 faults, 1,329,921 rounds | Held |
| c3 | The same on disks of 1.1 GB: 43 faults, 279,807 rounds | None wrong. An unread stream past the disks' bound [stopped the others](../bugs/decoding/bug-a_dead_consumer_on_a_shrunken_disk_stops_no_other_user.md). |
| c4 | 227 stops and kills of units, 2,951,669 rounds | Held |
| l1 to l6 | 41 lasting faults of a minority, under each of which streams, programs and jobs must end | 40 held. [Lost large packets](../bugs/jobs/bug-one_machine_that_loses_large_packets_stops_no_job.md) didn't. |
| s1, s2 | 11 restores of all nodes, under live clients and a job | Held |

It also found [a removed mark](../bugs/log/bug-a_rewritten_journal_resumes_after_a_power_loss.md). It ran no wrong clocks, upgrades, racks or splitting, and counted no relays, hedges or batons.

## The night as a job, at 78786df1

`night.toml` ran twice for 100 s at scale 0.1, on five nodes with TLS on one busy machine. In the second job two nodes were killed for 20 s, one of them losing its disk, and later all processes at once.
Both jobs had the same counts at all 391 points: 299,191 shots and 14,658 errors. The kills lost no unsynced writes, and the full scale wasn't run.

## The record at fcde703c

By another model that wrote none of the code, on unchanged programs and four cores of a busy machine. It reviewed and extended the last record's harness. **It found no loss and no wrong answer.** Fixes followed it.

**New in the method**
- Wall clocks from 0.7 s to 8 years off, which step under load. etcd and the files' times kept the true clock.
- Upgrades from c689fd7a among other faults, whole racks of 6 to 10 nodes, and relays.
- Jobs of splitting, which must give a local sweep's estimates exactly, or within a third through an upgrade.
- Power loss after which only a bare majority returns, a flipped last write, another cluster's disk, and clients in workers.

Of 54 planted errors the checker saw 52, and missed two lost cursors. It lets gaps of NaN pass, and prints silences without judging them.

| Run | Nodes, replicas, racks | Faults | Streams | Whole shots | Sealed | Result |
|---|---|---|---|---|---|---|
| b2 | 3, all | 22 | 34 | 15,359 | 45 | Held |
| d1 | 3, all | 31 | 94 | 54,677 | 319 | Held |
| f1 | 3, all | 27 | 39 | 29,724 | 87 | Held |
| k1 | 9, 3, 3 | 17 | 50 | 31,403 | 114 | Held |
| k2 | 10, 5, 5 | 42 | 41 | 38,424 | 92 | Held |
| m1 | 3, all | 46 | 66 | 43,868 | 175 | Held |
| n1 | 3, all | 31 | 53 | 48,206 | 122 | Held |
| p2 | 3, all | 34 | 47 | 6,787 | 57 | Held |
| p3 | 5, all | 14 | 44 | 4,495 | 51 | Held |
| r9 | 5, all | 27 | 51 | 16,102 | 83 | Held |
| u1 | 3, all | 24 | 54 | 25,576 | 108 | Held |
| u2 | 5, 3 | 46 | 84 | 49,445 | 260 | Held |
| u3 | 3, all | 21 | 61 | 39,162 | 103 | Held |
| u4 | 6, 3, 3 | 21 | 33 | 24,854 | 59 | Held |
| w1 | 3, all | 12 | 52 | 23,877 | 88 | Held |
| w3 | 3, all | 29 | 0 | 0 | 0 | Held |
| y1 | 3, all | 32 | 50 | 19,087 | 125 | Held |
| y3 | 3, all | 10 | 31 | 13,443 | 44 | Held |

Run w3 had only jobs. In all, 23 jobs, 19 extensions and 21 jobs of splitting had their undisturbed counts.

| Other runs | Result |
|---|---|
| g5, c1b, c2, c3 (twice): long windows and grids, each round compared with `ShotDecoder`, over 7 million rounds | Held |
| s1: four restores of all nodes. l1: four lasting faults | Held |
| b1, w2, y2, c1c, g1 to g4, g6, a second w1, a first p2, and five short trials of grids | Held. The first p2 had two streams without a consumer. |
| A first u1 | It flagged a random observable of two shots that a new client had written, which is a deliberate change. The checker now allows it. |
| A first m1 | A node whose clock was over a day behind was shut out by 0.3.0's certificates. New ones pass. Upgrade runs now set clocks only ahead. |
| p1, a first b2, a second u1, a first u2, c1, k0 and a first w1 | The harness's own mistakes: a wrong directory, an empty stream, an estimate without a rate, two SIGHUPs, an edit in mid-run, and libfaketime. |

**The last record's stalls.** The forced grid's was starved cores: with no fault its seeds wait 14 to 22 s beside busy loops, and 0.1 s without.
The program's was almost surely the harness: the same lane was silent for 103 s, and compiled programs for 78 of them.

Not traced: a program without an update for 28 s in w1, and one refusal of a valid certificate in p3. Not reached: a single stream's bound, the bounds on undecoded bytes, and restores of only a majority.

## The record at c75cfea7

By a model that wrote none of the code, on unchanged programs. **It found no loss and no wrong answer.** The method, harness and seeds are those of [the record at fcde703c](#the-record-at-fcde703c).
All 24 runs were started as one set, five to seven at a time, and took 17 minutes. None was repeated or cut short. **The set's own verdict was a failure, since the checker crashed on d1** (below).
They had 12 cores of a busy machine (load about 200), which other work ran out of memory for some minutes (load 840). No time was judged.

| Run | Nodes, replicas, racks | Faults | Streams | Whole shots | Sealed | Result |
|---|---|---|---|---|---|---|
| b2 | 3, all | 13 | 53 | 38,232 | 106 | Held. One seal was queried. |
| d1 | 3, all | 24 | 118 | 69,229 | 357 | The checker crashed. Mended, it passed the same record. |
| f1 | 3, all | 28 | 47 | 40,936 | 121 | Held |
| k1 | 9, 3, 3 | 29 | 54 | 32,037 | 108 | Held |
| k2 | 10, 5, 5 | 32 | 37 | 32,227 | 97 | Held |
| m1 | 3, all | 45 | 61 | 37,382 | 130 | Held |
| n1 | 3, all | 29 | 56 | 42,401 | 108 | Held |
| p2 | 3, all | 28 | 40 | 6,892 | 59 | Held |
| p3 | 5, all | 15 | 44 | 4,563 | 40 | Held |
| r9 | 5, all | 35 | 91 | 38,499 | 172 | Held |
| u1 | 3, all | 22 | 59 | 26,083 | 111 | Held |
| u2 | 5, 3 | 32 | 64 | 34,946 | 127 | Held |
| u3 | 3, all | 22 | 58 | 30,358 | 87 | Held |
| u4 | 6, 3, 3 | 24 | 49 | 30,532 | 64 | Held |
| w1 | 3, all | 26 | 100 | 44,017 | 216 | Held |
| w3 | 3, all | 34 | 0 | 0 | 0 | Held |
| y1 | 3, all | 33 | 64 | 23,849 | 239 | Held |
| y3 | 3, all | 12 | 49 | 32,426 | 111 | Held |
| Sum | | 483 | 1,044 | 564,609 | 2,253 | |

Run w3 had only jobs. In all, 27 jobs, 45 timed jobs, 2 sweeps and 33 jobs of splitting had their undisturbed counts, and 24 extensions and 5 killed sweeps had exactly their shots. Four jobs of splitting through an upgrade were within a third.

| Other runs | What | Result |
|---|---|---|
| g5 | Forced grids, each round compared with `ShotDecoder`: 69 faults, 4,015,791 rounds | Held |
| c1b | The same on one node, mostly without grids: 39 faults, 1,274,419 rounds | Held |
| c2 | Paused clients: 39 faults, 834,618 rounds | Held |
| c3 | Grids of up to 6 units: 88 faults, 719,894 rounds | Held. Two streams waited 6 and 11 s, much as in the last record. |
| s1 | Six restores of all nodes: 5,585 corrections, 2,891 devices' shots and a job | Held |
| l1 | Four lasting faults, with six kinds of request each | Held |

**What was flagged**
- **d1: the checker's own bug.** A sealed shot came first from `read_shots`, which gave the checker no length, and then again from `read`. A copy that takes the length from the second reading found nothing wrong.
- **b2: a seal with no fault in force.** It was right: the producer had sent nothing for 27 s while the machine stalled, and its acknowledged rounds were corrected. In that stall the nodes missed each other, and took 54 s to be whole.
- **Other silences over 25 s,** up to 99 s. In u2 a new client was refused a stream in mid-upgrade, and in y1 a user was at her bound. The rest were of programs whose restarted clients spent much of that time compiling. Only one was traced in full.
- **Seven refusals of a valid user's certificate,** in the nodes' logs of d1, f1, m1 and p3. Each came within 0.2 s of a node's start, probably before an empty or foreign disk had the catalog. No command reported one.
- **Four times a node kept a copy of its journal aside,** after an old, truncated or damaged disk, in d1, k2 and w1. Nothing was missing from the record. Why wasn't traced.

Of 56 errors planted in d1's record the mended checker saw 53, and missed three lost cursors. It still lets gaps of NaN pass, and doesn't judge silences or queried seals.

Not reached: a single stream's bound, the bounds on undecoded bytes, restores of only a majority, and wrong clocks in etcd or in files' times. No run was added for the fixes since fcde703c, such as those to `recover`, dead checks and shrunken disks.

## The record at 0b79920a

Two small fixes followed the record above, so its whole set ran once more on the last product code, on 16 cores of a busy machine. The harness and checker were unchanged, and an author started them. No run was repeated or cut short.
**It found no loss. One shot of 682,922 was flagged, so the set's own verdict was a failure.**

| Run | Nodes, replicas, racks | Faults | Streams | Whole shots | Sealed | Result |
|---|---|---|---|---|---|---|
| b2 | 3, all | 32 | 142 | 95,268 | 349 | Held |
| d1 | 3, all | 22 | 120 | 64,164 | 369 | Held |
| f1 | 3, all | 29 | 52 | 50,821 | 140 | Held |
| k1 | 9, 3, 3 | 35 | 80 | 43,549 | 197 | Held |
| k2 | 10, 5, 5 | 46 | 44 | 41,003 | 98 | Held |
| m1 | 3, all | 45 | 73 | 40,975 | 174 | Held |
| n1 | 3, all | 31 | 58 | 40,878 | 118 | Held |
| p2 | 3, all | 31 | 41 | 7,003 | 54 | Held |
| p3 | 5, all | 16 | 43 | 4,336 | 45 | Held |
| r9 | 5, all | 47 | 105 | 41,156 | 208 | Held |
| u1 | 3, all | 31 | 62 | 31,808 | 141 | Held |
| u2 | 5, 3 | 38 | 67 | 38,156 | 183 | Held |
| u3 | 3, all | 34 | 62 | 42,919 | 114 | Held |
| u4 | 6, 3, 3 | 31 | 54 | 40,313 | 93 | **One shot flagged** |
| w1 | 3, all | 26 | 98 | 38,003 | 222 | Held |
| w3 | 3, all | 36 | 0 | 0 | 0 | Held |
| y1 | 3, all | 35 | 63 | 35,726 | 272 | Held |
| y3 | 3, all | 12 | 39 | 26,844 | 99 | Held |
| Sum | | 577 | 1,203 | 682,922 | 2,876 | |

| Other runs | What | Result |
|---|---|---|
| g5, c1b, c2, c3 | Long windows and grids: 69, 39, 39 and 86 faults, and 8,693,470 rounds in all | Held |
| s1, l1 | Restores of all nodes, and four lasting faults | Held |

**The flagged shot,** in an upgrade, was of an endless soft stream. Its edges and observable differed from those of a device in process. The raw record wasn't kept, so **its cause isn't proved.**
The checker judges a stream by the release whose client first logged opening it. The likely story is that a client of 0.3.0 made the stream, and was killed before it logged that. The shot's producer was one of the first after a kill, as the clients were upgraded.
Such a stream keeps 0.3.0's model, as it should. With that circuit and those options, 3,000 shots from a new client gave:

| Shots with other edges than | A new device in process | 0.3.0's |
|---|---|---|
| A stream that the new client made | 0 | 183 |
| An empty stream that 0.3.0 had made | 183 | 0 |

## Other checks, up to 0b79920a

| Check | Commit | Result |
|---|---|---|
| `night.toml` as a job on five nodes with TLS, at full scale for 50 s, undisturbed and then with faults. Two nodes were killed, one lost its disk, and later all processes were killed at once. | 0b79920a | The same counts at all 391 points: 1,496,229 shots and 73,277 errors. So too at scale 0.3 for 70 s. The kills lost no unsynced writes. |
| `scripts/upgrade-test`, from c689fd7a and 843e18f | 0b79920a | Neither lost anything. |
| The 124 scripts of 0.3.0's bugs | c75cfea7 | 121 passed, and 122 of their controls. The other three are [replaced](changed-tests.md), and fail in their set-up. |
| The 65 checks of earlier releases | c75cfea7 | All passed. |
| The 154 scripts of earlier bugs | c75cfea7 | 146 passed. Two are replaced, and fail in their set-up. Six failed while the machine was out of memory, at a load of up to 840. |
| Those six again | 0b79920a | Three passed. Two were killed by a memory limit that they shared, and passed alone. The last is below. |
| The whole CI | edc93613 | Stopped in that same shortage of memory, with 13 failures among its first 103 entries, and more as it was stopped. |

`a_majority_resumes_though_one_missed_a_replacement` failed twice under load, and passed three of three alone. With six at once on two cores, none passed, at 0b79920a or at fcde703c.
The returning node's etcd ends at once. We infer that it had [lost its vote](../bugs/membership/bug-a_majority_resumes_though_one_lost_its_vote.md) during the slow replacement, which is an open bug.

## The record at ae49ee75

By a model that wrote none of the code, on unchanged programs, about three runs at a time on four cores of a busy machine (load 90 to 160). **It found no loss and no wrong answer,** and one bug: [two devices that open at once can both stop](../bugs/devices/bug-a_device_paused_while_opening_stops_no_successor.md).
The set has 39 runs, and ran in parts. It repeats [the earlier set](#the-record-at-fcde703c) with new seeds and at most 130 s of faults a run.

**New in the method**
- Clients race with no lock to open, append, confirm, close and delete. A shot's bits spell its producer and number, and a new checker that imports nothing of the product judges each call. It saw 45 of 45 planted errors.
- `recover` of a majority beside an intact node, a stream's own bounds, the bounds on undecoded bytes, and `outcome()` through killed clients.
- A gap of NaN is flagged if the consumer had the whole shot. A stream that either release may have made must hold, whole, by one of them. The first few runs came before these two rules.

| Run | Nodes, replicas, racks | Faults | Streams | Whole shots | Sealed | Result |
|---|---|---|---|---|---|---|
| b2 | 3, all | 28 | 52 | 22,218 | 112 | Held |
| d1 | 3, all | 13 | 69 | 42,727 | 223 | Held |
| f1 | 3, all | 27 | 71 | 31,494 | 82 | Held |
| k1 | 9, 3, 3 | 14 | 69 | 21,811 | 111 | Held |
| k2 | 10, 5, 5 | 28 | 46 | 26,282 | 64 | Held |
| m1 | 3, all | 38 | 69 | 37,345 | 204 | Held |
| n1 | 3, all | 25 | 48 | 25,451 | 77 | Held |
| p2 | 3, all | 19 | 32 | 5,364 | 40 | Held |
| p3 | 5, all | 16 | 27 | 4,567 | 55 | Held |
| r9 | 5, all | 28 | 54 | 25,413 | 113 | Held |
| u1 | 3, all | 24 | 60 | 28,978 | 151 | Held |
| u2 | 5, 3 | 37 | 73 | 38,251 | 154 | Held |
| u3 | 3, all | 21 | 46 | 28,711 | 81 | Held |
| u4 | 6, 3, 3 | 31 | 67 | 39,760 | 95 | Held |
| u5 | 3, all | 32 | 72 | 28,593 | 79 | Held |
| w1 | 3, all | 20 | 66 | 42,331 | 212 | Held |
| w3 | 3, all | 21 | 0 | 0 | 0 | Held |
| y1 | 3, all | 27 | 87 | 28,955 | 189 | Held |
| y3 | 3, all | 10 | 54 | 15,708 | 63 | Held |
| Sum | | 459 | 1,062 | 493,959 | 2,105 | |

Run w3 had only jobs. In all, 23 jobs, 28 timed jobs and 17 jobs of splitting had their undisturbed counts.

| Other runs | What | Result |
|---|---|---|
| x2 to x9, xa, xb, xd | Racing clients: 167,495 calls, 5.7 million acknowledged shots, 3.6 million corrections, 384 deletions. The sums take the second x5, and an xd without faults. | Held. xd showed the devices' bug. |
| o1, xc | `outcome()`: 882 killed clients, 10,133 values | Held |
| g5, c1b, c3 | Long windows and grids: 64, 39 and 86 faults, 4,717,501 rounds | Held. The longest wait was 23 s. |
| c2, three times | The same with paused clients: 1,827,113 rounds | **The first was flagged for a hang** (below). The others held. |
| s1, l1, pn | Five restores of all nodes; four lasting faults; noise set by a device that was paused while opening | Held |
| Earlier runs of m1, o1, u2, u4 and x5; u5 with another seed; xd with faults; second runs of x7 and pn | Not in the sums | Held |
| x1, three times | A trial of the racing clients | Two were flagged by the harness's mistake of counting rounds as shots. The third held. |

**The soft shot flagged at 0b79920a was the checker's mistake.** Its bits follow from its key, so it was replayed. 0.3.0's device and the new one differ on it by exactly the three flagged edges, and the cluster's observable was 0.3.0's.
On real nodes through an upgrade, the shot got 0.3.0's edges in 8 of 8 streams whose 0.3.0 client died just after opening, as promised. Of a new client's own openings, 11 gave the new edges and 67 were refused in mid-upgrade.
Run u5 leaves such streams on purpose, and the earlier checker flags its record in the same way. That an old client died while opening the flagged stream itself remains an inference, since that record is gone.

**c2's hang.** A forced grid gave nothing for 41 s under constant faults, of which about 18 s were pauses of the client itself. Alone, that stream waits 0.4 s, and 4.7 s beside busy loops. Starved cores are likely, but not proved. From the third run on, the hang's clock leaves out the client's pauses.

Not traced: three flushes that timed out after 30 s in the two runs of x5, whose streams were often full; one opening in xd that a node answered with "doesn't have those rounds at hand"; and a soft lane's silence of 32 s.
Not checked: speed, and deletions across `recover`. The new checker accepts any error of a handle that has a rival, so it doesn't flag the devices' bug.

## The record at 51b09c0e

By a model that wrote none of the code, on unchanged programs. The method, harness, checkers and seeds are those of [the record at ae49ee75](#the-record-at-ae49ee75). All 39 runs were started as one set, 11 at a time on 18 cores of a busy machine (load up to about 160), and took 10 minutes.
**It found no loss and no wrong answer. 38 runs held and x9 hit a time limit of the harness, so the set's own verdict was a failure.** Only x9 was repeated.

| Run | Nodes, replicas, racks | Faults | Streams | Whole shots | Sealed | Result |
|---|---|---|---|---|---|---|
| b2 | 3, all | 29 | 89 | 46,162 | 187 | Held |
| d1 | 3, all | 13 | 51 | 28,774 | 96 | Held |
| f1 | 3, all | 16 | 34 | 23,409 | 51 | Held |
| k1 | 9, 3, 3 | 19 | 64 | 25,548 | 105 | Held |
| k2 | 10, 5, 5 | 46 | 61 | 47,531 | 99 | Held |
| m1 | 3, all | 21 | 36 | 15,614 | 78 | Held |
| n1 | 3, all | 23 | 30 | 14,748 | 37 | Held |
| p2 | 3, all | 21 | 32 | 5,512 | 45 | Held |
| p3 | 5, all | 19 | 31 | 4,778 | 60 | Held |
| r9 | 5, all | 28 | 49 | 21,156 | 102 | Held |
| u1 | 3, all | 25 | 59 | 28,946 | 116 | Held |
| u2 | 5, 3 | 29 | 51 | 23,411 | 85 | Held |
| u3 | 3, all | 23 | 42 | 23,214 | 58 | Held |
| u4 | 6, 3, 3 | 36 | 66 | 39,530 | 101 | Held |
| u5 | 3, all | 37 | 73 | 26,197 | 69 | Held |
| w1 | 3, all | 20 | 45 | 25,207 | 96 | Held |
| w3 | 3, all | 24 | 0 | 0 | 0 | Held |
| y1 | 3, all | 32 | 62 | 17,428 | 95 | Held |
| y3 | 3, all | 10 | 55 | 22,862 | 81 | Held |
| Sum | | 471 | 930 | 440,027 | 1,561 | |

Run w3 had only jobs. In all, 21 jobs, 23 timed jobs, 2 sweeps and 23 jobs of splitting had their undisturbed counts, and 19 extensions and 3 killed sweeps had exactly their shots. Four jobs of splitting through an upgrade were within a third.

| Other runs | What | Result |
|---|---|---|
| x2 to x8, xa, xb, xd | Racing clients: 185 faults, 240,675 calls, 2,759,148 acknowledged shots, 1,127,004 corrections, 434 deletions | Held. The devices' bug falsely refused eight openings in xa and xd. |
| x9 | The same at the bounds on undecoded bytes: 12 faults | **Flagged** (below) |
| o1, xc | `outcome()`: 37 faults, 854 killed clients, 9,854 values | Held |
| g5, c1b, c2, c3 | Long windows and grids: 68, 39, 39 and 86 faults, 5,646,826 rounds | Held. The longest wait was 5.8 s. |
| s1, l1, pn | Five restores of all nodes; four lasting faults; noise set by a device that was paused while opening | Held |

**x9: almost surely the harness's limit.** After the faults, one Python client has 150 s to read all that is left, however much that is. With more CPU the producers also write more. Each flagged reader was still advancing, with no error, when it was stopped.

| Run of x9 | Left to read | Read | Longest read of up to 20,000 | Result |
|---|---|---|---|---|
| In the set | Over 3.8 million | 3.37 million | 2.5 s | Flagged at 150 s |
| Again, unchanged, at a lower load | At least 7.8 million | 7.44 million | 0.4 s | Flagged at 150 s |
| Again, with a limit of 420 s | 7.31 million | All, in about 150 s | 0.5 s | Held |
| On 0.3.0, unchanged, at the same time | 7.42 million | 7.40 million | 0.4 s | Flagged at 150 s |

On the three flagged records, the checker objects only to what the reader hadn't reached. **So in the first two runs, 453,117 and 393,925 shots of one stream were never checked,** and the reader never opened the last of the four streams.

Silences aren't judged. The longest, up to 68 s, were of programs whose clients spent most of that time compiling, and one of 48 s was of a client refused in mid-upgrade.
Not traced: other silences of 25 to 46 s in d1, m1, n1 and u2; two flushes that timed out after 30 s in x5, as before; and one warning in k2 that a job's counts couldn't be saved, for a missing file or directory.

## The record after the last change, at bf319590

That commit only undoes a small fix to `recover`. The authors ran the same set, unchanged, on 24 cores. **It found no loss and no wrong answer. 38 of 39 runs held, x9 among them, and x8 was flagged.**
The 19 main runs had 549 faults, 1,115 streams, 557,908 whole shots and 2,009 sealed ones.

In x8, two producers opened a stream and were told that it is closed, which the checker called a failure with no rival. The record shows another producer's `close` just before both. The checker's rule excuses only a `close` that overlaps or fails.
So the authors take it for the checker's mistake. Nobody else judged that, and the run wasn't repeated.

## Other checks of the last code

| Check | Commit | Result |
|---|---|---|
| The whole CI | 2b6f354d | Stopped at [a limit on memory](../bugs/units/bug-the_widest_grids_tests_fit_in_memory.md), with 15 failures or more. |
| The whole CI | 51b09c0e | All 5,754 passed. |
| 10,000 seeds of the cluster's simulator | 51b09c0e | All passed. |
| The 124 scripts of 0.3.0's bugs | 51b09c0e | 120 passed, and 122 of their controls. Three are [replaced](changed-tests.md). `a_power_loss_starts_no_storm_of_takeovers` found the machine too busy to judge. |
| The 65 checks of earlier releases | 51b09c0e | All passed. |
| The 154 scripts of earlier bugs | 51b09c0e | 152 passed. The other two are replaced. |

The night as a job and `scripts/upgrade-test` weren't run again after 0b79920a.

## The check after 0.4.0, at 7821815d

By a model that wrote none of the code, on one machine, at a load of 130 to 300 on 32 cores. So no latency was judged, and no kill lost the page cache. One fix came later and is unchecked: 3da35e86, on which bare shot lengths Python takes.

**No run lost an acknowledged round or gave a wrong answer, but for the control that was meant to. One run failed, on `service`, and [its cause wasn't found](#two-learners-that-never-became-voters).**

### New promises

| The manual promises | Checked by |
|---|---|
| A rolled-back disk loses no round until its machine reboots | Not by the runner: its old disks are copies, which show without the witness, and the ledger of `restores` still excuses this case. So `roll-back` and the strict restores were added. |
| With `resume = "all"`, nor across a reboot | `roll-back` with the witness removed, and six more faults |
| A cluster whose file has an `id` keeps every promise | Two runs that began with `init` and a restart of all. The runner's five nodes otherwise found by themselves. Wiped founders: authors. |
| A suspect disk votes nowhere, in etcd either | The record shows only that streams are whole and new ones open. The catalog's own changes: authors. |
| Names, a stalled log, healed links, Slurm, stated rounds, `recover` beside a starting node | The scripts of 0.4.0's bugs |
| A refused opening fences nobody; a seal without room; a failed `close`; a sweep deletes only with proof; `submit --after`; `restore`; revocation | Authors |

The two additions were a wrapper around the runner, and aren't in `tests/faults`:

- *`roll-back:N`.* Two nodes stop, the victims are copied, and traffic goes on. Then the clients and the other nodes are killed, and the victims go back, with their segments touched so that they don't show as copies.
  They start with the two laggards and a new producer. The nodes that hold the last rounds return only 12 s later.
- *Strict restores* never grant the ledger's exception, since no machine reboots in them.

### The record

Each run had `--hold_s 1 --scale 0.05`, which is a sweep of 3,000 rounds a second. The first six met each of the 101 faults once.

| Run | Seed | Faults | Recorded rounds | Swept rounds | Devices' shots | Jobs | Violations |
|---|---|---|---|---|---|---|---|
| Part 1 of 5 | 62211 | 21 | 1,170,638 | 1,758,436 | 5,501 | 11 | 0 |
| Part 2 | 62212 | 20 | 908,062 | 1,422,422 | 4,694 | 8 | 0 |
| Part 3 | 62213 | 20 | 964,753 | 1,548,628 | 4,979 | 9 | 0 |
| Part 4 | 62214 | 16 | 894,678 read | Not judged | Not read to the end | 4 | **18** |
| The faults that part 4 didn't reach | 62214 | 4 | 270,165 | 438,240 | 1,482 | 3 | 0 |
| Part 5 | 62215 | 20 | 1,049,774 | 1,674,374 | 5,129 | 10 | 0 |
| After `init`, with `roll-back:1` and `:2` | 62401 | 6 | 329,787 | 523,588 | 1,590 | 4 | 0 |
| After `init`, with `resume = "all"`, and both across a reboot | 62402 | 8 | 260,353 | 415,104 | 1,232 | 4 | 0 |

In those runs the witness spoke only for the three rolled-back disks that had one, and for one truncated journal. At the highest load, one wait for a correction took 25 s, and one cluster took 46 s to be whole.

| Restores | Seeds | Episodes with a minority harmed; a majority | Shots | Violations |
|---|---|---|---|---|
| As they are | 62501 to 62510 | 13; 7 | 3,587 | 0 |
| Strict. Five schedules would have had the exception. | 62101 to 62112 | 17; 7 | 4,194 | 0 |

An earlier start of the strict seeds was stopped for lack of disk space, after one had passed.

### Two learners that never became voters

Part 4's `flap:2` killed and wiped nodes 0 and 2 again and again, just after a kill of all. Node 2 then joined etcd as a learner, and stayed one until node 0 removed it, at `kLearnerLimit` (60 s). Node 0 joined, and the same happened to it.
A third try had begun when the runner's 120 s ran out. Meanwhile streams went on, and the three voters served the catalog, but none of them was safe to stop. The learners' etcd logged nothing, and `status` gave `catching_up` with no problem.

The other 17 violations only say that the streams weren't closed and read to their ends, since the runner stopped there. All that had been read was right.

It didn't come again, so nothing shows whether it is new. The load was about 200, but the four clusters beside it went on through their faults.

| To find the cause | Seconds to be whole after `flap:2` |
|---|---|
| This build, 12 times, seeds 62214 and 62215 | 0.7 to 12.0 |
| 0.4.0's program, the same | 0.6 to 6.0 |
| Part 4's last five faults with its seed, at a lower load | No violation |

### Other checks

| Check | Result |
|---|---|
| `night.toml` as a job of 60 s on five nodes with TLS, undisturbed and then with faults. Two nodes were killed for 16 s, one lost its disk, and later all processes were killed at once. | At scale 0.1, the same counts at all 391 points: 179,482 shots and 8,743 errors. At scale 0.4 too: 718,156 and 35,138, in 48 million rounds. Both kept up. The machine was too busy to try the full scale. |
| The same for 40 s at full scale, at 87b333fd on a quiet machine | The same counts at all 391 points: 1,196,970 shots and 58,632 errors, in 80 million rounds. |
| `scripts/upgrade-test` from c5f07634 | Nothing was lost, of 20,625,778 rounds. The job had the sweep's 24,000 shots and 9,366 errors. |
| 15 scripts of 0.4.0's bugs, two of them under real Slurm | 14 passed. The reboot of Slurm's first machine is a [known issue](../decisions/slurm.md). |
| Their controls | 14 passed. That of `recover_ends_though_the_newest_node_is_starting` waits for a fork that a copy can no longer cause. |

That script's copy in `tests/bugs/replaced` is as strict. Its trigger is the same, and it also checks the 20 shots. It passes with and without its control, and failed on 0.4.0 in one run of two.
But it no longer takes `recover` through a fork. A variant that forks by a rollback and a reboot, with the old control, passed both ways.

### Rehearsals, at 453af74d

| Run | Result |
|---|---|
| `roll-back:1` and `:2` after `init`; `roll-back:2` across a reboot and `kill:5`, with `resume = "all"` | No violation. No producer opened before the holders returned. |
| The control: `roll-back:2` across a reboot, without that key | **1,624 violations, as the [known exception](../../docs/internals/log.md#what-survives) predicts.** The producer opened at round 8,158 of 10,989. So the fault can show a loss. |
| Strict restores, seeds 62101 to 62104 | **All four failed** at their first append, by the wrapper's mistake: each client process ran its `main` again. |
| The forking variant's control | Passed |

Not run: separate machines, a real reboot or snapshot, racks, `--replicas 3`, `--all_threads`, `scripts/faults upgrade`, and the soak.

## The check of envelopes, the local link and thin entries, at 260b0c0a and 5c09156f

By a model that wrote none of those three. It did write the comparison of Raft logs and the bound on a lag's excuse, so those had no outside check.
One busy machine: no latency was judged, and no kill lost the page cache. **No run lost an acknowledged round or gave a wrong answer, but for the control and the stories that were meant to lose rounds.**

### New promises, and what checks each

| The manual promises | Checked by |
|---|---|
| An acknowledged, unreleased round is whole on a majority of disks, for a job and with thin entries too | Record: `durable`. The nodes are frozen, and `log_holdings` replays and hashes each journal. That is compared with what `status` and the recorded producers had been told. |
| A thin replica votes only with all bytes, and a move ends only with them on a majority of the new list | The same, after each wipe, replacement and drain |
| If all of a batch's holders lose it, the job runs that stream again after `recover` | The stories below |
| Long turns and one sync a turn change no answer | `--jobs_alone`. Any other stream keeps turns short, so the usual load never meets them. A temporary log line showed that this load does. |
| Envelopes mean what their frames would, and 0.4.0 gets frames | Every run, and the upgrades below |
| Only a node's own generator has the local link, and its end harms nobody | The story below. Damaged memory: authors. |
| A rolled-back disk loses nothing until a reboot, or with `resume = "all"` at all | `roll-back`, and `restores`, whose ledger now excuses only a rollback across a reboot |
| Striped streams of outside clients | Authors, with `tests/faults/striped.py` |

### The record

Each run is `scripts/faults run --hold_s 1 --scale 0.05`, with the options shown. The three parts meet each of the 106 faults once.

| Commit | Run | Seed | Faults | Recorded rounds | Swept rounds | Jobs | Violations |
|---|---|---|---|---|---|---|---|
| 260b0c0a | `--part 1 3` | 63001 | 36 | 1,463,876 | 2,326,224 | 20 | 0 |
| | `--part 2 3` | 63002 | 35 | 1,505,847 | 2,292,720 | 21 | 0 |
| | `--part 3 3` | 63003 | 35 | 1,407,410 | 2,253,010 | 20 | 0 |
| | `--jobs_alone --job_copies majority --count_copies` | 63011 | 15 | | | 4 | 0 |
| | `--resume_all`, with `roll-back` across a reboot and `kill:5` | 63012 | 3 | 158,824 | 278,698 | 2 | 0 |
| 5c09156f | `--count_copies` | 63101 | 10 | 365,077 | Not noted | 6 | 0 |
| | `--jobs_alone --count_copies` | 63102 | 8 | | | 2 | 0 |
| | The control: `roll-back:2` across a reboot, without the key | 63103 | 1 | | | | **851, as the known exception predicts** |

In the product, the two commits differ only in `decode/bundles.cc`. Four of run 63011's 15 counts of copies came after a job had ended.
At 260b0c0a, `restores --old_disks rolled_back` passed seeds 63021 to 63026, and `ThinSimulation` seeds 700,000 to 701,999.

### Earlier runs, as the code landed

| Commit | Run | Seed | Faults | Result |
|---|---|---|---|---|
| 1b49ddd7 | The first try of `count-copies` and `roll-back` | 3 | 5 | No violation |
| 1b49ddd7 | `restores`, with the first stricter ledger | 1, 2 | | **Seed 2 was flagged, by the ledger's mistake.** Both holders went back and no peer could know, which is [proved to be silent](../decisions/suspect-disks.md#what-remains). The ledger now excuses that silence, and no loss of what a disk holds. |
| 4e01a5c5 | The local link, `--all_threads` | 11 | 10 | No violation |
| af2371d7 | Thin entries | 21 | 2 | **18 violations:** a paused node got SIGHUP when the tester's shell ended, and the run stopped. A stopped `sleep` ends in the same way. |
| af2371d7 | Thin entries, the same run detached from the shell, and another | 21, 22 | 14, 13 | No violation, **but they show little.** After its first minute a job had only its point without a clock, so most faults met no thin entry. |
| d1cb5044 or later | Thin entries, with longer clocks | 23 | 12 | No violation. Seven counts of copies found thin entries. |
| The same | The same, `--all_threads` | 24 | 9 | Stopped for lack of CPU. The checker found only that the streams weren't read to their ends. |
| The same | The first try of `--jobs_alone` | 31 | 1 | Stopped: the runner waited for a striped stream's head, which has no rounds. |
| 60b1cc0b or later | `--jobs_alone --job_copies majority --count_copies` | 31 | 28 | **3 violations, by the runner's mistake:** it complained that the disks held no batch when the job had just ended. No batch was short, and all 8 jobs had their undisturbed counts. |

### Stories on real nodes

These were scratch scripts. A job's counts were compared with those of the same job run again.

| Story | Result |
|---|---|
| Five nodes go from 0.4.0 to this build and back, about 15 times with some wipes, under a job and a new client | Equal counts and no error, at 05568891 and at 5c09156f |
| `scripts/upgrade-test` from c5f07634, at 05568891 | Nothing lost, of 20,625,272 rounds |
| A generator is killed 12 times, and then stopped for 20 s | The node kept no extra links or descriptors, and another stream went on. No unit or etcd has the link's door. |
| Thin: all five are wiped in turn; a quota and two wipes; a removal, a drain and two wipes among seven (twice, the first too late for the job) | Equal counts, and no batch short |
| Thin: `recover` from backups of different ages, also striped, and from one disk | Equal counts. Streams were run again where bytes were gone. |
| Thin: two holders are wiped and the third is away | `recover` waits for it, as it does with full copies. Equal counts once it returns. |
| Thin: the cluster shrinks to three | **Batches had two copies of three,** against the manual. Since mended, and not run again here. |
| A power loss with 100 MB unread, and three nodes return | Cursors moved again after 2.7 s with thin entries and 5.1 s without, in one run each. |
| An older snapshot is tried first, and then a later one | A wrong guess: the witness isn't fooled, since each run's segments have random numbers. |

**The verdict on thin entries:** they keep the promises, and should stay an option. Their tail is longer, and two dead disks with one bad block cost a stream's work.

Not run: separate machines, a real power loss, racks, `--replicas 3`, `restores --old_disks rebooted`, `scripts/faults upgrade`, and the soak.

## The check of dealt stripes, relief and the replay of etcd, at 4d41de50

By a model that wrote none of those. **The recorded check is inconclusive.** It ran at the lowest priority, at a load of 340 to 520 on 32 cores. Six runs failed on `service`, three were stopped, and none reached its end.
No record shows a lost round or a wrong answer. Later changes to the nodes' queues and prefetching were only read.

### New promises, and what checks each

The brief's promises and the earlier ones are as above.

| The manual promises | Checked by |
|---|---|
| A job's striped stream has the unstriped counts, though late stripes are sent again. What counts was saved on a majority. | `--jobs_alone --count_copies`, and the stories below |
| Takeovers from brief batons, and relief, change no count, beside 0.4.0 too | The same |
| `recover` keeps each change that an answering disk has, and deletes nothing on an unsure entry | Stories |
| After `recover`, a striped consumer passes no hole without an error, and reads all later shots | Stories |
| A power loss while a node joins leaves nobody waiting | Stories |
| Programs before 0.4.0 are refused, and that loses nothing | Stories |
| A late machine whose history can't be joined is refused | Authors |

### The record

Each run is `scripts/faults run --hold_s 1 --scale 0.05`. A run that ends early also has 17 violations which only say that its streams weren't closed and read to their ends.

| Run | Seed | Faults begun | Rounds read | Jobs | End |
|---|---|---|---|---|---|
| `--part 1 5` | 69010 | 11 | 1,154,720 | 3 | Stopped |
| `--part 2 5` | 69020 | 9 | 813,826 | 2 | **Not whole 120 s after `old-disk:1`** |
| `--part 3 5` | 69030 | 9 | 997,742 | 2 | **The same after `old-disk:2`.** All served by the last look. |
| `--part 4 5` | 69040 | 8 | 692,273 | 2 | **The same after `empty-journal:2`** |
| `--part 5 5` | 69050 | 9 | 1,164,308 | 3 | **The same after `old-journal:2`** |
| `--count_copies --all_threads` | 69060 | 4 | 1,028,927 | 2 | **The same after `old-disk:2`** |
| `--jobs_alone --count_copies` | 69070 | 9 | | 7 | Stopped |
| The same, with thin entries | 69080 | 9 | | 6 | **`machine add` found no quorum.** |
| `--resume_all` | 69090 | 2 | 298,704 | 0 | Stopped |

Each judged job had its undisturbed counts. Eight readings of the disks found batches, and none of those was short.

All six failures came while a node joined etcd. In three of the four whose logs were read, nodes that nobody had harmed were without a quorum, and learners took up to 48 s to become voters. That fits [starved nodes](../decisions/handshakes.md#the-starved-job-again), but it isn't proved, and the joining had changed.
The striped runner, the restores and both upgrades weren't started.

### Earlier runs, as the code landed

These met loads of 100 to 200.

| Code | Run | Result |
|---|---|---|
| 9511a6a0 | Thin entries under jobs alone, 10 faults; `--resume_all`, 4; `faults upgrade` from c5f07634, 8; the striped runner; `upgrade-test` with TLS. Seeds 68080 to 68150. | No violation. The upgrade delivered 8,318,425 rounds. |
| 6b3b950f | Seven grey faults under jobs alone, seed 68200, and 300 seeds of the simulator | No violation |
| Dealt stripes, before they landed | Thin entries under jobs alone, seed 68300 | Stopped by a limit of 500 s in its seventh fault, with no violation. `kill:5` took 125 s to be whole and served. |
| The fix of false reports of loss | `restores --old_disks rebooted`, seeds 71001 to 71010, and 1,250 seeds of the log's simulators | No violation |

### Stories on real nodes

These were scratch scripts.

| Story | Result |
|---|---|
| Clients open and delete streams until the power fails. One node of three is wiped, and one stays dead. | **At first the replay failed on sound files in most runs, and confirmed changes were lost.** A saved copy lacks the nodes' counts of deletions. After the fix, five runs lost nothing. |
| The same, with etcd's store or log damaged | 15 runs before that fix: no round was lost, and no node crashed. |
| The same, with only `control/catalog` removed from the last disk | `recover` refuses, as no node has a copy, though etcd's files and the journal are whole. |
| A leader is cut off with deletions in its log, and the streams go on | No round lost. Two of six runs named an unsure deletion. |
| A cell goes back, and a striped consumer ends at the break, or only looks | **At first 20,000 shots were skipped, or the state erased, with no error.** After the fix, ten random stories had 23 breaks, each with its error. |
| The power fails while a node joins, 16 times | All resumed, and no change was lost. |
| A majority is upgraded, and a minority of 0.2.0 or 0.3.0 runs on for two minutes | Four runs lost nothing. |
| Random striped jobs, with kills, pauses, wipes, drains and quotas | 21 runs, with 300 faults, had the unstriped job's counts. Six had clocks of a million rounds a second or more. |
| The same unstriped, with gaps | Eight runs, with 153 faults, had the calm job's counts. Four mixed with 0.4.0. |

### One job for two hours, at 2dbbda62

`scripts/faults soak --job --minutes 120`, on two cores that others' compilers and tests used too. It had 46 faults and 217 short jobs. The job delivered all its 108 million rounds, with none wrong or missing.
**It fails the bound of 10% on seven figures.** These are medians of sixths of the samples, for the two nodes that never restarted.

| Figure | Second sixth | Last sixth |
|---|---|---|
| The machine's load | 101 | 185 |
| The cluster's CPU, in cores | 1.36 | 1.08 |
| The worst lag of a second, ms | 46 | **135** |
| Backlog, rounds | 525 | **780** |
| Node, MiB | 110, 114 | 119, 122 |
| Generator, MiB | 61, 53 | 58, **59** |
| Unit, MiB | 43, 43 | 43, 42 |
| etcd, MiB | 44, 45 | **53, 54** |
| Shared memory, MiB | 2.8, 2.7 | **4.3, 4.1** |
| Journal, MiB | 180, 180 | 184, 180 |

Lag rose, and CPU time fell, when a whole CI began on the same cores, so neither can be judged. Shared memory rose fastest then too. Part of it is the touched part of rings of a fixed size. The one generator rose only in the last sixth, and wasn't traced.

**A wrong guess.** The nodes grew by 0.7 MiB a minute for half an hour, which looked like a leak. The heap was full of `Store::cached_`, which keeps a trimmed batch's place until 256 MB more have come. So it is bounded, and the rise slowed to 0.1 MiB a minute.

**etcd's memory levels off.** Here its heap stayed at 39 to 42 MiB, and its resident memory rose ever more slowly towards a quarter more, which is the collector's allowance: 26, 44, 47, 51, 51 and 53 MiB.
Three other nodes took 20 writes a second for 50 minutes. Two stayed at 23 MiB from write 18,000 to 60,000. The third had 25.2 MiB there, 28.2 at 40,000 and 28.8 at 60,000, with a level heap.

## Before the last check, at 3b6e8e3f

By a model that wrote none of the product. The machine's load was 160 to 400 on 32 cores, so each run got 0.4 to 1.3 cores. **No run lost an acknowledged round or gave a wrong answer. Three failed on `service`.**

### A false alarm of the count of copies

`--jobs_alone --job_copies majority --count_copies --seed 69080` had given 2,462 `durable` violations at `count-copies:2`, all of batches that only the two paused nodes held. **Nothing was lost.**

| Experiment | What it showed |
|---|---|
| That seed with only the `count-copies` faults, saving each reading. It was stopped in its 12th fault. | 3,030 violations at `count-copies:1`. The job was `done`, the catalog and four disks had no stream, and the paused node had all 134. All seven jobs had their undisturbed counts. |
| On purpose: pause two nodes, and wait for a job to end | 23 violations, with the same signs. Once they woke, the two discarded the streams too. |
| The same with the new checker | None |

The job had ended and deleted its streams, and a paused node can't know that. The checker now passes over a stream only if the catalog lacks it and a replica has discarded it. A recorded stream that the catalog lacks is a new violation.
Planted short batches are still caught, of a live stream and of a deleted one that every replica has. Another model read the change, and found it as strict but for one case: a job's stream of which a replica has no trace, if the job ends before the catalog is asked.

**A weakness remains.** Under `--jobs_alone` the runner waits until every substream has saved more rounds, and the dealer may leave one idle for long. So a job often ends before its disks are read, and that reading proves nothing. The tables count only readings that found batches.

### The record

Each run is `scripts/faults run --hold_s 1 --scale 0.05`, with the faults that [the last check](#the-last-check) names.

| Run | Seed | Faults | Rounds read | Jobs | End |
|---|---|---|---|---|---|
| `--part 1 5` | 70103 | 20 begun | 1,184,679 | 2 | Stopped, to free the machine. All that was read was right. |
| `--part 2 5` | 70104 | 21 | 2,889,410 | 5 | Held |
| `--part 3 5` | 70105 | 21 | 1,995,951 | 3 | **The last job didn't end in 120 s.** It had 0.6 cores, no backlog, and 57 s left. |
| `--part 4 5` | 70106 | 5 begun | 515,105 | 0 | **Not whole 120 s after `cut:3`** |
| `--part 5 5` | 70107 | 21 | 2,631,558 | 5 | Held |
| `--count_copies --all_threads` | 70108 | 2 begun | 409,865 | 0 | **Not whole 120 s after `kill:5`** |
| `--resume_all` | 70311 | 4 | 362,092 | 1 | Held |
| `--jobs_alone --count_copies`, with thin entries | 70301 | 11 | | 8 | Held. Four of 12 readings found batches. |
| The same, with `count-copies` and `kill:2` | 69081 | 6 | | 5 | Held |
| `faults upgrade` from c5f07634 | 70310 | 9 | 990,032 | 2 | Held |
| `upgrade-test --tls` from c5f07634 | | | 21,521,806 | 1 | Held |
| `striped.py --nodes 5` | 70313 | 12 | 737,969 | | Held |
| `restores`, with each kind of old disk | 703140 to 703167 | 24 schedules | | | Held |

### Starved handshakes

Were the six timeouts at 4d41de50 only starvation, or had the change to etcd's joining caused them? Both releases met `old-disk:2`, `empty-journal:2` and `old-journal:2` three times, with seed 70201, on two cores that were already crowded.

| Release | Seconds to be whole | End |
|---|---|---|
| 0.4.0 | 116, 57, 76 | **Not whole 120 s after the fourth fault,** `old-disk:2` |
| This one | | **Its first job showed no shots in 120 s,** before any fault. Its streams were all read. That wasn't traced. |
| This one again, to watch that job | 27 to 99, in nine faults | Held. Its job's lead changed every 10 s or so. |

So the timeouts aren't new. **And etcd's joining was a wrong guess.** In both of today's timeouts, one node reached no peer for two minutes, and then all its links returned in one millisecond. A restarted node that reaches no peer ends by rejoining etcd as a learner, so the logs point there.

A loop has [one thread for TLS handshakes](../decisions/handshakes.md#off-the-loop), which takes them in order. A link gives its handshake up after 3 s and dials again, but the thread still does the abandoned work. Once the queue takes over 3 s, it never catches up.
To show that, one node of five restarted, and only that thread was starved, by niceness 19 beside busy loops. These are single runs.

| The thread's share of a core while it had work | 0.4.0: links back after; its CPU time | This release |
|---|---|---|
| About 10% | 2 s or less; 39 and 49 ms | 2 s or less; 40 and 48 ms |
| 0.7% | 9.5 s; 68 ms | 17 s; 115 ms |
| 0.4% | **Not in 90 s;** 337 ms | **Not in 90 s;** 324 ms |

The thread wasn't watched in the runs that failed, so this is their likely cause, and not a proved one. In a run that held (`cut:3` and `pause-node-process:1` four times, seed 70106), it got 3 to 5% when it was busiest.
Four earlier tries showed nothing, because they waited for `status`: that calls a node whole without its links. Taking the newest handshake first may cure it, and wasn't tried. It costs only time.

### One job for two hours

`scripts/faults soak --job --minutes 120`, on three cores that were set aside for it. It had 47 faults and 240 short jobs. The job delivered all its 108 million rounds, with none missing, and no fault stopped it.
**It fails the bound of 10% on four figures,** which are bold. These are medians of sixths of the samples, for the two nodes that never restarted.

| Figure | Second sixth | Fifth | Last |
|---|---|---|---|
| The whole machine's load | 336 | 75 | 103 |
| The cluster's CPU, in cores | 1.66 | 1.83 | **1.87** |
| The worst lag of a second, ms | 96 | 44 | 48 |
| Backlog, rounds | 725 | 488 | 632 |
| Node, MiB | 121, 126 | 130, 131 | **134**, 132 |
| Generator, MiB | 69, 59 | 76, 66 | 72, **72** |
| Unit, MiB | 45, 45 | 45, 45 | 47, 45 |
| etcd, MiB | 46, 50 | 52, 53 | **53**, 55 |
| etcd's heap, MiB | 40, 40 | 41, 41 | 41, 41 |
| Shared memory, MiB | 2.7, 2.9 | 3.3, 3.4 | 3.4, 3.4 |
| Journal, MiB | 180, 180 | 180, 180 | 180, 180 |

- **Shared memory is traced.** It passes only by the runner's slack of 1 MiB. What grows is the touched part of two files of fixed size: the rings, from 0.5 to 1.1 MiB of 3, and the orders, to 0.7 MiB of 128. The models' part stayed at 1.7 MiB. Each generator's shared pages stopped at 8 MiB.
- **etcd levels off,** as before: its heap is flat, and its keys stop near 300.
- **Generators and nodes rise in steps.** The bold generator stayed at 58 to 61 MiB for 70 minutes, and then took two steps of 7 MiB. The other rose by 8 and fell by 7. The bold node stood at 122 to 123 for 40 minutes, and then took 9 in one step.
  That fits the high-water marks of backlogs better than a leak. But no heap was examined, and two hours don't show that the steps end.
- **CPU time** rose as the machine emptied, and was level for the last 45 minutes. In five-minute medians it ran from 1.34 to 1.92. The cause wasn't traced.

## The last check

Of 4eeac33d, by the same model. **All 16 runs held, each at its first try.** No run lost an acknowledged round or gave a wrong answer. Three of the simulators' seeds failed in other ways.

### New promises, and what checks each

The brief's promises and the earlier ones are as above. These came, or changed, since 4d41de50.

| The manual promises | Checked by |
|---|---|
| A job's striped stream has the unstriped counts, now with twice as many stripes under way | `--jobs_alone`, and the simulator's striped jobs. Neither is overloaded on purpose. |
| Work comes back from a mate that relief has made late, and a relay goes through another machine | Counts, by the record's `stutter`, `slow-link` and cuts. Lag: authors. |
| `recover` keeps every change to the catalog that an answering disk holds | `restores`, for streams and cursors. The last moment's changes: the stories above. |
| A late machine's abandoned history never replaces the one in service | Not by this check. Another tester found that it could, and [its scripts](../decisions/late-machines.md) cover the fix. |
| A striped job that falls past its bound counts its rounds as refused | Authors |
| Programs before 0.4.0 are refused; `core_seconds` and the estimates of cores | Authors |

### The record

Seven runs went at once, each on four or five cores of its own, and the set took 12 minutes. All 106 faults were met once in the five parts.
Those with a `--seed` from 70501 to 70512 are `scripts/faults run` or `upgrade`, with `--hold_s 1 --scale 0.05`.

| Run | Seed | Faults | Recorded rounds | Swept rounds | Jobs | Readings of the disks; their batches | Violations |
|---|---|---|---|---|---|---|---|
| `--part 1 5` | 70503 | 22 | 814,716 | 1,129,142 | 8 | 1; 18,290 | 0 |
| `--part 2 5` | 70504 | 21 | 792,101 | 1,124,190 | 8 | | 0 |
| `--part 3 5` | 70505 | 21 | 778,799 | 1,170,120 | 10 | | 0 |
| `--part 4 5` | 70506 | 21 | 772,255 | 1,101,840 | 7 | 1; 17,471 | 0 |
| `--part 5 5` | 70507 | 21 | 667,396 | 908,774 | 7 | 1; 15,336 | 0 |
| `--count_copies --all_threads` | 70508 | 13 | 541,236 | 752,966 | 5 | 14; 97,867 | 0 |
| `--jobs_alone --count_copies` | 70502 | 11 | | | 4 | 8 of 12; 22,691 | 0 |
| The same, with thin entries | 70501 | 11 | | | 4 | 8 of 12; 22,498 | 0 |
| `--resume_all` | 70511 | 4 | 174,063 | 286,752 | 1 | | 0 |
| `--replicas 3` | 70512 | 7 | 324,173 | 412,738 | 3 | | 0 |
| `faults upgrade` from c5f07634 | 70510 | 9 | 286,381 | 351,120 | 3 | | 0 |
| `upgrade-test --tls` from c5f07634 | | | | 20,601,394 | 1 | | 0 |
| `striped.py --nodes 5` | 70513 | 5, with no wipe or power loss | 926,867 | | | | 0 |
| `restores`, copied | 705140 to 705147 | 8 schedules | 2,822 shots | | | | 0 |
| `restores`, rolled back | 705150 to 705157 | 8 | 2,031 shots | | | | 0 |
| `restores`, rebooted | 705160 to 705167 | 8 | 1,826 shots | | | | 0 |

Where one or two nodes were killed, paused or cut off both ways, or had a disk spoilt, no wait for a recorded correction passed 0.6 s, and all were whole again within 11 s.

| Run | Its `--only` |
|---|---|
| `--count_copies --all_threads` | `kill:2 kill:5 pause:2 cut:2 empty-disk:2 old-disk:2 flipped-journal:2 flap:2 stutter-and-kill-two:1 replace:1 add-drain-remove:1 roll-back:2 count-copies:2` |
| `--jobs_alone` | `kill:2 kill:5 empty-disk:2 kill-generators:2 old-disk:2 cut:2 stutter:1 kill-all-and-empty-disk:2 replace:1 add-drain-remove:1 count-copies:2` |
| `--resume_all` | `roll-back:1 roll-back:2 kill:5 flap:2` |
| `--replicas 3` | `kill:1 pause:1 cut:1 empty-disk:1 old-disk:1 replace:1 add-drain-remove:1` |
| `faults upgrade` | `pause:2 kill:1 cut:2 kill:2 empty-disk:1 kill-generators:2 old-disk:2 rolling-restart:0 kill:5` |

### Power losses on five separate machines

The authors ran this with the tester's scripts, and the tester judged the readings. `night.toml` ran as a job for 100 s at half its rates, with TLS and full copies: once calm, and once through five power losses on all.
After each, `log_holdings` read every journal before its node started. A majority had to hold each committed batch that no cursor had released, and all that the last `status` had called acknowledged.

| Loss | Rounds acknowledged by then | Unreleased batches | Fewest copies | On no majority |
|---|---|---|---|---|
| 1 | 5,560,565 | 11,141 | 5 | 0 |
| 2 | 27,853,083 | 8,838 | 3 | 0 |
| 3 | 37,949,221 | 10,031 | 4 | 0 |
| 4 | 48,327,698 | 7,321 | 3 | 0 |
| 5 | 56,155,112 | 6,008 | 4 | 0 |

Both jobs had the same counts at all 391 points: 1,496,229 shots and 73,549 errors, in 100 million rounds. The longest lag was 8.9 s.
**Only four nodes served between the first loss and the last.** One machine's readings took 8 to 20 s, against 0 to 2, so each next cut came a second after its node had started. Its five readings are alike.
The first judgement failed, since it had been given the wrong node ids.

### The simulators

Seeds 4,200,000 to 4,209,999 of each. A seed takes 0.15 to 0.25 s of CPU time.

| Test | Seeds that failed |
|---|---|
| `Simulation.KeepsEveryPromise` | **4200572** |
| `ThinSimulation.KeepsEveryPromise` | **4205143** |
| `Stories.KeepEveryPromise` | **4202226** |
| `StripedClientStories.KeepEveryPromise` | None |
| `StripedJobStories.KeepEveryPromise` | None |

All three fail alike at 3b6e8e3f, and none is fixed. At that commit, 4,250 to 4,750 seeds of each from 4,100,000 passed, and that run was then stopped.

| Seed | What happened | Cost |
|---|---|---|
| 4200572 | "A node reports a loss that never was", after three disks were lost one at a time. That fits [the known false report](../bugs/recovery/bug-a_returning_replica_reports_no_false_loss.md), but wasn't traced. | A false alarm |
| 4205143 | "Confirmed rounds weren't discarded", by the end. A stream with one replica still had all its 15 entries. It wasn't traced. | Disk space |
| 4202226 | Of three nodes, one's etcd was killed 50 ms after it started, and that node rejoined as a learner. Before it voted again, a second lost power, and the third's disk went back. One intact voter was left. | **No stream opens for good,** though only one disk was harmed. Open streams go on. `recover` wasn't tried. |

Not run: thin entries on separate machines, racks, a real reboot or snapshot, `restores --change_machines`, and more than 20 fresh seeds of `ThinStories`, `Operations` and the catalog's simulator. The soak is of 3b6e8e3f, before the last changes to relief, stripes and late machines.
