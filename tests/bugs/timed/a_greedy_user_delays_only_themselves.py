"""A modest user's p99 lag rises by under a quarter when a colleague asks for everything.

CONTROL=1 leaves the colleague out. It needs a quiet machine.
"""

import json

from admin_lab import CONTROL, TMP, Lab, wait

lab = Lab(3)
ENTRY = "[[streams]]\np_bulk = 0.003\nrounds_per_shot = 100\n"
(TMP / "ada.toml").write_text(
    f'name = "a"\nseconds = 10\n{ENTRY}user = "ada"\ncount = 6\ndistance = 9\nrate = 5000'
)
(TMP / "bob.toml").write_text(
    f'name = "b"\nseconds = 200\n{ENTRY}user = "bob"\ncount = 40\ndistance = 15\nrate = 1e6'
)


def p99(out):
    assert lab.run("sweep", TMP / "ada.toml", "--out", TMP / out)[0] == 0
    return json.loads((TMP / out / "report.json").read_text())["lag_ms"]["p99"]


calm = p99("calm")
if not CONTROL:
    lab.spawn("sweep", TMP / "bob.toml", "--out", TMP / "bob")
    assert wait(lambda: len(lab.streams()) == 40, 60)
assert (beside := p99("beside")) < 1.25 * calm, f"{calm:.0f} ms became {beside:.0f}"
