"""The same as a_late_machine_replaces_no_shot_of_the_history_in_service.py, but that history has had no recovery, and the power fails."""

import os
import runpy
from pathlib import Path

os.environ.update(WHOLE="1", ADDS="0", RESTARTS="012")
runpy.run_path(str(Path(__file__).with_name("a_late_machine_replaces_no_shot_of_the_history_in_service.py")))
