# Delivery and failover

**Roofline.** Delivery's floor is one hop for each window, and failover's is one round trip to notice and one window to decode again. At half the
night the whole path's floor is an estimated median lag of 1.2 ms and a p99 of 4.5. The first release had 5.8 and 13.4, mostly from timers that save wake-ups.

The choice among replicas, and the timeouts, have since been replaced: see [routing](routing.md).

## The problem

A correction is a pure function of the log, so any replica can decode any stream from any segment. What remains is to choose
one, and to notice within about 15 ms that it has paused, without doubling the work whenever a machine is merely busy.

## The client chooses

Nodes could have agreed among themselves who decodes a stream, through etcd. That puts etcd on the failover path, and the
design study saw it stall for a second. Only the consumer knows that it is getting nothing, one-way cuts included. So the
consumer subscribes, and nodes keep no assignment at all.

## A race, not a move, and not a merge

| Option | Why not |
|---|---|
| Cancel, and subscribe elsewhere | A false alarm throws away work that was nearly done, and a window longer than the timeout is never delivered. |
| Keep two subscriptions and drop repeats | Nodes group segments into batches differently, so overlaps would have to be decoded and cut. |
| **Race at one position; the first to deliver wins** | Chosen. No overlap can arise, and a false alarm delays nothing. |

These were judged on paper. A node that is slow but steady wins every race, since the newcomer must also decode the window
before the junction, so that one case is a move. A subscription opens its decoder only when its first segment is whole: most
hedges of a 50 ms pause are on slow streams, and are cancelled before they cost anything.

Silence alone can't tell a stuck node from a stream with nothing due. So every 100 ms the consumer tells all replicas its
position, and they answer with their commit points. The same message gives admission the undecoded backlog.

## Storms

The first rule hedged any stream that was 150 ms late, with a patience that doubled. On a machine short of cores every stream
is late at once, and each hedge adds two windows. Now a late stream goes only to a node with under half as many late streams.

The quick detector (a ping unanswered for 7 ms while another node is heard, at most twice a second) fed on itself too. With 400
streams on one clock, 16,000 batches a second, the node's thread was silent for 10 ms at a time in `malloc`. Clients hedged a
third of all streams each time, which lengthened the next silence. Runs of 8 s on a shared 32-core VM, one each:

| Allocator | Node's thread | Decoders opened for 400 streams | Lag p50 | p99 |
|---|---|---|---|---|
| glibc | 51% | 4,046 | 106 ms | 231 ms |
| jemalloc | 41% | 2,532 | 22 ms | 156 ms |
| jemalloc on huge pages | 32% | 1,064 | 15 ms | 30 ms |
| mimalloc on huge pages | 32% | 838 | 17 ms | 34 ms |

A second run with jemalloc on huge pages, under a profiler, gave 40%, 1,066, 29 ms and 208 ms, so the lags are rough. jemalloc
was chosen because its options can be linked into the program. The detector now also learns: a silence that ends within 30 ms
was too short for a hedge to help, and raises that node's patience for some seconds. A longer pause teaches it nothing.

We had expected copies and system calls to lead the profile. Copies were 3%. Allocation was 22%, and waking a sleeping process
13 to 18%, at about 12 µs each on these VMs. Busy senders now write [on a clock](client.md). The gain from that alone wasn't measured.

## Links that lag

Between separate machines, one link at a time [carried half its load for 200 ms](../measurements/scaling.md#the-tail-a-slow-link). The
detector of silence never fired, since frames kept coming, and the 180 ms rule for late streams was too slow.

| Option | Result |
|---|---|
| Another congestion control on our sockets | Tried: no change. |
| Hedge each window after about 25 ms | On paper: the consumer doesn't know when a window is due, and a large one may take that long. |
| **Ping all the time, behind the rounds, and compare the nodes** | Chosen. It fires 15 to 20 ms into a stall. The worst stream's p99 fell from about 100 ms to 32. |

A node lags when most others have answered pings that were sent well after its own. So a pause of the client, or an overload of
all nodes, accuses nobody, and at most a minority lags at once. It must also have been heard meanwhile, which leaves short
silences to the detector that has learned to wait them out.

With two of five down that wasn't enough: every acknowledgement needs all three links, and the stalls came back, in the wait for
the majority. So the producer sends the slow node's appends through another node. That node passes them on over its usual link to
its peer, which takes them as any client's. The log is unchanged, as it already survives lost, repeated and reordered
messages. With two down, the longest lag of most stalls fell from 120–150 ms to under 70, but the longest in 100 s was 76 to 156. What is
already queued on the slow link isn't sent again, which may be the rest.

## Where the lag goes

Timestamps at each stage, `night.toml` at a quarter, 110,000 deliveries, on the shared VM. Median and p99, in ms:

| Offer to node | To commit | To decoded: under 5,000 defects | Over 60,000 | To client |
|---|---|---|---|---|
| 0.8, 4 | 3.0, 38 | 0.7, 5 | 10, 52 | 0.6, 2 |

That sent the search to the journal's unlinks and to the units' first large windows, and away from the sockets.

## What faults cost

`bench/node_faults.py night.toml`, three nodes on 32 AMD EPYC cores, one run of 12 to 14 s each. Nothing was wrong, missing or
refused.

| Scale | Fault | Lag p99 | Worst lag | Decoders opened |
|---|---|---|---|---|
| 0.5 | None | 17 ms | 58 ms | 458 |
| 0.5 | A node and its units stopped for 50 ms, four times | 17 ms | 65 ms | 867 |
| 0.25 | A node killed, and started again | 19 ms | 50 ms | 423, without the killed process's |

The calm run's worst lag is already above 50 ms, so it bounds a pause's cost only loosely; the unchanged p99 says more.

## Models

A model goes to one node, on a connection of its own, and replicas fetch it from there, by the path that a wiped node needs
anyway. A node holds back a stream's messages until it has the model. That replaced a planned "attach" handshake, and gives the
durability rule for nothing: no replica acknowledges a round without the model on its disk. "Do you have it?" must never wait
for the node's own fetch, or two fetching nodes wait for each other.

## Left undone

Each client balances only its own streams, and hears of the others' only when its own are late. Many clients of one stream each are spread by the catalog's choice of first
replica, and don't return to a node that comes back.
