"""Waits that Ctrl-C can end."""

import math
import time
from collections.abc import Iterator

_LONGEST_SLICE_S = 0.2


def slices(timeout: float | None) -> Iterator[float]:
    """Short times to wait, at least one, until `timeout` seconds have passed. None never ends."""
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    while True:
        yield max(0, min(deadline - time.monotonic(), _LONGEST_SLICE_S))
        if time.monotonic() >= deadline:
            return
