"""A whole disk that is rolled back loses no acknowledged round, though the round's other holder is away. Waiting is fine."""

from simulator import run_disabled

run_disabled("Misgivings.DISABLED_AWholeDiskThatIsRolledBackWaitsToo", "log")
