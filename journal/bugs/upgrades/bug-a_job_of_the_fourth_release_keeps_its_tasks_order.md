# A job of 0.3.0 gave its results out of order

**Found by** a model that wrote none of the code, testing clients and results. Tasks that named their decoders came back in another order, so a `zip` swapped their rules.

**Cause.** Results were sorted only by their file's first place in the workload.

**Fix.** They go by the file and the rule.

**Test.** Its script. No cost is known.
