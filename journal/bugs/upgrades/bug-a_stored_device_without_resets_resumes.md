# A stored device's right `rounds_per_shot` was refused

**Found by:** a model that wrote none of the code, testing the fixes to circuits.

**How it showed, and why:** [The check of bare lengths](../decoding/bug-rounds_per_shot_counts_the_circuits_rounds.md) came before any look at the stream, so a program that 0.3.0 had run couldn't resume.

**Fix:** A bare number is taken if the stream's last shot has that length. Taking any for a stream that exists would have let a wrong count into a right stream.

**Test:** `test_a_bare_length_resumes_only_a_stream_that_has_it`.

**Cost:** A stream that 0.3.0 began with a wrong count goes on with it.
