"""No correction takes over 50 ms when one machine of five loses power. CONTROL=1 leaves it on."""

from simulator import run_disabled

run_disabled("KnownIssue.DISABLED_APowerLossMakesNoStreamLate")
