"""All streams are on time while two machines of five are down, and a third stalls. CONTROL=1 has one down."""

from simulator import run_disabled

run_disabled("KnownIssue.DISABLED_ASlowMachineThatEveryMajorityNeedsMakesNoStreamLate")
