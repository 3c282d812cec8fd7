"""A replaced machine that is restarted while its successor is paused saves no new stream's rounds in its place."""

from woken_machine import *  # isort: skip

import os

acknowledged = one_node_acknowledges(
    lambda: None if os.environ.get("CONTROL") == "1" else (lab.kill(1), lab.start(1))
)
assert not acknowledged, "20 shots were acknowledged that only one node of three has"
