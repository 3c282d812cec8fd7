# Telling 80 machines of 10,000 streams

## The problem

A job of 10,000 streams started in 5 s on five local nodes. On 80, with 32 cores, its clocks hadn't started after 30 s. On 40 nodes with 5,000 streams, one etcd took 9.4 CPU s of the start, and the other four 7.3 together.
Deleting those streams took the five 11.5 s, or about 55 µs for each write and watcher.

1. Every node watched etcd through its JSON gateway, which encodes each write again for each watcher, on one thread. For 80 by 10,000 that is 44 s.
2. A node kept the first etcd that answered it. In a new cluster that is the founder's.

**A wrong guess:** that the lead would be the wall. On 25 separate machines, the unnamed threads of a generator went from 0.03 to 0.08 of a core when it began to lead.

The floor is five encodings of each write, one for each voter's own node, and then a copy of about 300 bytes for each other node. That is 0.6 s for each etcd, and 3 MB for each machine.

## Options

| Option | Verdict |
|---|---|
| **Choose an etcd again once there are five voters** | Kept. Alone it would leave 9 s for each, by arithmetic. |
| Watch by gRPC | Not built. It needs HTTP/2 and protobuf for one call. |
| Many streams under one key | Not built. A new stored format, and moves would contend for the keys. |
| Follow only a node's own streams | Not built. Any node places streams, answers for names and may be the one disk that `recover` has. |
| Always follow a voter's node, by long requests | Not built. Each follower would hold one of its threads all night. |
| **Watch etcd until writes come thickly, and then ask its node** | Kept. A quiet cluster is as it was, and a node that refuses, as an earlier release does, leaves the watch. |

Forks and recoveries use revisions again. So a request names the member of etcd that gave the revision, and a node passes on only what it has from that very member.

## Results

`bench/many_nodes.py`. The two changes weren't timed apart, but the first can only move the busiest etcd's figure, and not the sum.

| 40 nodes, 5,000 idle streams, three free Xeon cores, one run each | Before | After |
|---|---|---|
| CPU s of the busiest etcd in the start | 9.4 | 2.8 |
| Of all five | 16.7 | 9.9 |
| Of all five, to delete the streams | 11.5 | 4.7 |

80 nodes in eight racks, with TLS and the big night at a ten-thousandth of its rates, on 32 EPYC cores, three runs each in turn. The later build also sends each model once. The earlier one was stopped after 45 s each time, with its clocks not started.

| Step | Seconds | With a rack silent, one run |
|---|---|---|
| `submit` | 3.1, 3.6, 3.1 | |
| Until the clocks start | 14.0, 13.1, 13.9 | |
| `status` | 0.9, 0.9, 0.8 | 3.7 |
| `job show` | 2.1, 1.9, 1.9 | 8.8 |
| `job cancel` | 5.2, 5.0, 4.5 | |
| `job fetch`, mostly its plots | 2.4, 2.7, 2.0 | |

The start used 27 cores throughout: 3.1 CPU s for each node and 1.1 for each generator, which separate machines do side by side. The busiest etcd's 4.4 to 5.0 s are serial, so that is the floor there.
The lost rack had the lead, and all served again 8.5 s after its return.

Each node that a command asks costs it about 10 ms, for a handshake. `job list` asked all 80, as did each turn of `job wait`, and `submit` asked them at least six times. A change now asks three first, and `submit` asks all four times.
`job show` gives a silent minority 1 s in place of 5. Beside one paused node of three it takes 3.0 to 3.4 s, and took 7.0 to 7.1.

Replacing a dead rack is slow and cheap. On 24 nodes with 2,500 idle streams and three free cores, 1,565 copies moved in 70 s. Meanwhile each node took 0.03 of a core more, and wrote 1 MB/s.

## Left

- `job fetch` of a running job and a run's end waited 5 s for silent machines. They now wait 1 s, if a majority of each stream's replicas has told of it. Beside one paused node of three, a fetch fell from 9.1 to 5.4 s, where 2 are usual (one run each).
  Each read of the catalog still waits 1 s too.
- Each node saves its whole catalog up to five times a second while it changes.
- A result of 10,000 streams has 5 MB, and at most about 30 after a night that fills every stream's 128 late spells. Every node keeps it until the job is deleted.
