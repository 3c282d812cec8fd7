# A client that is safe in real programs

## The problem

Used from scripts, notebooks and `multiprocessing`, the first release lost data without a word. A script that appended a million shots and
ended kept as few as half. Ctrl-C in `read` dropped corrections, and in `append` stored rounds that were never given. A forked child hung.
A daemon thread aborted Python at exit.

Two causes lay under nearly all of it. The Python wrappers kept state beside the C++ core: held-back bits, unread corrections, waiting batches.
An interrupt could fall between the two updates. And nothing owned the client's thread at exit or after a fork.

## One place for state

All of a stream's state is now in C++, and changes in one step with the GIL held. `EventCutter` keeps no place of its own: it is told how the
stream ends and returns batches, which the producer takes all together or not at all. That also mended a refused `append` that moved `position`.

Reading needed more. CPython looks for signals just after a C function returns, so a correction could be popped in C++ and lost before the
caller had it.

| Option | Result |
|---|---|
| `read` wholly in C++, looking for signals just before it pops | On paper: the gap is narrower, but is still a good part of a quick read. |
| Block SIGINT around each call | On paper: two system calls a call, the signal lands on unblocking, and other handlers raise too. |
| Give a correction again if it was dropped unread | On paper: programs may skip corrections on purpose. |
| **`peek`, build the result, then `take` as a property** | Chosen. The interpreter doesn't look for signals after an attribute, a jump or a return. |

This leans on CPython's placing of those checks. A test raises `KeyboardInterrupt` at thousands of seeded lines, and from real signals, so it
would show a change.

`position` used to be the first round not yet *sent*. With an endless shot, which holds its last rounds back, going on from there on the same producer
repeated them. It now counts what was taken.

## Waiting, and giving up

Python used to cut each wait into slices of 0.2 s, and calls without a timeout, such as opening, couldn't be cut. Now every wait goes through one function,
which calls a hook. Python's hook runs signal handlers in the main thread only, and never under a lock.

Saving at exit must not turn one outage into 10 s for each of 400 producers, nor make Ctrl-C take 10 s. So a wait that is given up makes the
client's next ones short: half a second, unless they make progress. **Wrong at first:** that half second ran from the interrupt, so rounds appended a second
later got no wait at all. It now runs from the last append too. The wait also has a fixed goal, since a daemon thread may go on appending.

C++ `close` used to drop what was unacknowledged, and the manual's own example lost rounds that way. It now flushes. Dropping needs `abandon`.

Python ends a late daemon thread with `pthread_exit`, which unwinds through our frames and aborts. We catch that and park the thread, as Python 3.14 does.
For the same reason no Python code is called from C++ to build results.

A forked child leaks what it inherits, since the threads are gone and the locks may be held. Asio's `notify_fork` would have given the child a working
loop, but with the parent's epochs, and two writers of one epoch break the log. A child also holds its parent's sockets open, so closing one now shuts it down first.

## A producer that returns late

The nodes seal a silent producer's shot after a minute. The manual's recipe then resumed at the next shot, and 49 of 50 were counted.

| Option, each judged on paper | Why not |
|---|---|
| Send each shot as one batch | A batch has at most 65,536 rounds and 4 MiB. |
| Send the shot again under the same number | Positions would no longer follow from each other, in the log, the nodes and the consumer. |
| Number users' shots apart from the log's | The producer would need the count of seals, which nothing stores. |
| **Mark a batch `resumable`, and don't seal there** | Chosen. One appended flag, outside the hash, which older nodes ignore. |

The price is that the last window of such a shot waits until a producer comes back. Shots given through `append`, as a device gives them, are still sealed.

## Temporary streams

sinter kills its workers, and each left a stream. A lease in etcd, or asking all replicas whether they hear the client, would be exact. But a decoder's
stream holds nothing that can't be sent again. So any replica deletes it after 100 of its own ticks in which it has neither heard the client nor seen the stream grow,
and a decoder that finds its stream gone opens another. A named stream never expires.

## Identities

Clients compare each stream's token, and not the cluster's identity as well. A token is random, or derived from that identity, so it already tells clusters apart.
Pinning the identity would only stop a long-lived `Cluster` from opening new streams on a rebuilt cluster.
