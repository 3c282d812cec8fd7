# Scaling out

**Roofline.** Five replicas make a client send 440 MB/s for the night, and a connection here carried 67 to 460 MB/s. A byte costs 0.17 ns through TCP and
0.31 to encrypt. The ideal is throughput in proportion to the machines, once `replicas` is set.

All machines were 8-vCPU virtual machines (AMD EPYC with AVX-512) on shared hosts, with TLS and a round trip of 0.5 to 2 ms. The
network ran through tunnels that use the machines' own cores. So speeds vary between runs and between machines.

The load is `night.toml` (2M rounds/s, 123M defects/s), cut up by `bench/split_workload.py` over several client machines.
A range is over those clients, "worst" is the highest p99 of any stream, and "over" counts the streams whose p99 passed 50 ms.
Every run had fresh noise, and each row is one run. **No correction was wrong or missing in any.**

## Five machines, five replicas

With four client machines, unless it says otherwise. Nothing was refused but at 3.5.

| Code | Down | Scale | Seconds | p99 lag, ms | Worst, ms | Over, of 400 |
|---|---|---|---|---|---|---|
| Before the [slow links](#the-tail-a-slow-link) were found | 0, 1, 2 | 1 | 150 | 29–34 | 101 | 12 |
| The same, on quieter hosts | 0 | 1 | 40 | 15–16 | 96 | 7 |
| Reno instead of BBR, since dropped | 0 | 1 | 60 | 15–16 | 112 | 4 |
| Streams leave a lagging node | 0 | 1 | 60 | 15–16 | 32 | **0** |
| And detours | 0, 1, 2 | 1 | 99 | 18–19 | 27 | **0** |
| `307c671` | 0, 1, 2 | 1 | 300 | 16–17 | 31 | **0** |
| All fixes, other hosts, three clients | 0, 1, 2 | 1 | 300 | 17–19 | 33 | **0** |
| `307c671` | 0 | 2.5, 3, 3.5 | 30 | 20–23, 29–32, 348–2,851 | 50, 57, 3,178 | 1, 1, 300 |
| `307c671` | 1 | 2, 2.5, 3 | 30 | 19–21, 29–33, 225–573 | 38, 208, 1,753 | **0**, 5, 289 |
| `307c671` | 2 | 1.5, 2, 2.5 | 30 | 20–21, 31–35, 1,253–2,966 | 50, 48, 3,326 | **0**, **0**, 400 |
| A little earlier | 0 | 2, four runs | 16 | 16–20 | 35–42 | **0** |
| A little earlier | 0 | 2.5, 3, 3.5 | 20 | 17–20, 44–1,229, 80–668 | 219, 1,597, 1,311 | 4, 167, 229 |
| A little earlier | 0 | 3 | 30 | 22–31 | 42 | **0** |

"0, 1, 2" means that one machine lost power after about a third of the run, and another after two thirds (sooner in the 99 s
run). Twice the night holds with none, one or two down. With none down, three times held in one run of three. The
servers were then 56 to 73% busy, and their node threads 60 to 67%.

## The tail: a slow link

Every 10 to 50 s, a client saw some streams stall for 90 to 140 ms. That set the p99 of large, slow streams, which have only a few
windows a second. A throwaway build stamped each correction with the time that it had spent waiting for the majority, waiting for
the commit point, being decoded, and on the wire. It also logged slow syncs, slow jobs and pauses of each event loop.

All but a few late corrections had lost their time on the wire, on **one link, whose delay grew at about half the rate of the
clock for 200 ms** and then vanished. The link never fell silent, so nothing was hedged. Decoding took 0 to 2 ms meanwhile, and no
sync took over 16 ms. My suspects had been retransmission timeouts, cold models and the journal, and all were wrong.

The pattern is that of BBR, these machines' default, which allows four packets in flight for 200 ms every ten seconds. But
Reno on our own sockets changed nothing. The tunnels beneath them are the likely place; I didn't confirm it, and no program
could choose their settings. So the client now treats a slow link as a fault like any other. [Delivery](../decisions/delivery.md#links-that-lag)
has the design.

## Three replicas, on 5 and 25 machines

Five times the servers got five times the streams (2,000) and five times the client machines (15). Runs took 20 s.
A run *keeps up* if nothing is refused and no stream is half a second behind when the clock stops.

| Machines | Code | Rounds/s | p99 lag, ms | Worst, ms | Over | Keeps up |
|---|---|---|---|---|---|---|
| 5 | before | 4M, 6M | 16–18, 19–20 | 43, 43 | **0**, **0** | yes |
| 5 | before | 7M, 8M | 22–26, 39–62 | 165, 375 | 8, 66 | yes |
| 5 | before | 9M | 436–1,229 | 2,638 | 353 | no |
| 5 | after | 2M | 15–16 | 41 | **0** | yes |
| 5 | after | 7M, 8M | 97–199, 259–414 | 508, 1,303 | 215, 291 | yes |
| 5 | after | 8.5M, 9M | 598–2,032, 4,653–5,538 | 6,095, 8,970 | 371, 367 | no |
| 25 | before | 10M for 10 s, 20M | 19–24, 30–38 | 119, 180 | 6, 78 | yes |
| 25 | before | 30M | 66–737 | 1,040 | 1,432 | yes |
| 25 | before | 35M | 412–3,588 | 4,915 | nearly all | no |
| 25 | with the pace alone | 30M, 35M | 66–301, 231–889 | 881, 3,932 | 1,157, most | yes |
| 25 | after | 10M for 60 s, 20M | 22–24, 31–36 | 130, 122 | 7, 118 | yes |
| 25 | after | 30M, 35M | 47–150, 126–358 | 483, 680 | 676, most | yes |
| 25 | after | 37.5M | 276–4,260 | 6,619 | nearly all | no |

So 25 machines keep up with 35M rounds/s against 8M on five, an efficiency of **88%**. The steps leave it between 82 and 94%.
By the strict rule no run on 25 held: even at 10M, 7 of 2,000 streams missed. Five machines have the better tail at an equal
share of the load, and I didn't trace why.

"Before" and "after" refer to the last two fixes below. The two sets of five machines were different ones, and the second had a
longer round trip, so I can't say whether those fixes or the hosts made its tail worse. Its build also had 15 minutes more of
other changes than that of the 25.

A later set of 25 had round trips of 3 ms, and was already 60 to 70% busy at 10M, from ten clients. It kept up, with nothing refused, but
about half of the streams passed 50 ms: 1,028 and 965 in runs of 60 and 30 s on `352de49`, and 1,207 between them on `40d5c58`. So the
hosts decide the tail there, and the [130 ms fix](../decisions/stragglers.md#one-slow-stream-at-130-ms) couldn't show.

No process sees every round. At 30M each of the 25 servers was 61 to 84% busy.

## What was in the way

| Bottleneck | How it showed | Fix | Result |
|---|---|---|---|
| Borrowing units when every node is busy | At scale 2, servers sent 56–116 MB/s where corrections need 33, while units were half idle | Borrow only for a stream that alone outgrows its node, from a lender under half load | Five replicas keep up at 1.5, and 25 machines at 20M. Other changes landed between those runs too. |
| The client's one thread, encrypting five copies | 95% busy at 313 MB/s. Appends were dropped at the link's bound and repaired between servers, whose intake doubled. | A sweep shards its streams over several clients, and unacknowledged bytes are bounded | One client machine feeds the night: 436 MB/s, p99 143 ms, from 7.5 s with refusals |
| Every node fetched models from node 0 first, then 1, and so on | On 25 cold machines, node 0's thread was 95% busy and node 1 sent 132 MB/s | Start at the node that the model's hash gave the upload to | Starting and ending a 2,000-stream run fell from 45 s to 18 s |
| A deletion went to any node | `status` counted 181M of about 1,560M rounds, which is 3 in 25 | Ask a replica first | Tested on local nodes |
| A system call and a packet for each TLS record | Asio's stream moves 16 KiB at a time | Encrypt and decrypt in memory, 256 KiB a call | At scale 2 the node's thread fell from 67% to 62%, in two alternating pairs of runs on five nodes |
| Thirty links at each node, each written every millisecond | At an equal share of the load, 25 servers were 63% busy and five 51% | A thread aims at 8,000 writes a second, waiting 1 to 3 ms | Servers' CPU fell by only 2 to 3 points, and the median lag by 3 ms at 30M. 35M went from falling behind to keeping up, in one run each. |
| Each client balanced only its own work | Single streams were seconds late while the servers were 80% busy. A client that moved a late stream off a full node then saw it as its idlest. | A node that had a late stream gets no others for 3 s | The worst p99 at 35M fell from 3.9 s to 0.7 s |

I expected the catalog or the node's thread to limit 25 machines. The catalog only slows the start and the end, and the node's
thread stays near 60% at any high load, because batches grow. Its profile is flat: after wake-ups (20%) and copies (5%), nothing
passes 2%. The limit is the machines' CPU, and how evenly clients who can't see each other share it.

## Catching up after an outage

In the fault check, the fastest streams never caught up after repeated total outages, and each got about 2M defects/s. The limit
is the one client machine's link. It sends five copies, 440 MB/s for the night, and those machines managed about that. When
the link is full, users get equal shares of it, so the whole shortfall falls on the fastest streams.

| Clients | Outage | Delivered while catching up | Lag is normal again after |
|---|---|---|---|
| One | 15 s | 221M defects/s | 33 s |
| One, under `scripts/faults watch` | 4, 5 and 11 s, with one-way cuts between | up to 315M defects/s | within 25 s each |
| Four | 13 s, 16 s | | 10 s, 16 s |
| One, capped at 425 MB/s | 7 s | 137 to 146M defects/s | not within 45 s |

The capped run repeats the symptom: the link stayed full, and six of the seven streams furthest behind each got 1.6 to 2.3M defects/s.

Nothing was changed for this but TLS, later. Sending only a majority's copies, and letting the other replicas fetch theirs,
would ease a client's link by 5 to 3. It isn't built; a second client machine does more. In the first seconds of catching up some
streams get nothing while others race ahead, since each link queues up to 64 MB in one line.

The fault check also saw delivery pause for 1.9 s as a one-way cut healed, in that overload. Five heals of one-way cuts didn't repeat it: with
four clients no lag passed 150 ms, and with one no recorded stream waited 0.6 s as they healed. The figure fits the rule that kept a
late stream in place for 2 s when all nodes were busy, even on a node that still lacked its rounds. Such a stream now leaves after
180 ms. That is tested, but not shown to have been the cause.

## Opening streams, and grids across machines

`bench/open_streams.py`, on five machines that were running the whole night. Each open is of both ends, at d=51.

| Case | Time |
|---|---|
| A known model, 100 opens | median 51 ms, longest 61 |
| A new model, 5 opens | median 0.57 s, longest 0.70, after 2 to 3 s for Stim and the compiler |
| 1,000 at once | 0.43 s for all |

A new model once lifted the others' p99 to 97 ms. Its 11 MB were copied into fresh memory, twice for each peer that fetched it, and
that stopped a node's thread for up to 48 ms. In pieces of 128 KiB, no node's thread was 8 ms late during the opens, and the
longest lag in those seconds was 39 ms, as in others. One stream of 400 missed in that run, from a stall 10 s after the last open.

`predict --cluster --grid` with 12, 24 and 32 units, on nodes of 8, gave exactly the reference's edges for 100 shots at d=25,
and so did 24 units with the correlated rule. They took 0.47, 0.62 and 0.82 s, against 0.47 s for one unit.

## What would limit 250 machines, on paper

Rounds would not: with three replicas a machine's bytes and work depend only on its share. At 1.4M rounds/s each, 250
machines would carry 350M, on 20,000 streams, from about 150 client machines. These would give way, in order:

1. **The catalog.** Each change makes every node copy the catalog, and each placement scans it. Starting and ending a run took
   under 6 s with 400 streams on 5 machines, and 13 to 17 s with 2,000 on 25. 20,000 opens would take minutes. Sending changes
   through one node would batch them, 128 to a transaction.
2. **Every client talks to every node.** That already costs 25 machines a fifth more CPU than five. With 250, each node would
   serve 300 links, and answer a ping on each every 5 to 10 ms: 30,000 packets a second or more, before any round. Placing a client's
   streams within a cell of about 25 nodes, and pinging only those, keeps today's costs.
3. **Clients balance blindly.** They learn that a node is full only when a stream is 90 ms late. The more machines, the likelier
   that one is slow or unlucky, so the tail grows long before the throughput stops. Nodes should report their load.
4. **Every node talks to every node.** That is 62,000 connections, with 2,500 heartbeats a second at each node, and 625 polls
   a second of five etcd voters. It is tolerable at 250, and not at 1,000.
5. **Failures coincide.** 20,000 streams on random triples cover about 85% of the 31,125 pairs of machines, so nearly any two
   failures stop some stream. Cells, or five replicas, reduce that.
6. **Models go everywhere.** The night's models are some hundreds of MB, and each node needs most of them. A model's first
   node sends it to up to 249 others.

## The first release's figures

As its manual gave them, at `e471366`. *Small* machines have 8 virtual cores, TLS and round trips of 0.5 to 2 ms.

### One machine

`seamgrid sweep WORKLOAD --out DIR` runs three nodes, the generators and the checkers. On a quiet host, all three
workloads hold for their whole length, and `heavy-night` takes 25 of the 32 cores. On a busy one `heavy-night` falls behind, and `night` may miss 50 ms.

| Workload | Host | Seconds | Rounds/s | Defects/s | p99 lag | Worst stream's p99 | Longest lag | p99 age of the oldest round | ns a defect: servers, clients |
|---|---|---|---|---|---|---|---|---|---|
| `night` | quiet | 300 | 2M | 122M | 13 ms | 16 ms | 183 ms | 203 ms | 78, 18 |
| `night` | busy | 300 | 2M | 122M | 15 ms | 32 ms | 43 ms | 205 ms | 127, 29 |
| `night` | busy | 300 | 2M | 122M | 17 ms | **61 ms** | 140 ms | 207 ms | 137, 32 |
| `heavy-night` | quiet | 300 | 2M | 287M | 21 ms | 34 ms | 90 ms | 77 ms | 72, 15 |
| `heavy-night`, with refusals | busy | 300 | 2M | 287M | **32 s** | 67 s | 68 s | 32 s | 89, 18 |
| `hardware-clock` | busy | 60 | 1M | 122M | 10 ms | 10 ms | 21 ms | 10 ms | 69, 17 |
| `night` with `correlated` | busy | 60 | 2M | 122M | **1.5 s** | 2.9 s | 2.9 s | 1.5 s | 214, 25 |

Other full nights took 68 and 84 ns in the servers on a quiet host, and 99 to 106 on a less busy one. `hardware-clock` held in the last 13 runs of
its full minute, but two short ones had a p99 of 74 and 251 ms. The quiet host's figures, here and in the next table, are from commit `40d5c58`,
whose kernel is the same for `plain`.

On a quiet host, with `--scale X` for 15 to 20 s (`bench/highest_scale.py` automates the search):

| Workload | Highest scale that held | Worst stream's p99 | Next scale tried |
|---|---|---|---|
| `night` | 2.5: 5M rounds/s, 306M defects/s | 49 ms | 3 falls behind |
| `heavy-night` | 1 | as above | 1.2 keeps up, at 100 ms; 1.4 falls behind |
| `hardware-clock` | 2: 243M defects/s | 17 ms | 3 keeps up, at 91 ms; 4 falls behind |

In four runs of 12 s on the Zen 3, its servers took 152 to 159 ns a defect of the night. The worst stream's p99 was 35, 41, 45 and 151 ms, and 33 to
42 ms for `hardware-clock`. It keeps up with about 0.6 of `heavy-night`.

| | |
|---|---|
| Bits a defect, on the wire and in the journal, with framing (`bench/defect_bits.py`) | `night` 5.6 and 5.7; `heavy-night` 5.6 and 5.6; `hardware-clock` 7.1 and 7.2 |
| Shots of a few rounds (`short-shots.toml`) | The worst p99 is 14 ms at 2M rounds/s, and 22 ms at 10M. |
| 200 streams of one round a second (`slow-streams.toml`) | 8 ms |

### Several machines

Small machines, with clients on others. `bench/split_workload.py` shares the night's mix among the clients. A range is over the
clients, or over runs.

| Servers | Load | Seconds | p99 lag | Worst stream's p99 | |
|---|---|---|---|---|---|
| 5, five replicas; one, then two, lose power | 2M rounds/s | 300, twice | 16 to 19 ms | 31 and 33 ms | holds |
| 5, five replicas; none, one or two down | 4M | 16 to 30 | 16 to 35 ms | 35 to 48 ms | the highest that holds; with none down, 6M held once in three |
| 5, `replicas = 3` | 8M | 20, twice | 39 to 414 ms | 375 and 1,303 ms | the most that keeps up |
| 25, `replicas = 3` | 10M on 2,000 streams | 60 | 22 to 24 ms | 130 ms | 7 streams are over 50 ms |
| 25 on busier hosts, with round trips of 3 ms | the same | 60 | 49 to 62 ms | 170 ms | half are over |
| 25, `replicas = 3` | 35M on 2,000 streams | 20 | 126 to 358 ms | 680 ms | the most that keeps up: 88% efficiency |

A client machine sends every copy itself, which is 440 MB/s for the night on five replicas. It catches up after an outage only with
what its link has to spare.

Beside the whole night, opening both ends of a d=51 stream takes 51 ms with a known model, and 0.6 s with a new one, after 2 to 3 s to
build it. Other streams' lag stays within 39 ms meanwhile. A thousand streams open in 0.43 s (`bench/open_streams.py`).

### Faults

On one machine, under half the night, three runs each. Nothing was refused.

| Fault | Command | Result |
|---|---|---|
| Some unit always stopped or killed | `bench/stopped_units.py` | The worst stream's p99 is 22, 22 and 20 ms. |
| A node paused for 50 ms | `bench/node_faults.py --scale 0.5 --faults calm pause` | The longest lag rises by 3, 4 and 8 ms. |
| A d=51 stream at 2% bulk and 30% seam noise, offering twice what it can get | The same, with `giant` | The others' worst p99 is 27, 27 and 31 ms. Memory is level, at 7.5 GiB. |
| A user who offers 6,000M defects/s, from a client of their own | The same, with `hog` | The others' worst p99 is 102 and 121 ms, in two runs on a busy host. |
| The same user's streams, in the others' sweep, under a quarter of the night | `hog.toml`'s streams, at four times their rate, added to `night.toml`; `--scale 0.25` | The worst other user's p99 is 57, 164 and 169 ms. |
| A node killed for 75 s, under a quarter of the night | `bench/node_faults.py --faults kill --seconds 300` | The worst stream's p99 is 23 ms, in one run. |

A busy Zen 3 misses 50 ms: 54 to 103 ms with stopped units, and 50 to 219 ms beside that stream.

On five Small machines at the night's full load, under `scripts/faults watch`:

| Fault | Longest lag |
|---|---|
| One or two nodes killed, paused, cut off, powered off or wiped; a lossy link | 0.7 s |
| One slow disk | 0.7 s |
| A node loses power while another is drained (`replicas = 3`, half the night) | 0.7 s |
| All nodes lose power | The lag is under 0.5 s again within 26 s of their return. |

Those machines had room to spare, with 10 small streams opened and deleted each second. With 22 a second they were 80% busy, a minority's
faults cost up to 3.6 s, and an outage 35 s. If the majority needs a node whose link is slower than the load, lags reach 1.5 s, and with
three such links they reached 17.5 s. One run had an unexplained lag of 2.2 s, half a minute after an outage. A wiped node serves again
within 15 s. If etcd's leader fails, opening takes up to 2.3 s. If its disk is slow, opening takes up to 3.5 s and deleting 4.2 s.
