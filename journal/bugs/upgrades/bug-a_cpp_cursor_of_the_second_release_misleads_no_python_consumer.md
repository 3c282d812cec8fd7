# Python misread a cursor that a C++ consumer of 0.2.0 left in mid-shot

**Found by:** a model that wrote none of the code, reading [the fix for newer cursors](../clients/bug-python_trusts_no_cursor_without_observables.md).

**How it shows:** A program built against 0.2.0 confirms in mid-shot, with a 64-bit tally of 1 as its state. Python then reads on, and gives 7 of 20 shots
as complete with the wrong prediction. With a tally of 2 it refuses them all.

**Cause:** Python keeps the shot's observables so far at the start of the state, after a version of 1 and a flag. 0.2.0 didn't record who wrote a state.

**Why nothing can tell them apart:** The bytes `01 00 00 00 00 00 00 00` are also what Python of 0.2.0 saves, with no flipped observable and five zero bytes of its user's.
The rest of the cursor is a position and a random epoch, from the same C++ code in both cases. The observables can't be worked out again, since confirming lets the nodes discard the rounds.
So whatever reads that Python cursor rightly reads this one wrongly.

**What was weighed:** Refusing every cursor of 0.2.0 in mid-shot, or failing its shot, gives no wrong answer. But it loses the shot under way of every Python consumer
that is upgraded, and with an endless shot that is the whole stream. Stored data must open whole, and a stream that changes languages in mid-shot is far rarer.

**What was tried:** Giving new cursors the version 2, and refusing one of version 1 in mid-shot. `test_a_python_cursor_of_f6cc9c6_in_mid_shot_opens_whole` then fails: 0.2.0's own Python writes
just those bytes there, and its stream must open whole. So must those of 843e18f and c689fd7a, whose Python marks nothing either. An option that names the writer would make each of their programs fail until it is edited.
The observables could be found again only while the nodes still hold the shot's first round, which is for its first window or so.

That option was then built too, as `open_consumer(cursor_by_python=True)`. The script passed, and the option opened the cursors of earlier releases' Python.
But a Python consumer of 843e18f or c689fd7a that had stopped in mid-shot was refused until its program was edited. The manual promises that it may be run again, and that is plain use, so the fix was worse than the bug and wasn't kept.
A node could tell 0.2.0's cursors by their missing field, but the nodes of both later releases have filled that in.

We also measured when the observables could be worked out again. With a core of 64 and batches of 10 rounds, a node still held the shot's start at a cursor of 64, but had discarded 6 of 19 batches at 128.
So decoding again would pass the script, whose cursor is at 64, and fail for any later one past the shot's first batch. It wasn't built: every Python consumer that resumes would read behind its cursor, and the bug would stay.

**Fix:** Neither reading such a cursor nor refusing it is right, so the consumer resumes, warns, and marks that one shot `failed`. With `cursor_by_python=True` the shot is whole.
New cursors in mid-shot carry eight marking bytes in the state itself, since nodes of 0.4.0 would drop a new field, and a new version number alone is also a tally of 2.
0.2.0 could read no model above version 2, so cursors of other streams are trusted and keep their format. So do those between shots.

**Cost:** A Python consumer of any earlier release that stopped in mid-shot loses that shot's prediction, unless it gives the option once. Python of 0.4.0 refuses a marked cursor.

**Tests:** `test_only_a_doubtful_cursor_fails_its_shot`, and the script of this name.
