# A voter that was out of touch kept every newcomer out of etcd

**Found by:** a model that wrote none of the code, testing jobs and machines.

**How it showed:** With one link to etcd's leader cut, a wiped node joined and left every 2 s. `machine replace` timed out for a machine that was cut off from the others but not from
its successor.

**Cause:** A starting etcd takes the membership from the first voter that answers, and ends if it isn't in it. The rules had a way past a voter that hangs, but none past one that is behind.

**Fix:** A node whose etcd has ended as it joined removes a voter that may be running and has long not served, if the others are a quorum. That voter would then take the one place for learners,
again and again, and never catch up. So a node that has held a place in vain takes a later turn.

**Wrong guess:** That such a voter would say that it runs. One that was cut off before the newcomer was registered refuses its requests, though its etcd doesn't.

**Test:** `MembershipRules.ANodeWhoseEtcdEndsAsItJoinsRemovesAVoterThatIsOutOfTouch` and `ANodeThatHeldAPlaceInVainLetsAnotherJoinFirst`.
Each fails with its half of the fix undone.

**Cost:** The voter that was removed copies the catalog again once its link is back.
