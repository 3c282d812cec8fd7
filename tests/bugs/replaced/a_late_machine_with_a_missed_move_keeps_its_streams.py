"""The same as a_late_machine_that_cannot_join_keeps_its_streams.py, for a machine that has a move which the restored catalog lacks."""

import os
import runpy
from pathlib import Path

os.environ["MOVE"] = "1"
runpy.run_path(str(Path(__file__).with_name("a_late_machine_that_cannot_join_keeps_its_streams.py")))
