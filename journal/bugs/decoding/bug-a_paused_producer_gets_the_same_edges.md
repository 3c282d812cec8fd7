# A producer's long pause changes its shot's last edges

**Found by:** reading. The README promised the same edges "after any fault", and the rule says that a seal cuts the last window short.

**How it showed, and why:** A producer saved five of a shot's ten rounds, and paused for longer than `seal_after_s`. The nodes sealed the shot. Undisturbed, a defect in round 3
was joined to one in round 7. Sealed, it was joined to the open end. Both are what the rule gives for the rounds that were saved, and the sealed shot is marked and isn't counted.

**Why no fix is possible:** A round's edges depend on later rounds. The nodes can't tell a paused producer from a dead one, whose later rounds never come.
If they wait, a dead producer's acknowledged rounds are never decoded, which breaks another promise. If they don't, they lack the rounds that the undisturbed edges depend on.
A producer that will return can choose the first, by marking its batches `resumable`, as jobs and `append_shots` do.

What holds after any fault is that the edges are a function of the saved stream, seals included.

**Test:** `tests/client/test_paused_producer.py` checks what is promised: the shot is marked, and isn't counted. It replaces a script that demanded the same edges.
