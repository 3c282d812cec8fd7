# Replacing the catalog's voters

## The problem

A lost voter was replaced after 25 to 33 s, and two after up to 74 s. So three that fell silent 15 s apart left two of five, and the catalog stopped.

## The bound

A silent machine can't be told from one that stalls, so the time is the longest stall that is to change nothing, plus the change itself. That is a removal, a learner's start and a promotion:
0.1 to 0.2 s in the simulator. With stalls of 5 s tolerated, 6 s is the floor.

## Where the time went, and what replaced it

| Step | Before | Now |
|---|---|---|
| A voter notices | A check every 4 s | At each look, every 1.5 s |
| It waits | 20 s | 5 s for a silent node. One that answers keeps 20 s, since it is mending its own etcd. |
| A spare notices the free place | A look every 4 s | Every 1.5 s for the ten candidates |
| A second lost voter | Stays until the first is replaced, blocks the learner for 4 s, and then waits its own 20 s | Goes at once, if there are spares for both |

These were changed together. What is left above the floor is requests to the silent node, each of which takes its whole second.

`bench/lost_machines.py voters`, with real nodes and etcd 3.4. Seconds from the last loss until five vote, in three runs, on four cores of a shared machine with a load average of 50 to 130.

| Loss | 843e18f | Now |
|---|---|---|
| One killed | 24.9, 24.9, 24.9 | 8.8, 8.9, 9.5 |
| One paused | 27.9, 32.2, 33.0 | 12.3, 12.9, 14.3 |
| Two killed | 29.2, 29.3, 29.3 | 9.2, 9.5, 10.1 |
| Two paused | 69.7, 70.0, 74.0 | 15.6, 15.8, 16.1 |
| Three killed, 15 s apart | 23.0, 23.2, 23.3 | 8.2, 8.3, 8.8 |
| Three paused, 15 s apart | Not within 90 s, three times | 11.2, 14.1, 15.2 |

The simulator's medians are 7.2 s after a kill, 9.7 s after a power loss and 11.2 s after a pause.

## Churn

A shorter wait makes one node's mistakes matter. A voter that couldn't reach another used to remove it by itself, and the other would rejoin, for as long as the link was cut.
Now each voter reports whom it misses, and a majority must agree. In `voters.test.cc`, ten stalls of 5 s and a link that is cut for 40 s change no member.

| Option, judged on paper | Verdict |
|---|---|
| Replace at once when the connection is refused | Saves 5 s after a kill, but every restart would swap a voter. |
| Keep a learner ready | Saves about a second. etcd has one place for learners, which a returning node needs. |
| Add the new voter before removing the old | A starting etcd waits for ever for a paused voter. |

## Spreading voters over racks

| Option, judged on paper | Verdict |
|---|---|
| A voter removes one that shares a rack | The spare that would do better may be unable to join. Another takes the place, and it starts again. |
| Promote the spare, and then remove | Never fewer than five. But `recover` and the resumption after a power loss count on a quorum of three. |
| **The spare catches up as a learner, and then removes and promotes in one step** | Chosen. There are four voters for two requests. |

A rack that flaps would come back in each time. So a spare must have been in touch for 10 s, and twice as long at each further try. Of eight flaps 45 s apart, it gets in for two or three.

The ten nodes that see to etcd's membership were those with the lowest ids, which is one rack. They are now spread as well.

## Leaving beside a dead machine

See [that bug](../bugs/decoding/bug-replace_ends_beside_a_dead_machine.md). Three voters that fail at once are [still too many](../bugs/log/bug-a_stream_opens_while_three_of_seven_are_down.md).

## etcd's alarms

An alarm outlasts its cause, restarts, and even the member that raised it, and nothing ended one. So any voter now does, and rereads its store in case the alarm was for damage. A member whose file is really
too large raises it again, so each voter also shrinks its own once that has 1 GiB and a quarter of a GiB is free. If 1.75 GiB are in use, the node shows as `failing`.
**Wrong guess:** that every answer of etcd has a header, which the gateway took as proof of etcd. Those to alarms have none. The simulator passed, and only the test on real nodes showed it.

## One spare, counted twice

`test_a_majority_with_credentials_resumes_though_one_missed_a_replacement` failed on a busy machine. Node 0 had been dead for 8 s when `machine replace` removed node 4.
The rule still counted node 4's member as a voter, so the one newcomer seemed to be a successor for node 0 too, and both members went. Nodes 0, 1 and 5 were then a majority of
the machines, but two of four voters, and didn't resume. The longer wait before a voter was given up had hidden this. A member whose machine has left now fills no place.
