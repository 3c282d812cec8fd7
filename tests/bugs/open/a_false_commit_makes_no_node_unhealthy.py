"""A client that tells each replica of other committed entries spoils only its own stream."""

from simulator import run_disabled

run_disabled("FalseClaims.DISABLED_ACommitOfOtherEntriesOnEachReplicaMakesNoNodeUnhealthy", "log")
