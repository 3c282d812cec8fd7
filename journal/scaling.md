# Scaling out

The first runs on separate machines. All were 8-vCPU virtual machines (AMD EPYC with AVX-512), with TLS, a round trip of
1 to 3.5 ms and an fsync of 0.4 ms (p99 8 ms). Their hosts were shared: steal time reached 39% on some. The network ran
through tunnels that took about 0.7 of a core on each server. So speeds vary between runs and between machines.

The load is `night.toml` (2M rounds/s, 123M defects/s), cut up by `bench/split_workload.py` over several client machines.
A range is over those clients, and "worst" is the highest p99 of any stream. Every run had fresh noise, most were run once,
and none lasted the workload's 300 s. Warm-ups aside, all are listed. **No correction was wrong or missing in any.**
"Before" and "after" refer to the [fixes](#what-was-in-the-way).

## Five machines, five replicas

| Code | Down | Scale | Seconds | p99 lag, ms | Worst, ms | Streams over 50 ms, of 400 | Keeps up |
|---|---|---|---|---|---|---|---|
| before | 0 | 0.25 | 12 | 23–57 | 264 | 53 | yes (the cluster's first run) |
| before | 0 | 0.5 | 10, 30 | 19–30, 20–41 | 96, 79 | 23, 11 | yes |
| before | 0 | 1 | 10, 30 | 28–47, 28–57 | 93, 85 | 32, 91 | yes |
| before | 0 | 1.25 | 10 | 31–122 | 158 | 104 | yes |
| before | 0 | 1.5 | 10 | 1,688–2,327 | 2,540 | 400 | no |
| before | 0 | 2 | 10 | 3,473–6,750 | 6,837 | 400 | no, refusals |
| before | 0, 1, 2 | 1 | 36 | 41–53 | 133 | 98 | yes |
| before | 1 | 0.75 | 10 | 20–24 | **46** | **0** | yes |
| before | 1 | 1.25 | 10 | 65–92 | 186 | 109 | yes |
| before | 2 | 0.5 | 10 | 21–34 | 56 | 4 | yes |
| before | 2 | 0.75 | 10 | 23–33 | 99 | 11 | yes |
| before | 2 | 1.25 | 10 | 238–455 | 553 | 394 | no |
| after | 0 | 0.75 | 30 | 18–19 | 79 | 2 | yes |
| after | 0 | 1 | 20 | 20–22 | 107 | 23 | yes |
| after | 0 | 1.5 | 10 | 44–65 | 164 | 94 | yes |
| after, 7 units | 0 | 1 | 20 | 30–34 | 115 | 18 | yes |
| after, 7 units | 0 | 1.5 | 10 | 153–213 | 408 | 351 | yes |
| after | 0, 1, 2 | 1 | 150 | 29–34 | 101 | 12 | yes |

In the last run, one machine lost power after about 50 s and another after 100 s. Nothing was refused, and the longest
lag was 135, 139 and 185 ms in the three parts. So the night is carried through two failures, but it doesn't *hold*: 12
streams missed the 50 ms. Only one short run did. Nodes had 8 units unless the table says 7. Those two runs met more steal
time than their partners, so they show no gain from sparing a core, and don't prove a loss.

At scale 1 a server took in 88 MB/s, sent 17, and was 42 to 55% busy: 2.1 cores of units, 0.6 of the node's thread, and
the tunnel. Seamgrid's own share was 118 ns a defect. The clients sent 440 MB/s together.

## Three replicas, on 5 and 25 machines

Five times the servers got five times the streams (2,000) and five times the clients (10).

| Scale | Rounds/s on 5 | p99 lag, ms | Worst | Rounds/s on 25 | p99 lag, ms | Worst |
|---|---|---|---|---|---|---|
| 0.5, before | | | | 5M | 27–47 | 103 |
| 1, before | 2M | 26–36 | 70 | 10M | 24–37 | 83 |
| 1, before, 60 s | | | | 10M | 25–84 | 133 |
| 1.25, before | 2.5M | 39–40 | 149 | 12.5M | 34–42 | 158 |
| 1.5, before | 3M, 4 clients | 35–39 | 121 | 15M | 38–59 | 143 |
| 1.75, before | 3.5M, 4 clients | 51–97 | 191 | | | |
| 2, before | | | | 20M: fell behind, refusals | 2,015–11,010 | 12,321 |
| 0.5, after | | | | 5M | 28–52 | 108 |
| 1.75, after | | | | 17.5M | 108–222 | 520 |
| 2, after | 4M | 56–87 | 179 | 20M | 145–215; one client 2,261 | 2,408 |
| 2.25, after | 4.5M | 167–182 | 481 | | | |
| 2.5, after | 5M: fell behind | 844–2,703 | 2,933 | | | |

Runs took 10 to 16 s. The client that lagged at 20M had 28% steal time, and was catching up when the clock stopped.
Nothing higher was tried on 25. Taking 20M against 4.5M, the efficiency is 89%; taking the clean 17.5M, it is 78%. At
equal lag (a p99 near 40 to 50 ms), 15M against 3M is about 100%, and (near 180 ms) 20M against 4.5M is 89%. No run held by the
strict rule.

No process sees every round. At 10M each of the 25 servers took in 49 to 60 MB/s, an even share, and their node threads
were 44 to 59% busy. One etcd used 17% of a core and the others under 8%, at 10M and 15M alike.

## What was in the way

| Bottleneck | How it showed | Fix | Result |
|---|---|---|---|
| Borrowing units when every node is busy | At scale 2, servers sent 56–116 MB/s where corrections need 33, while units were half idle | Borrow only for a stream that alone outgrows its node, from a lender under half load | Five replicas keep up at 1.5, and 25 machines at 20M. Other changes landed between those runs too. |
| The client's one thread, encrypting five copies | 95% busy at 313 MB/s. Appends were dropped at the link's bound and repaired between servers, whose intake doubled. | A sweep shards its streams over several clients, and unacknowledged bytes are bounded | One client machine feeds the night: 436 MB/s, p99 143 ms, from 7.5 s with refusals |
| Every node fetched models from node 0 first, then 1, and so on | On 25 cold machines, node 0's thread was 95% busy and node 1 sent 132 MB/s | Start at the node that the model's hash gave the upload to | Starting and ending a 2,000-stream run fell from 45 s to 18 s |
| A deletion went to any node | `status` counted 181M of about 1,560M rounds, which is 3 in 25 | Ask a replica first | Tested on local nodes |

I expected bytes or storms of hedging to be the limit, as the design study's figures for this network suggested. Neither
was: below overload the servers' traffic matched the rounds and corrections alone. The limit now is the units' CPU. The
node's thread is next, and its profile is flat: kernel 33% (half of it wake-ups), TLS 12%, allocation 7%, copies 5%. It
grows slowly with load, 50% at scale 0.5 and 70% at 1.5, because batches get larger.

### The tail is not explained

About every 10 to 50 s, each client sees some streams stall for 90 to 140 ms. The streams that then miss the limit are
large and slow: in the 150 s run, all 12 had distance 39 or 51 and at most 1,013 rounds/s. They have a few windows a
second or fewer, so their p99 is nearly their maximum.

The stalls rarely hit two clients together, so they are not a paused node. A real-time probe saw no pause over 20 ms on any
client, a 25 s probe no fsync over 14 ms, and the generator was at most 12 ms late. Two suspects remain: TCP's
retransmissions (16 to 46 for each client in that run), and a stream that is moved to a node whose units have yet to touch
its model. Logging moves beside the timeline would tell them apart.

## Opening streams, and grids across machines

`bench/open_streams.py`, on five machines that were running the night at scale 0.5. Each open is of both ends, at d=51.

| Case | Time |
|---|---|
| A known model, 100 opens | median 58 ms, longest 83 |
| A new model, 2 opens | 0.99 s, after 3.2 s for Stim and the compiler |
| 1,000 at once | 0.48 s for all |

Each new model did disturb the others: their p99 for that second rose from about 22 to 97 ms. The model's megabytes are
copied on the node's thread; sending it in pieces should cure that. The other opens stayed within the usual 20 to 40 ms.

`predict --cluster --grid` with 12, 24 and 32 units, on nodes of 8, gave exactly the reference's edges for 100 shots at d=25,
and so did 24 units with the correlated rule. They took 0.47, 0.62 and 0.82 s, against 0.47 s for one unit.

## What would limit 250 machines, on paper

Rounds would not: with three replicas a machine's bytes and work depend only on its share. At 0.6M rounds/s each, 250
machines would carry 150M, on 20,000 streams, from about 100 client machines. These would give way, in order:

1. **The catalog has one version.** Every node commits against it and retries if another was first, so N writers do about N
   times the work. Starting and ending a run took 3 s with 400 streams on 5 machines, and 11 to 19 s with 2,000 on 25. Each change
   also makes every node copy the catalog, and each placement scans it. 20,000 opens would take many minutes. Sending changes
   through one node would batch them, 128 to a transaction.
2. **Every client talks to every node.** A silent node is pinged every 3 ms: 250 nodes make up to 80,000 pings a second for
   each client. A client's 15,000 batches a second, spread over 250 links, no longer share system calls, and each node would
   serve 200 links or more. Placing a client's streams within a cell of about 25 nodes, and pinging only those, keeps today's costs.
3. **Every node talks to every node.** That is 62,000 connections, with 2,500 heartbeats a second at each node, and 625 polls
   a second of five etcd voters. It is tolerable at 250, and not at 1,000.
4. **Failures coincide.** 20,000 streams on random triples cover about 85% of the 31,125 pairs of machines, so nearly any two
   failures stop some stream. Cells, or five replicas, reduce that.
5. **Models go everywhere.** The night's models are some hundreds of MB, and each node needs most of them. A model's first
   node sends it to up to 249 others.
