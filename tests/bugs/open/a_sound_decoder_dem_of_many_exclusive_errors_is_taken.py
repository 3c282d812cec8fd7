"""A `decoder_dem` that suffices because two errors exclude each other is taken, however many others do too."""

import os
from common import TMP, sweep

WIDTH = 3 if os.environ.get("CONTROL") else 30
# Only both cases together would leave the first detector fired in a kept shot.
lines = ["E(0.1) X0 X2", "ELSE_CORRELATED_ERROR(0.1) X3", "E(0.1) X2 X3", "X_ERROR(0.1) 1"]
for near in range(4, 4 + WIDTH):
    far = near + WIDTH
    lines += [f"E(0.01) X{near} X{far}", f"ELSE_CORRELATED_ERROR(0.01) X{near}"] * 2
    lines += [f"E(0.01) X{far}", f"ELSE_CORRELATED_ERROR(0.01) X{4 + WIDTH + (near + 1) % WIDTH}"]
for qubit in range(4 + 2 * WIDTH):
    lines += [f"M {qubit}", "DETECTOR rec[-1]", *["OBSERVABLE_INCLUDE(0) rec[-1]"] * (qubit == 1)]
(TMP / "c.stim").write_text("\n".join(lines))
(TMP / "m.dem").write_text(f"error(0.1) D1 L0\ndetector D{3 + 2 * WIDTH}")
entry = f'circuit = "c.stim"\ndecoder_dem = "m.dem"\npostselected_detectors = {list(range(2, 4 + 2 * WIDTH))}'
done, _ = sweep(entry + "\nmax_shots = 1", "--check", check=False)
assert "has no edges" not in done.stderr, done.stderr
done.check_returncode()
