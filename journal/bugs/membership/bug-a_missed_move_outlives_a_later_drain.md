# Intact copies were given up if their stream had moved again

**Found by:** the authors, writing a script for a known issue that had only been read.

**How it showed, and why:** Two holders of a moved stream were away from `recover`, which took the stream back to 10 of its 100
shots. A drain then moved it again, so on their return they were only copies that had been left out. The next `recover` named the
stream, and set their rounds aside, since it would fill only an empty stream.

**Fix:** A left-out copy is given up only if the stream's end isn't in its log. Otherwise the replicas copy the rest from it.

**Test:** `LeftOutCopy.CompletesAStreamThatWentBackWithoutIt`, [now `LastCopy`](../recovery/bug-a_left_out_copy_completes_its_stream_after_any_delay.md). `LeftOutCopy.IsSetAsideIfTheStreamHasGoneOnWithoutIt` used to
append the very rounds that the copy had, and now appends others.
`CompletesAStreamThatWentBackWithoutIt` fails with either half of the fix undone.

**Cost:** A stream that a left-out copy completes stops for a moment during `recover`.

[A stream that has grown past the copy](../log/bug-rounds_of_a_missed_move_are_kept_or_named.md) was another bug.
