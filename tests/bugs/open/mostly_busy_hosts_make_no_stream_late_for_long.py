"""Five seconds after three machines of five begin to stall, all streams are on time again. CONTROL=1 has no stalls."""

from simulator import run_disabled

run_disabled("KnownIssue.DISABLED_MostlyBusyHostsMakeNoStreamLateForLong")
