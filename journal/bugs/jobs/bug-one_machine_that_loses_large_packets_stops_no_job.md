# One machine that lost its large packets stopped the catalog, and jobs

**Found by:** a model that wrote none of the code, testing the core. One machine's packets of over 1,400 bytes were lost, as behind a wrong MTU. There were two causes.

## The leader of etcd

**How it showed, and why:** No change of the catalog succeeded after the first large one, while `status` showed all nodes as `serving`. Raft's heartbeats are small, so the leader kept its office and answered reads. Its own state showed it: its log ended at 30, and both followers' at 26.

**Fix:** A leader that has answered reads for 10 s with the same entry uncommitted stops its etcd, if the others that hear it are a majority. They elect one of themselves, and it returns as a follower.

| Not chosen | Why |
|---|---|
| Step down when its own writes time out | The writes may all come through other nodes. |
| A write as a probe | An idle cluster would write for ever. |
| etcd's hand-over of the lead | It waits for the successor to have the whole log. |

**Wrong guess:** That slow disks would look the same. They hold up heartbeats too, and so the reads.

**Test:** `tests/bugs/fixed/a_leader_that_loses_large_packets_stops_no_catalog.py`.

**Cost:** Each look of a voter reads its own etcd's `/debug/vars`. An etcd without Raft's state on that page is never stopped. It was tried on 3.4.
Congestion can look the same: with links of 1 Mbit/s and a job of 900 streams, a tester saw a leader stop in one of two runs, and blame the MTU. All served once the links were free.

## A job's generator

**How it showed, and why:** With that fixed, or with a follower as the faulty machine, a job still didn't end in 6 of 14 runs. Four of its 20 streams stood at round 110. Their generator's links came and went, and enough beats got through to renew its claims. It withholds those only if it is to blame, but with few peers in sight its own lateness was the usual one, and streams whose clock has stopped count as prompt.

**Fix:** A generator reports any stream that has been held up for 5 s, to each voter whose own streams keep up. As before, they take it only if a majority see no new rounds.

**Tests:** `FiveMachines.TakeStreamsThatAreStuckOnOneThatSeemsFit`, and for the other side `MoveNothingWhenAllAreLate`. The tester's script passed 6 of 6, in 31 to 36 s, and 6 of 6 with a follower as the faulty machine, in 15 to 18 s. It gives the job 40 s, so it is in `tests/bugs/timed`.

**Cost:** If all disks stall for 5 s while no stream has a running clock, the streams may be taken over for nothing.
