# A generator reaches its own node through shared memory

## The problem

A generator sent its own node every round, and got every correction back, through TLS and loopback: about 58 MB/s on a machine of a full cell.
At 0.31 ns a byte for TLS and 0.17 for TCP, on each side, that is an estimated 0.06 cores.

## The options

| Option | Verdict |
|---|---|
| Units read the generator's memory in place | It saves the most copies. But the node must check a batch before it saves it, and a generator could change the bytes afterwards. Not built. |
| A named Unix socket, with the caller's process checked | Any program could take the name first, and a path has at most 108 bytes. Not built. |
| **Two rings of bytes, under the usual frames** | Chosen. Admission, quotas, checksums and the move to a socket thread stay as they are, and the simulator needs no change. |

## Who can use it

The node makes a pair of sockets without a name, the *door*, and only its generator inherits the outer end. A call sends a sealed memory file and a socket through it. So no other program can call, and the caller passes for the node itself, as its certificate would.

- The node maps only a file of the right size that can't shrink, or a touch could kill it.
- It keeps its own positions, checks the other end's, and copies bytes out before it reads them.
- The socket only wakes the other end, and shows by closing that it has gone. The node never blocks on it.

## The gain

On [five machines](../measurements/cheaper-replication-on-five-machines.md) it saved 0.05 and 0.15 cores of each, in two single runs, which is within the hosts' noise. The study's estimate of 0.25 cores included reading in place.
