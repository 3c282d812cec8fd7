"""The producer of the history that `recover` keeps goes on, though a restored node was away when the intact one returned."""

from simulator import run_disabled

run_disabled("RolledBackFour.DISABLED_KeepTheirProducerThoughOneIsAwayWhenTheFifthReturns", "log")
