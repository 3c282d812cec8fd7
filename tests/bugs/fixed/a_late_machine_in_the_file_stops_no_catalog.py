"""The same as a_late_machine_replaces_no_shot_of_the_history_in_service.py, for a machine that is only in the cluster file."""

import os
import runpy
from pathlib import Path

os.environ.update(ADDS="0")
runpy.run_path(str(Path(__file__).with_name("a_late_machine_replaces_no_shot_of_the_history_in_service.py")))
