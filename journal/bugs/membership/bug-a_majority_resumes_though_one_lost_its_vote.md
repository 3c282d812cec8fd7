# Three of five don't resume if one of them has no vote

**Open.** Node 0 is down while a sixth machine comes and another leaves. Four then vote. After a power loss, node 0 and two of the four are most nodes, but no quorum. Nothing is lost, and one more node ends the wait.

**Why the rules can't mend it afterwards:** Node 0's disk knows nothing of the present voters. For it and any two of the four to resume, two of four would have to be a quorum with its help. Raft gives it no say, so the other two could be one as well.

| Way round | Why not |
|---|---|
| Let the dead voter keep its place, though a spare waits | It mends this script alone. If the dead machine is the spare of six, and a voter is removed, the same four voters are left. And six nodes would no longer outlast three failures in turn. |
| Add a voter for node 0 while it is down, and let it start that one empty | It can't tell a member that it never ran from one whose data it has lost. The second would vote twice. |
| Have `machine remove` wait for a fifth voter | A machine couldn't be removed while another is down. |
| Found a new etcd from the freshest of the three | That is `recover`, which needs an operator's word that the silent two aren't going on. |

So a machine that is down can't gain a vote, and counts only once it has met a quorum. The manual says so: "a node that was still catching up doesn't count". None of these was built.

**Test:** `tests/bugs/open/a_majority_resumes_though_one_lost_its_vote.py`.
