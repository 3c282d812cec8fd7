"""A wrong `rounds_per_shot` is refused, though it is only one off, or the file has no coordinates."""

import os
import re
import stim
from common import TMP, sweep

circuit = str(
    stim.Circuit.generated(
        "repetition_code:memory", distance=5, rounds=30, after_clifford_depolarization=0.01
    )
)
cases = (
    [(circuit, 90)]
    if os.environ.get("CONTROL")
    else [(circuit, 31), (re.sub(r"DETECTOR\(.*\)", "DETECTOR", circuit), 90)]
)
taken = []
for text, rounds in cases:
    (TMP / "c.stim").write_text(text)
    done, _ = sweep(f'circuit = "c.stim"\nrounds_per_shot = {rounds}\nmax_shots = 1', "--check", check=False)
    taken += [] if done.returncode and "that you state" in done.stderr else [rounds]
assert not taken, f"{taken} passed for 30 rounds"
