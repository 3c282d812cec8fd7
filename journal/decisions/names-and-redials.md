# Host names, and links that heal

## The problems

1. With the first of two name servers dead, a look-up takes 5 s. A link hung up after 3 s and began a new look-up, so no new client ever connected.
2. The same happened if packets to a name's first address were lost, since each attempt began with that one.
3. A job's stall outlasted a network outage by about a second.

The first two came from other projects' bug reports, and were then shown here.

## The cause of the third

`ss -tno` on one of five nodes, through an outage of 2.06 s:

| Seconds | Each link's socket |
|---|---|
| 0.24, 0.67, 1.5 | TCP resends |
| 1.75 | `TCP_USER_TIMEOUT` ends it, and the link dials |
| 2.06 | The network heals. Every socket is in `SYN-SENT`, with 0.7 s left on its timer. |
| 2.75 | The system repeats the SYN, and the links return |

With an outage of 0.97 s the sockets sat idle until their retry at 1.5 s. So there were two back-offs. The first guess had blamed the link's 3 s, which never came into it.

## What was chosen

- **A name book for the process.** A search outlives its callers, and old addresses serve while a new one runs. HTTP requests use it too, since httplib looked the name up for each connection.
- **One dial for the last two problems.** It starts a fresh attempt every 150 to 250 ms, at each address in turn. That covers outages over 1.75 s.
- **A link asks the system whether it is stuck** (`TCP_INFO`): two retries unanswered, and no acknowledgement for 0.5 s. That covers outages from 0.7 to 1.5 s.
  A connection under 2 s old is never replaced for that, so it happens no more often than `TCP_USER_TIMEOUT` already could.

The longest lag beyond the outage, in seconds. Five nodes and 20 streams shared four cores of a host with a load of about 100. Each figure is one run.

| Outage | 0.4.0 | First version | Chosen |
|---|---|---|---|
| 0.4 | 0.46 | 4.01, 0.61, 0.34 | 0.36 |
| 0.6 | 0.10 | 0.37 | 0.41 |
| 0.7 to 0.9 | 0.84, 0.71 | 0.84, 0.41, 0.91 | 0.24, 0.62, 0.48, 0.50, 0.41, 0.29 |
| 1.0 | 1.11, 0.71 | 0.46 | 0.37 |
| 1.4 | 0.20 | 0.38 | 0.38 |
| 2.1 | 0.93, 0.99 | 0.49 | 0.36 |
| 4.1 | 1.05 | 0.53 | 0.44 |

The first version watched only the caller's retries. Near 0.75 s, by reasoning, the caller's second retry gets through just after the node's own was lost, and the answer waits until 1.5 s. So a ping that needed retries, and has no answer after 0.7 s, now counts as stuck too.
The 4.01 was a cluster's first job, while another test's nodes ran on the same cores. It didn't come again, and its cause wasn't found.
An outage that ends just before TCP's retry at 1.5 s now costs about 0.2 s more, since a new connection needs a handshake.

Connections that five nodes accepted in 12 s, etcd's and the commands' included, and in brackets the attempts:

| | 0.4.0, two runs | Chosen |
|---|---|---|
| Calm | 60, 60 | 60 |
| Two nodes paused for 1 s of every 1.25 | 94, 96 | 91 |
| Each link limited to 500 kbit/s, with a queue of 300 ms | 145 (154), 152 (166) | 155 (234) |
| 200 kbit/s, with a queue of 4 kB | 253 (277) | 204 (332) |

## A second look

Five nodes and 20 streams on four cores, at a load of 80 to 90. The longest lag beyond each outage, in seconds, from one job for each program:

| Outage | 0.4.0 | Chosen |
|---|---|---|
| 0.37 | 0.36, 0.32 | 0.32, 0.27 |
| 0.6 | 0.22, 0.23, 0.07 | 0.06, 0.06, 0.06 |
| 1.0 | 0.56 | 0.28 |
| 1.4 | 0.10, 0.14 | 0.21, 0.26 |
| 2.0 | 0.93 | 0.27 |

So the loss at 0.6 s didn't repeat, and neither did the 4.01. At 1.4 s TCP's own retry comes at a lucky moment, while the last of the links waits for its dial's next attempt.
Shorter gaps would win that 0.1 s. They weren't tried, since an attempt lasts only one gap, and so would never succeed on a round trip that is longer.

nftables then dropped packets between the nodes at random, for 15 s of a job's 20. No round was wrong or missing. Each figure is one run.

| Loss | p99 and longest lag in ms, 0.4.0 | Chosen | Connections accepted, 0.4.0 | Chosen |
|---|---|---|---|---|
| 2% | 17, 54 | 18, 79 | 81 | 82 |
| 5% | 68, 198 | 122, 326 | 78 | 81 |
| 10% | 229, 473 | 264, 606 | 91 | 82 |
| 20% | 6,357, 7,973 | 1,679, 2,616 | 190 | 227 |

**A name that moves.** With every node's name moved and the old address silent, an open stream went on after 4.87 s, where 0.4.0 took 1.84. The dial kept to the remembered address until its link hung up.
So a dial that gets no answer now asks the name book again at each attempt, and adds what is new. The stream then went on after 1.93 s. Waiting a moment for fresh addresses before each dial would have put a slow name server on every link's path.

## What was rejected, without being built

| Option | Why not |
|---|---|
| Start the link's clock once the name is known | Each redial would still wait 5 s, and a dead name server would stop them all. |
| Forget a name on "no such name" | A spare name server often lacks a site's own names. |
| A shorter `TCP_USER_TIMEOUT` | It also ends a connection whose peer is only paused with a full window, so busy hosts would redial. |
| A second connection beside any silent one | A busy node would get handshakes just when it has no time for them. |
| `TCP_RTO_MAX_MS` | It needs Linux 6.15, and its least value is a second. |
| A subclass of httplib's client that dials itself | Later versions don't allow subclasses. So a name with several addresses costs a bare extra connection. |

## What remains

- A name's first use in a process waits for the name server, and a forked child starts with no names. Commands and a node's control threads then wait up to 30 s, beyond their timeouts, since they may ask only once.
- etcd looks up names itself.
- Borrowed units and transfers of models get the quicker dial, but keep their own timeouts.

**Tests:** `Lookup.*`, `Dialling.*`, `Deliveries.*`, `SilentLink.*`, `dead_name_servers_stop_no_client` and `a_silent_first_address_is_passed_over`. The last two fail with 0.4.0.
