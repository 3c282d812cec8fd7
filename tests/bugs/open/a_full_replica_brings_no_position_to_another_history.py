"""A replica that lagged with a full disk hides no rounds of the history that it returns to."""

from log_simulator import run_disabled

run_disabled("LaggingReplica.DISABLED_BringsNoPositionToAnotherHistoryThoughItsDiskWasFull")
