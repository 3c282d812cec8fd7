"""No correction takes over 50 ms while one machine's link flaps. CONTROL=1 keeps it up."""

from simulator import run_disabled

run_disabled("KnownIssue.DISABLED_ALinkThatFlapsMakesNoStreamLate")
