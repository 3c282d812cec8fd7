# A pause at a run's start stalled its streams for as long again

**Found by:** a model that wrote none of the code, testing the fixes to jobs.

**How it showed, and why:** A job of 100 s took 162 s, and reported no lag. The node that woke still had the run as opening. It saw the
start a moment later, took that for the true one, and was sure of it.

**Fix:** A generator is sure of a start that it saw only if its wall clock agrees. Otherwise it takes the word of one that is sure, and
never a later start than the time led allows.

**Test:** `RunClock.ThatWasSeenToStartLateIsSetByAGeneratorThatIsSure` and `RunClock.ThatWasSeenToStartLateIsSetByTheLeadsCount`.

**Cost:** None known.
