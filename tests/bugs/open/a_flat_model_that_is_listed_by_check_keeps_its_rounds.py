"""A flat error model of 30 rounds isn't taken for one of 3, though it lists its detectors check by check."""

import os
from common import TMP, sweep

places = [(check, time) for check in range(4) for time in range(31)]
if os.environ.get("CONTROL"):
    places.sort(key=lambda place: place[1])
name = {place: f"D{i}" for i, place in enumerate(places)}
errors = [
    f"error(0.01) {name.get((x - 1, t), 'L0')} {name.get((x, t), '')}" for x in range(5) for t in range(31)
]
errors += [f"error(0.01) {name[x, t]} {name[x, t + 1]}" for x in range(4) for t in range(30)]
taken = []
for label in ("{x}, {t}", "{t}, {x}"):
    detectors = [f"detector({label.format(x=x, t=t)}) {name[x, t]}" for x, t in places]
    (TMP / "m.dem").write_text("\n".join(errors + detectors))
    done, _ = sweep('dem = "m.dem"\nrounds_per_shot = 3\nmax_shots = 1', "--check", check=False)
    taken += [] if done.returncode and "that you state" in done.stderr else [label]
assert not taken, f"3 passed with the coordinates {taken}"
