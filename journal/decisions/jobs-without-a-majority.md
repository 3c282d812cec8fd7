# Jobs without a majority of the machines

**Problem.** The loss of a large rack can take half of the machines, and leave the catalog and every stream their majorities. A job then never ended, since its lead needed most members.
A simulated story showed it, and was changed to lose smaller racks. A model that wrote none of the code then showed it on real nodes.

**Options.**

| Option | Verdict |
|---|---|
| Only let `status` say so | Done first. The job still hung. |
| Save counts on a majority of etcd's voters | Not as the only rule: voters change, so two such majorities needn't overlap. |
| Mark absent members in the catalog | It would serve `submit` too, but is a second kind of membership, which nodes must keep even while no job runs. |
| Let a lead make do | Chosen. |

A lead whose generator has followed the catalog for 15 s, and heard of no lead with a majority, acts with three or more generators, [which must be those of most voters](../bugs/jobs/bug-most_voters_end_no_job_beside_a_live_majority.md). It ends runs with those that are present, and saves results on most voters.
Any tally is true, whoever has it, so no count can be wrong. Until then leads without a majority keep giving way, so the failure of a minority changes nothing.
A first try counted the 15 s within one lead's spell, and never got there: such a spell lasts 3 s.
A tester broke the second: three nodes that took no connections made do beside a healthy majority, and alone held the result. Counting refusals too didn't help, since no answer reached them.
Now a lead makes do only if every generator that it has a link to follows it, and it still tries to end each run on a majority first.

**Cost.** What is counted and ended meanwhile is on a minority, until the others return and fetch it. If cut links keep a majority apart for that long, the same happens.

**Test.** `JobWaits.NotForHalfOfTheMachines*`, and the stories, which again lose any racks that leave three nodes.
