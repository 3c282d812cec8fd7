# Storms of handshakes

## The problem

25 nodes with TLS on four cores lost etcd's quorum as a job started, for want of CPU. Pausing every etcd of such a cluster, when idle, shows why the loss feeds itself.
A node without a quorum surveys the others several times a second. Each question read the credentials, made a TLS context and shook hands: about 6 ms of CPU for both ends.
The floor is a write and a read on each end, and one handshake for each pair of nodes.

**Wrong guess: the links' redials.** A link gives a handshake up only after 3 s without a byte. A redial to a dead port did clear a buffer of 256 KiB, and now doesn't.

## Options

| Option | Verdict |
|---|---|
| Survey less often | It would slow every recovery, and the membership's timeouts count on fresh answers. |
| Resume TLS sessions | A resumed session shows no certificate, so it would pass a revoked machine. |
| **Keep the surveys' connections** | Kept. Both ends drop them when the list of refused certificates changes, and an idle one gives way to any new caller. |

`bench/lost_quorum.py --nodes 25 --replicas 5 --racks 5 --tls --seconds 30`, on four Xeon cores, one run each:

| | Nodes' cores: at rest, first half, second half | Connections a second | All serve again after |
|---|---|---|---|
| Before | 0.36, 1.39, 1.83 | 6, 188, 250 | 9.5 s |
| Kept connections | 0.34, 0.85, 1.24 | 9, 32, 27 | 1.9 s |

The cores are those of threads that were still running, so they leave out the askers, in both rows. A question still takes a thread. The starved job itself wasn't run again.

## Off the loop

A handshake of a link for rounds ran on the loop, at both ends. A machine that returns to a cluster of 80 takes 80 of them at once, and each survivor ten or more from a rack.
Each loop now has a thread for them, from its first handshake on. That change wasn't timed by itself.

## The starved job, again

At ded6176b, `night.toml` at scale 0.05 started twice on 25 nodes with TLS on four cores. Both times most nodes lost the quorum within 15 s. The first run was ended 30 s after the job's submission. In the second the quorum came and went,
and the job of 30 s hadn't ended after five minutes. That settles nothing about handshakes: other work shared the cores, at a load average of 190 to 370 on 32, and the second run was at its memory limit of 16 GiB.

A third run, at 1115b4cb and with `replicas = 5`, was no clearer. All 25 served while the job was queued, with 14 GiB in use. As it started, memory reached the limit of 16 GiB, and 19 nodes had no quorum 23 s later. The load average was about 150.
So the loss repeats on a machine that is short of both memory and cores, but no run has separated it from that shortage, and no test pins it.

At 6efd12f9 the job's 400 streams ran with their distances capped, so that memory sufficed: 25 nodes with TLS on four cores, one run each. Other work shared those cores, at a load average of 90 to 260 on 32.

| `replicas` | Largest distance | Memory, GiB | What `status` showed |
|---|---|---|---|
| 5 | 15 | 7.0 | No node without a quorum. The job of 30 s ended after 56 s. |
| 5 | 27 | 11.3 | No node without a quorum. It ended after 99 s. |
| 5 | 51, as it is | 15.5, where the run was ended | Four nodes had no quorum as the job started, and none 8 s later. |
| All 25 | 15 | 10.9 | The nodes fell behind, and 18 had no quorum after 143 s. The run was ended 190 s after its start, with the job unfinished. |

So with `replicas` a loss at the job's start no longer fed itself, in the one run that had one. Nodes with far too little CPU for their work can still lose the quorum. Whether they do depends on the machine's speed and its other work, so its script, `a_starved_cluster_keeps_its_quorum`, is in `tests/bugs/timed`. It failed in its one run, at a load average of 280.
