"""A machine whose link is too slow for a while gets each round once."""

from simulator import run_disabled

run_disabled("LateMachine.DISABLED_WhoseLinkIsTooSlowForAWhileGetsEachRoundOnce")
