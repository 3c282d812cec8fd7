# Disks that go back unnoticed can lose acknowledged rounds: not fixed

**Found by:** the authors, who listed it as a limit.

**How it showed:** A disk goes back to a copy under a second old, or loses its last write, while the other holder of a round is
down. The stream resumes without that round.

**Cause:** A and B acknowledge a round that C misses. B dies, and A's disk goes back to just before. Take a second story, in which
the round was never sent, B dies and A loses power. A's and C's disks, and all that they hear, are the same in both. They must
resume in the second, so they do in the first.

**Fix:** None is possible while a majority's answer is enough to acknowledge, and a majority's return is enough to resume. We
checked the ways out. Having C witness A's write first makes C part of every quorum, so one slow node stops the stream. Waiting
for B after every restart gives up resuming with a majority. A counter outside the disk needs hardware that we can't assume. What
can be done is done: a replica that gives up committed entries first links its journal into `aside-*`, and open producers and
consumers that had seen the lost rounds get an error.

**Test:** `Restore.TheHistoryThatIsGivenUpIsKeptAside`, and those of the open clients in `log/sim/restores.test.cc`.

**Cost:** What is set aside takes disk space until it is deleted.
