# One node's full disk kept a dead producer's shot from being sealed

**Found by:** a model that wrote none of the code, testing the core.

**How it showed, and why:** On three nodes, one disk filled in mid-shot and its replica fell behind. The producer died, and one or two of six
shots were still unsealed after six times `seal_after_s`. 0.2.0 sealed them all on time, so this was a regression. A coordinator now
seals only if the log ends where its own replica does. The full replica's turn came first, it found a longer log and sealed nothing, and
its bid broke the silence for which the others waited. It couldn't catch up, so that repeated. A tail that it couldn't commit had the
same effect in any turn, since it recovered that several times a second.

**Fix:** A replica doesn't act for a writer while a voter's word of the last second shows a commit beyond its own. Commits are ordered, so two
never wait for each other. Whether it can write doesn't matter: one that is level seals with the others' votes. The case above is now sealed on time.

**Wrong guess:** A full disk alone doesn't show it, as a replica takes 32 MiB of a user's committed rounds on trust. It needs more rounds than that,
or a pause of that node, after which it would have to copy them.

**Test:** `FullReplica.*` in `silence.test.cc`, both seen failing without the fix.

**Cost:** If the only replica that is ahead dies, another may act up to a second later.
