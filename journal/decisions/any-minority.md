# Why `replicas` can't survive any minority of machines

A round that is acknowledged is on a majority of its r replicas, and perhaps on no other machine. Of n machines, a minority may be (n − 1) / 2, rounded down.
From n = r + 2 on, that is at least (r + 1) / 2, so one minority holds every copy of that round. No protocol can then decode it, or learn that there
is none. To survive any minority, each round must be on about half of all machines, which is what `replicas` exists to avoid. So the default is every node.
A job could draw its lost rounds again in a new stream. It waits instead, with its counts intact.

The catalog's five voters are a choice, and no such bound. That is [an open bug](../bugs/log/bug-a_stream_opens_while_three_of_seven_are_down.md).
