"""No correction takes over 50 ms while a busy machine stalls for 30 ms now and then. CONTROL=1 has no stalls."""

from simulator import run_disabled

run_disabled("KnownIssue.DISABLED_AStallOf30MsMakesNoStreamLate")
