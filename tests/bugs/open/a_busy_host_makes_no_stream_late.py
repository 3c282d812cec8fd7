"""No correction takes over 50 ms when a machine begins to stall for 70 ms at a time. CONTROL=1 has no stalls."""

from simulator import run_disabled

run_disabled("KnownIssue.DISABLED_ABusyHostMakesNoStreamLate")
